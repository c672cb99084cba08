// redis/glob.h: Redis's patterns: `*`, `?`, `[a-z]`, `[^a]` and backslash escapes.
//
// A pattern runs as a bit-parallel automaton, one step for each byte of the text, so no pattern can
// make a match backtrack.
#pragma once

#include <array>
#include <bitset>
#include <string>
#include <string_view>

#include "base/result.h"

namespace neap::redis {

class Glob {
 public:
  // Bytes that a pattern may match one by one, after its prefix.
  static constexpr std::size_t kMaxPositions = 255;

  static Result<Glob> Compile(std::string_view pattern);

  [[nodiscard]] bool Matches(std::string_view text) const;
  // What every match starts with.
  [[nodiscard]] const std::string& prefix() const { return prefix_; }

 private:
  // Bit i: the text so far can have matched i positions.
  using States = std::bitset<kMaxPositions + 1>;

  std::string prefix_;
  std::size_t positions_ = 0;
  std::array<States, 256> advances_;  // For each byte, the states that it moves on from.
  States stars_;                      // The states that any byte may stay in.
};

}  // namespace neap::redis
