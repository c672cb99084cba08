#include "replication/election.h"

#include <fmt/format.h>

#include <algorithm>

#include "purge/former_folders.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

bool InSync(const catalog::Config& config, const NodeName& host) {
  return std::ranges::count(config.in_sync, host) > 0;
}

// Before the first commit there is nothing to lose, and every member counts.
bool Counts(const catalog::Config& config, const NodeName& host) {
  return config.in_sync.empty() || InSync(config, host);
}

std::vector<NodeName> Witnesses(const catalog::Config& config, const Votes& votes) {
  std::vector<NodeName> witnesses;
  for (const auto& [host, vote] : votes) {
    if (InSync(config, host) && vote.standing != Standing::kUnsound) witnesses.push_back(host);
  }
  return witnesses;
}

// Those who could lead, the preferred first.
std::vector<NodeName> Candidates(const catalog::Database& record, const Votes& votes) {
  std::vector<NodeName> candidates = catalog::Members(record);
  std::ranges::sort(candidates, {}, [&](const NodeName& host) {
    return std::ranges::find(record.wanted, host) - record.wanted.begin();
  });
  std::erase_if(candidates, [&](const NodeName& host) {
    if (!HasEverything(record.config, votes, host)) return true;
    const Vote& vote = votes.at(host);
    return !vote.willing &&
           !(vote.willing_with_less && MayDropUnfurnished(record.config, votes, host));
  });
  return candidates;
}

Failure NoCandidate(const catalog::Database& record, const Votes& votes) {
  if (record.config.in_sync.empty()) {
    return Fail(ErrorKind::kUnavailable, "it is waiting for its first data to be copied in");
  }
  std::vector<NodeName> absent;
  std::ranges::copy_if(record.config.in_sync, std::back_inserter(absent),
                       [&](const NodeName& host) { return !votes.contains(host); });
  for (const catalog::Holder& entry : record.removed) {
    const auto folder = purge::FormerFolder::Of(entry);
    if (folder && InSync(record.config, folder->host) && !purge::Superseded(record, *folder))
      absent.push_back(fmt::format("{}'s data folder {}", folder->host, ToString(folder->id)));
  }
  const std::string remedy =
      absent.empty() ? "" : fmt::format("bring back {}, or ", fmt::join(absent, " or "));
  return Fail(ErrorKind::kUnavailable,
              "no replica within reach can show that it has every acknowledged write; {}risk "
              "losing some with `neap db accept-loss {}`",
              remedy, record.name);
}

}  // namespace

bool HasEverything(const catalog::Config& config, const Votes& votes, const NodeName& candidate) {
  const auto own = votes.find(candidate);
  if (own == votes.end() || !Counts(config, candidate)) return false;
  if (config.in_sync.empty() || own->second.standing == Standing::kCurrent) return true;
  if (own->second.standing == Standing::kUnsound) return false;

  const std::vector<NodeName> witnesses = Witnesses(config, votes);
  // A last copy has nothing but that disk to go by.
  if (witnesses.size() < std::min<std::size_t>(2, config.in_sync.size())) return false;
  return std::ranges::all_of(witnesses, [&](const NodeName& witness) {
    return votes.at(witness).last <= own->second.last;
  });
}

// Every in-sync replica held each committed entry, with its files. One may have lost some since,
// but not two. Two damaged copies are no proof, since both replicas did get the file.
bool UncommittedAfter(const catalog::Config& config, const Votes& votes, LogIndex index) {
  std::size_t lacking = 0;
  std::size_t damaged = 0;
  for (const NodeName& witness : Witnesses(config, votes)) {
    const Vote& vote = votes.at(witness);
    if (vote.furnished && *vote.furnished <= index) {
      ++lacking;
    } else if (vote.intact && *vote.intact <= index) {
      ++damaged;
    }
  }
  return lacking > 0 && lacking + damaged >= 2;
}

bool MayDropUnfurnished(const catalog::Config& config, const Votes& votes,
                        const NodeName& candidate) {
  const std::optional<LogIndex> own = votes.at(candidate).furnished;
  return own && UncommittedAfter(config, votes, *own);
}

// A former primary stays a holder until it has stopped serving and erased its replica. An unsound
// voter may be a new machine under an old name, whose predecessor still runs.
bool AllFenced(const catalog::Database& record, const Votes& votes) {
  return std::ranges::all_of(record.holders, [&](const catalog::Holder& holder) {
    const auto cast = votes.find(holder.host);
    return cast != votes.end() && cast->second.standing != Standing::kUnsound;
  });
}

bool Led(const catalog::Config& config, const Votes& votes) {
  return std::ranges::any_of(
      votes, [&](const auto& cast) { return cast.second.led && Counts(config, cast.first); });
}

bool Outranked(const catalog::Database& record, const Votes& votes, const NodeName& self) {
  const std::vector<NodeName> candidates = Candidates(record, votes);
  return !candidates.empty() && candidates.front() != self;
}

Result<> MayStand(const catalog::Database& record, const Votes& votes, const NodeName& self,
                  Duration unled_for) {
  const catalog::Config& config = record.config;
  if (Led(config, votes)) {
    return Fail(ErrorKind::kUnavailable, "{} has not heard from its primary, {}", self,
                config.primary);
  }
  if (record.accept_loss_on == self) return {};

  const std::vector<NodeName> candidates = Candidates(record, votes);
  if (candidates.empty()) return NoCandidate(record, votes);
  if (votes.size() == 1 && record.wanted.size() > 1 && unled_for < kAlone) {
    return Fail(ErrorKind::kUnavailable, "{} cannot reach its other replicas", self);
  }

  const auto place = std::ranges::find(candidates, self);
  Duration wait = (place - candidates.begin()) * kHeadStart;
  // After a power loss, a third replica that is about to return need not be evicted.
  const bool restarted = votes.at(self).standing != Standing::kCurrent;
  if (restarted && Witnesses(config, votes).size() < config.in_sync.size()) wait += kHeadStart;
  if (place != candidates.end() && unled_for >= wait) return {};
  return Fail(ErrorKind::kUnavailable, "it is choosing a new primary");
}

catalog::Database Elected(catalog::Database record, const Votes& votes, const NodeName& self) {
  catalog::Config& config = record.config;
  if (record.accept_loss_on == self && !HasEverything(config, votes, self)) {
    config.in_sync = {self};
  } else if (!votes.contains(config.primary) && votes.at(self).standing == Standing::kCurrent &&
             Witnesses(config, votes).size() >= 2) {
    // The new primary would have to wait for the old one, only to evict it.
    std::erase(config.in_sync, config.primary);
  }
  EndOverride(record);
  ++config.epoch;
  config.primary = self;
  return record;
}

}  // namespace neap::replication
