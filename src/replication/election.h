// replication/election.h: who may lead a database that has lost its primary. Pure functions.
//
// A write commits on every in-sync replica, so any one of them that has stayed up has them all.
// One that restarted may have an old disk. Of two that restarted, at most one does, so the one
// with the later log has them all.
#pragma once

#include <map>
#include <string>

#include "replication/messages.h"

namespace neap::replication {

// From the members that answered, including the one that asked.
using Votes = std::map<NodeName, Vote>;

// Whether the candidate's log surely has every committed entry. Unless it stayed up, the votes
// count only if they were cast after the voters stopped backing earlier primaries.
[[nodiscard]] bool HasEverything(const catalog::Config& config, const Votes& votes,
                                 const NodeName& candidate);

// Whether no entry after `index` can have committed. The votes must have been cast after a fence.
[[nodiscard]] bool UncommittedAfter(const catalog::Config& config, const Votes& votes,
                                    LogIndex index);
// The same, from the first entry whose files the candidate lacks.
[[nodiscard]] bool MayDropUnfurnished(const catalog::Config& config, const Votes& votes,
                                      const NodeName& candidate);

// Whether the votes, cast after a fence, show that no earlier primary is still serving reads.
[[nodiscard]] bool AllFenced(const catalog::Database& record, const Votes& votes);

// Whether a voter whose word counts has a live primary.
[[nodiscard]] bool Led(const catalog::Config& config, const Votes& votes);

// Whether the votes show a candidate that is preferred to `self`.
[[nodiscard]] bool Outranked(const catalog::Database& record, const Votes& votes,
                             const NodeName& self);

// Succeeds if `self` should try to lead, `unled_for` after it found that nobody does. Otherwise
// says, for operators and tenants, what the database is waiting for.
[[nodiscard]] Result<> MayStand(const catalog::Database& record, const Votes& votes,
                                const NodeName& self, Duration unled_for);

// The record that makes `self` the primary.
[[nodiscard]] catalog::Database Elected(catalog::Database record, const Votes& votes,
                                        const NodeName& self);

}  // namespace neap::replication
