// cli/serve/etcd_start_rule.h: whether a member of etcd may start on its folder, and in which term.
//
// One member's folder may have gone back, and nothing in it shows that. It may then be wrong in
// three things: its term, its list of members, and its log. It starts only if none can do harm.
//
// - The term is raised past any in which it can have helped to elect a leader. So it neither wins
//   such a term again, nor obeys a deposed leader that counts on what it has forgotten.
// - Beside a quorum that has committed an entry without it, its list must be that quorum's. It is
//   then no more than a member that is behind.
// - With no quorum, it first hears enough of those listed to be sure that one of them has every
//   committed entry. It then starts only if it is among the first majority, taking those that run
//   and then the longest logs, and by the shortest list that any of these has. An election needs
//   all of them, so it goes to one that lacks nothing. The rest wait for that quorum.
//
// Others start on a member's word that it waits. So it must say that it is starting *before* it
// asks the questions on whose answers it starts. Then it does not matter how stale those grow.
// journal/etcd-old-folders.md has the argument.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "os/etcd_log.h"

namespace neap::cli {

// What is known of whoever has a peer address, from its answer.
struct Standing {
  enum class State : std::uint8_t {
    kSilent,
    kRuns,     // As etcd, or says that it is starting.
    kWaits,    // With its data.
    kEmpty,    // It waits, and has no log that can be read.
    kForeign,  // It runs or waits, with the data of another etcd.
  };

  State state = State::kSilent;
  // Of one that runs, only its id, its members and a term that it has had since the asker stopped.
  // An id or a term that is not known is zero.
  os::EtcdFolder folder;
  std::vector<Address> unserved;  // If it runs: those that it lists as yet to serve.
  Address peer;
  bool configured = true;  // The asker's config has this address.
  bool given_up = false;   // The operator has replaced it: see etcd_left.h.
};

enum class Turn : std::uint8_t {
  kHearMore,  // A silent member may be the only one with a committed entry.
  kFollow,    // Others are to make the quorum.
  // Safe if at most one folder has gone back. The silent members could show that more have.
  kStartWithoutSome,
  kStart,
};

// With no quorum. `members` has all that a config or a list names, in an order on which they agree.
// The one at `own` waits.
[[nodiscard]] Turn DecideTurn(std::span<const Standing> members, std::size_t own);
// The term in which it then starts.
[[nodiscard]] std::uint64_t NextTerm(std::span<const Standing> members);

// Beside a quorum: why it must join as a new member, if so. Otherwise it starts in the leader's
// term. `acknowledged` has that term, and the last entry that the leader counts on it for.
[[nodiscard]] std::optional<std::string> FindFlaw(const os::EtcdFolder& folder,
                                                  const os::EtcdRoster& roster,
                                                  const os::EtcdPosition& acknowledged);

}  // namespace neap::cli
