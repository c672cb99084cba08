// engine/merge_policy.h: which of a slice's newest runs to join, and where. Pure functions of their
// sizes, newest first. journal/merge-policy.md has the measurements behind the numbers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/ids.h"
#include "base/time.h"

namespace neap::engine {

// Past this many runs a slice is merged even if that gains little.
inline constexpr std::size_t kMostRuns = 12;

// A flood of writes has a slice cut only if that makes so many parts.
inline constexpr int kLeastPartsToCut = 3;
// One of new keys has it cut from this size, which is far cheaper than later.
inline constexpr std::uint64_t kLeastSplitInLoad = 192 * kMiB;

// Once this much of a database is dead, its slices are looked at.
inline constexpr double kDeadShareToSearch = 0.30;
// A slice is rewritten once this much of it is.
inline constexpr double kDeadShareToReclaim = 0.40;

// How many runs the next flush should fold into its own. They total a few MB at most.
[[nodiscard]] std::size_t RunsToFold(std::span<const std::uint64_t> sizes,
                                     std::uint64_t slice_bytes);

// The most that a host reads of a slice's runs, to write it again.
[[nodiscard]] std::uint64_t FoldLimit(std::uint64_t slice_bytes);

// How many runs the pool should merge: none, or more bytes than a flush would fold, or any that
// have piled up.
[[nodiscard]] std::size_t RunsToMerge(std::span<const std::uint64_t> sizes,
                                      std::uint64_t slice_bytes);

inline constexpr int kLongestMortalIntervals = 8;

// The same for a slice whose runs will all expire within that, with the time that each has left.
// `sizes` may be of only the newest. Runs leave by themselves at no cost, so it puts merging off,
// and merges only within the newest group of runs that expire together.
[[nodiscard]] std::size_t MortalRunsToMerge(std::span<const std::uint64_t> sizes,
                                            std::span<const Duration> lives,
                                            std::uint64_t slice_bytes);

}  // namespace neap::engine
