#include "engine/merge_policy.h"

#include <algorithm>

#include "base/ids.h"

namespace neap::engine {
namespace {

// A merge is worth its cost once its inputs total this many times the largest of them. So each
// byte is merged about once for each such step between a flush's size and a slice's.
constexpr double kGrowth = 6;

// Runs that will expire pile up to this before any are merged. Each one more spares the pool about
// a twentieth of its merges, and costs a scan of a series one more read. See journal/retention.md.
constexpr std::size_t kMostMortalRuns = 16;
// Runs expire together if they do so within one of this many parts of their life.
constexpr int kGroupsInLife = 4;

// A file takes a whole block of the disk anyway, so this much is folded for nothing.
constexpr std::uint64_t kDiskBlockBytes = 4 * kKiB;
// Most families are small and quiet. Up to this size they are kept in one file.
constexpr std::uint64_t kOneFileBytes = 32 * kKiB;

// How many of the newest runs total no more than `limit`.
std::size_t CountWithin(std::span<const std::uint64_t> sizes, std::uint64_t limit) {
  std::size_t count = 0;
  for (; count < sizes.size() && sizes[count] <= limit; ++count) limit -= sizes[count];
  return count;
}

// How many of the newest runs to join.
struct Choice {
  std::size_t worthwhile = 0;  // The most that grow by kGrowth.
  std::size_t best = 0;        // Those that grow most.
};

Choice Choose(std::span<const std::uint64_t> sizes) {
  Choice choice;
  double best_growth = 1;
  std::uint64_t total = 0;
  std::uint64_t largest = 0;
  for (std::size_t count = 1; count <= sizes.size(); ++count) {
    total += sizes[count - 1];
    largest = std::max(largest, sizes[count - 1]);
    const double growth = static_cast<double>(total) / static_cast<double>(largest);
    if (growth >= kGrowth) choice.worthwhile = count;
    if (growth > best_growth) {
      choice.best = count;
      best_growth = growth;
    }
  }
  return choice;
}

std::size_t RunsToJoin(std::span<const std::uint64_t> sizes) {
  const Choice choice = Choose(sizes);
  return choice.worthwhile == 0 && sizes.size() > kMostRuns ? choice.best : choice.worthwhile;
}

}  // namespace

std::uint64_t FoldLimit(std::uint64_t slice_bytes) {
  return std::min<std::uint64_t>(4 * kMiB, slice_bytes / 4);
}

std::size_t RunsToFold(std::span<const std::uint64_t> sizes, std::uint64_t slice_bytes) {
  const std::uint64_t limit = FoldLimit(slice_bytes);
  if (CountWithin(sizes, std::min(kOneFileBytes, limit)) == sizes.size()) return sizes.size();
  const std::span<const std::uint64_t> small = sizes.first(CountWithin(sizes, limit));
  const std::size_t chosen = RunsToJoin(sizes);
  return std::max(chosen <= small.size() ? chosen : RunsToJoin(small),
                  CountWithin(sizes, std::min(kDiskBlockBytes, limit / 4)));
}

std::size_t RunsToMerge(std::span<const std::uint64_t> sizes, std::uint64_t slice_bytes) {
  const std::size_t chosen = RunsToJoin(sizes);
  // Flushes have not folded them. A burst folds nothing, however small it is once compressed.
  if (sizes.size() > 2 * kMostRuns) return chosen;
  return chosen > CountWithin(sizes, FoldLimit(slice_bytes)) ? chosen : 0;
}

std::size_t MortalRunsToMerge(std::span<const std::uint64_t> sizes, std::span<const Duration> lives,
                              std::uint64_t slice_bytes) {
  if (lives.size() <= kMostMortalRuns) return 0;
  // A job is under way, or groups have failed to keep the runs few.
  if (sizes.size() < lives.size() || lives.size() > kMostRuns + (kMostRuns / 2))
    return RunsToMerge(sizes, slice_bytes);
  const Duration least_life = lives.front() - (lives.front() / kGroupsInLife);
  std::size_t group = 0;
  while (group < sizes.size() && lives[group] >= least_life) ++group;
  const std::size_t chosen = Choose(sizes.first(group)).best;
  return chosen > CountWithin(sizes, FoldLimit(slice_bytes)) ? chosen : 0;
}

}  // namespace neap::engine
