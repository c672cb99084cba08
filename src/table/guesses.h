// table/guesses.h: what a damaged part of a run file may have been. A checksum must confirm each.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "table/format.h"

namespace neap::table {

using Confirm = std::function<bool(std::string_view)>;

// From versions of the same size, none of them sound: by majority, or one's start and another's
// end.
[[nodiscard]] std::optional<std::string> Combine(const std::vector<Bytes>& versions,
                                                 const Confirm& confirm);
// For a small index page, on which many keys depend.
[[nodiscard]] std::optional<std::string> FlipOneBit(std::string_view version,
                                                    const Confirm& confirm);

// Whether those are the block's bytes, in either layout.
[[nodiscard]] bool IsBlock(const Extent& extent, std::string_view block);
// Of entries; it counts no ranges.
[[nodiscard]] Counts Sum(const Counts& left, const Counts& right);

struct Section {
  Extent page;
  std::string first_key;
  std::string last_key;
  Counts counts;
  bool terse = false;
};
// With no root to say where it ends, finds the section that begins `bytes`, at `offset` in its
// file. Its index page is the one whose lines lead from there to the page itself.
[[nodiscard]] std::optional<Section> FindSection(const Bytes& bytes, std::uint64_t offset);

}  // namespace neap::table
