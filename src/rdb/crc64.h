// rdb/crc64.h: the checksum of RDB files and of DUMP's payloads.
#pragma once

#include <cstdint>
#include <string_view>

namespace neap::rdb {

// `crc` is that of the bytes before.
[[nodiscard]] std::uint64_t Crc64(std::string_view bytes, std::uint64_t crc = 0);

}  // namespace neap::rdb
