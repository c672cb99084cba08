#include "admin/survivor.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "admin/missed_orders.h"
#include "admin/unseen_service.h"
#include "admin/waiting.h"
#include "base/units.h"
#include "catalog/overruling.h"
#include "catalog/splits.h"
#include "purge/former_folders.h"
#include "replication/override.h"

namespace neap::admin {
namespace {

using catalog::Database;
using host::ReplicaReport;

constexpr Duration kSecondCopyWait = 15s;
constexpr const char* kOwnWritesLost = ". Writes that only it has are lost";

bool HasLog(const ReplicaReport& replica) { return replica.last.index > 0; }

// Null if the holder has no replica, or what it has can't be told.
const ReplicaReport* Seen(const DatabaseView& view, const NodeName& host) {
  const auto found = view.replicas.find(host);
  return found == view.replicas.end() || view.Unseen(host) ? nullptr : &found->second;
}

// The members, and then the former ones that have yet to erase their replicas.
std::vector<NodeName> Holders(const Database& record) {
  std::vector<NodeName> hosts = Members(record);
  for (const catalog::Holder& holder : record.holders) {
    if (!IsMember(record, holder.host)) hosts.push_back(holder.host);
  }
  return hosts;
}

std::string Contents(const DatabaseView& view, const NodeName& host) {
  if (std::ranges::count(view.away, host) > 0) return "does not answer";
  if (view.Unseen(host)) return "has a data folder that it can't use, where its replica may lie";
  const ReplicaReport* const replica = Seen(view, host);
  if (replica == nullptr || (!HasLog(*replica) && replica->stored_files == 0)) return "has nothing";
  if (!HasLog(*replica)) {
    return fmt::format("has {} files, but no log to say what they are", replica->stored_files);
  }
  return fmt::format(
      "has the log to entry {} of epoch {}, and {} of files, {} of them missing or damaged",
      replica->last.index, replica->last.epoch, FormatSize(replica->bytes),
      replica->missing_files == 0 ? "none" : std::to_string(replica->missing_files));
}

std::string_view OwnFate(const ReplicaReport& kept) {
  if (!HasLog(kept)) {
    return kept.stored_files > 0 ? ". THEY ARE ERASED, AND THE DATABASE STARTS EMPTY"
                                 : ". THE DATABASE STARTS EMPTY";
  }
  return kept.missing_files == 0 ? ". It is kept"
                                 : ". It is kept, and their keys are lost unless a peer has them";
}

std::string_view FateOfUnseen(const ReplicaReport& kept) {
  return HasLog(kept) ? kOwnWritesLost : ". ALL THAT IT HAS IS ERASED when it returns";
}

std::string_view Fate(const DatabaseView& view, const NodeName& host, const NodeName& survivor) {
  const ReplicaReport& kept = view.replicas.at(survivor);
  if (host == survivor) return OwnFate(kept);
  if (view.Unseen(host)) return FateOfUnseen(kept);
  const ReplicaReport* const other = Seen(view, host);
  if (other == nullptr || (!HasLog(*other) && other->stored_files == 0)) return "";
  if (!HasLog(kept)) return ". ALL OF THAT IS ERASED";
  if (!HasLog(*other)) return ". THOSE THAT THE KEPT LOG DOES NOT NAME ARE ERASED";
  return other->last > kept.last ? ". ITS LATER WRITES ARE ERASED" : "";
}

std::string DescribeRemoved(const Database& record, std::string_view fate) {
  std::string text;
  for (const catalog::Holder& entry : record.removed) {
    const auto folder = purge::FormerFolder::Of(entry);
    const std::string what = folder ? "no longer finds its data folder " + ToString(folder->id)
                                    : "was removed while down";
    text += fmt::format("  {} {}, and a replica may lie there{}.\n",
                        folder ? folder->host : entry.host, what, fate);
  }
  return text;
}

Result<> CheckNeeded(const DatabaseView& view) {
  if (view.primary() == nullptr && (HasBegun(view.record) || IsReopened(view.record))) return {};
  return Fail(ErrorKind::kInvalid, "accepting loss would not help '{}': {}", view.record.name,
              view.serving() ? "it is serving" : view.WhyNotServing());
}

replication::LogEnds LogsOf(const DatabaseView& view) {
  replication::LogEnds logs;
  for (const auto& [host, replica] : view.replicas) {
    if (!view.Unseen(host)) logs[host] = replica.last;
  }
  return logs;
}

// One run of AcceptLoss.
class Override {
 public:
  Override(Cluster& cluster, const DatabaseView& shown, NodeName survivor)
      : cluster_(cluster), view_(shown), survivor_(std::move(survivor)) {
    for (const auto& [host, last] : LogsOf(shown))
      terms_.logs.push_back({host, last.epoch, last.index});
    terms_.missing_files = shown.replicas.at(survivor_).missing_files;
  }

  Task<Result<DatabaseView>> Attempt() {
    NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster_, shown_.id));
    const Database& record = view.record;
    NEAP_CO_TRY(StillThere(record));
    if (!given_) NEAP_CO_TRY(CheckNeeded(view));
    if (view.primary() != nullptr) {
      if (catalog::Overrules(record, shown_))
        NEAP_CO_TRY(
            co_await NoteOverruled(cluster_, record.id, shown_.version + catalog::kOverruling));
      if (view.serving() || cluster_.runtime().Now() >= serve_by_) co_return view;
    } else if (!given_ || record.config.primary != survivor_ || record.config.epoch <= *given_) {
      NEAP_CO_TRY(co_await Renew(view));
    }
    co_return NotYet("{}: {}", record.name, view.WhyNotServing());
  }

  // If this fails, the override lapses by itself.
  Task<> Withdraw() {
    if (!given_) co_return;
    const auto withdraw = [this](Database& record) -> Result<> {
      if (record.accept_loss_on == survivor_) EndOverride(record);
      return {};
    };
    (void)co_await io::WithTimeout(cluster_.runtime(), kQuickCall,
                                   cluster_.catalog().Update(shown_.id, withdraw));
  }

 private:
  Task<Result<>> Renew(const DatabaseView& view) {
    const Database& record = view.record;
    const ReplicaReport* const kept = Seen(view, survivor_);
    if (MayHaveGoneOn(view_, view) || kept == nullptr ||
        !Covers(terms_, survivor_, kept->missing_files, LogsOf(view))) {
      co_return Fail(ErrorKind::kInvalid,
                     "the replicas of '{}' are no longer as they were shown, so this went no "
                     "further. Run this again to see them",
                     record.name);
    }
    if (given_ && record.accept_loss_on == survivor_) co_return {};
    Database next = record;
    if (IsReopened(record)) next.config.in_sync = {survivor_};
    next.accept_loss_on = survivor_;
    next.loss_terms = terms_;
    next.loss_terms->until = kept->wall_time.value_or(Instant{}) + replication::kOverrideLife +
                             (cluster_.runtime().WallTime() - view.asked);
    if (std::ranges::count(record.wanted, survivor_) == 0) {
      // It takes the place of the one that has least, and the last of those.
      const auto worth = [&](const NodeName& host) {
        const ReplicaReport* const replica = Seen(view, host);
        return std::pair(replica != nullptr, replica ? replica->last : replication::Position{});
      };
      *std::ranges::min_element(next.wanted | std::views::reverse, {}, worth) = survivor_;
      next.pinned = next.pinned && next.wanted.front() == record.wanted.front();
    }
    NEAP_CO_TRY(co_await NoteOverrideBegun(cluster_, record.id, record.version + 1));
    given_ = record.config.epoch;
    NEAP_CO_TRY(co_await cluster_.catalog().Swap(record, std::move(next)));
    co_return {};
  }

  Cluster& cluster_;
  const DatabaseView view_;  // As it was shown.
  const Database& shown_ = view_.record;
  const NodeName survivor_;
  catalog::LossTerms terms_;
  const Uptime serve_by_ = cluster_.runtime().Now() + kSecondCopyWait;
  std::optional<std::uint64_t> given_;  // The epoch in which it was last given.
};

}  // namespace

Result<std::vector<DatabaseView>> Leaderless(std::vector<DatabaseView> views) {
  const Result<> first = CheckNeeded(views.front());
  std::erase_if(views, [](const DatabaseView& view) { return !CheckNeeded(view); });
  if (views.empty()) NEAP_TRY(first);
  return views;
}

Result<NodeName> ChooseSurvivor(const DatabaseView& view, const std::optional<NodeName>& chosen) {
  const Database& record = view.record;
  NEAP_TRY(CheckNeeded(view));
  std::vector<NodeName> candidates = Holders(record);
  std::erase_if(candidates, [&](const NodeName& host) {
    return Seen(view, host) == nullptr || (chosen && host != *chosen);
  });
  if (candidates.empty()) {
    return Fail(ErrorKind::kInvalid, "no replica of '{}' answers from a folder that works{}",
                record.name, chosen ? " on " + *chosen : "");
  }
  if (chosen) return *chosen;

  NodeName latest = std::ranges::max(candidates, {}, [&](const NodeName& host) {
    const ReplicaReport& replica = view.replicas.at(host);
    return std::pair(replica.last, -static_cast<std::int64_t>(replica.missing_files));
  });
  const ReplicaReport& best = view.replicas.at(latest);
  // One that was still catching up has the latest log, and perhaps little else.
  const bool rivalled = std::ranges::any_of(candidates, [&](const NodeName& host) {
    const ReplicaReport& other = view.replicas.at(host);
    return HasLog(other) && other.missing_files < best.missing_files;
  });
  if (HasLog(best) && !rivalled) return latest;
  return Fail(
      ErrorKind::kInvalid,
      "no replica of '{}' is plainly the one to keep, so name one with --on. If it were {}:\n{}",
      record.name, latest, DescribeLoss(view, latest));
}

std::string DescribeLoss(const DatabaseView& view, const NodeName& survivor) {
  std::string text;
  for (const NodeName& host : Holders(view.record)) {
    text += fmt::format("  {} {}{}.\n", host, Contents(view, host), Fate(view, host, survivor));
  }
  return text + DescribeRemoved(view.record, FateOfUnseen(view.replicas.at(survivor)));
}

std::string DescribeReplacement(const DatabaseView& view) {
  std::string text;
  for (const NodeName& host : Holders(view.record)) {
    const ReplicaReport* const replica = Seen(view, host);
    const bool loses = view.Unseen(host) || (replica != nullptr && HasLog(*replica));
    text += fmt::format("  {} {}{}.\n", host, Contents(view, host), loses ? kOwnWritesLost : "");
  }
  return text + DescribeRemoved(view.record, kOwnWritesLost);
}

Task<Result<DatabaseView>> AcceptLoss(Cluster& cluster, DatabaseView shown, NodeName survivor) {
  Override word(cluster, shown, std::move(survivor));
  Result<DatabaseView> outcome = co_await cluster.Persevere([&] { return word.Attempt(); });
  co_await word.Withdraw();
  co_return outcome;
}

}  // namespace neap::admin
