// cli/serve/etcd_start_rule.h: which members of etcd may start while it has no quorum.
//
// One member's folder may have gone back, and nothing in it shows that. What was committed is then
// on one fewer than a majority, and the members that lack it could elect each other.
//
// So a member first hears enough others to be sure that one of them has every committed entry. It
// then starts only if it is among the first majority, taking those that run and then the longest
// logs. An election needs all of these, so it goes to one that lacks nothing. The rest wait for
// that quorum: see etcd_return.h.
//
// Others start on a member's word that it waits. So it must say that it is starting *before* it
// asks the questions on whose answers it starts. Then it does not matter how stale those grow.
// journal/etcd-old-folders.md has the argument.
#pragma once

#include <cstdint>
#include <span>

namespace neap::cli {

// What is known of a member, from its answer.
struct Standing {
  enum class State : std::uint8_t {
    kSilent,
    kRuns,     // As etcd, or says that it is starting.
    kWaits,    // With its data, which the numbers below describe.
    kEmpty,    // It waits, and has no log that can be read.
    kForeign,  // It runs or waits, with the data of another etcd.
  };

  State state = State::kSilent;
  std::uint64_t last_term = 0;  // Of its last entry.
  std::uint64_t last_index = 0;
  std::uint64_t term = 0;  // The latest that it has seen.
  std::uint64_t vote = 0;  // The id that it voted for in that term, if any.
  std::uint64_t id = 0;
};

enum class Turn : std::uint8_t {
  kHearMore,  // A silent member may be the only one with a committed entry.
  kFollow,    // Others are to make the quorum.
  // Safe if at most one folder has gone back. The silent members could show that more have.
  kStartWithoutSome,
  kStart,
};

// `members` has all of them, in an order on which they agree. The one at `own` waits.
[[nodiscard]] Turn DecideTurn(std::span<const Standing> members, std::size_t own);

}  // namespace neap::cli
