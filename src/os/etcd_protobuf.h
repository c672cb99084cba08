// os/etcd_protobuf.h: as much of protobuf as etcd's log and its members' messages need.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

namespace neap::os {

// A message, as far as its first four fields go. Both arrays are by field.
struct Protobuf {
  std::array<std::uint64_t, 5> numbers{};
  std::array<std::string_view, 5> bytes;
};

[[nodiscard]] std::optional<Protobuf> ParseProtobuf(std::string_view rest);

// The numbers are its first fields. Any bytes are the next.
[[nodiscard]] std::string PrintProtobuf(std::initializer_list<std::uint64_t> numbers,
                                        std::string_view bytes = {});

}  // namespace neap::os
