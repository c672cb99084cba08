// table/filter.h: one block's Bloom filter: about 10 bits a key, wrong 1 to 3% of the time.
//
// Each block has its own, so that a block copied whole brings its filter along unread.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace neap::table {

[[nodiscard]] std::uint64_t HashKey(std::string_view key);

// From the HashKey() of each key. It replaces `filter`.
void BuildFilter(std::span<const std::uint64_t> hashes, std::string& filter);

// Safe on any bytes.
[[nodiscard]] bool MayContain(std::string_view filter, std::uint64_t hash);

}  // namespace neap::table
