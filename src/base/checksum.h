// base/checksum.h: XXH3-64, the one hash in every stored and sent format.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

struct XXH3_state_s;

namespace neap {

[[nodiscard]] std::uint64_t Checksum(std::string_view bytes, std::uint64_t seed = 0);

// Checksum() of bytes that arrive in pieces.
class RunningChecksum {
 public:
  RunningChecksum();
  void Add(std::string_view bytes);
  [[nodiscard]] std::uint64_t value() const;

 private:
  std::shared_ptr<XXH3_state_s> state_;
};

}  // namespace neap
