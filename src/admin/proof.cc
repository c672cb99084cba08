#include "admin/proof.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "admin/partitions.h"
#include "admin/unread.h"
#include "admin/whole_view.h"
#include "catalog/forerunners.h"
#include "purge/holders.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr std::size_t kNotesAtOnce = 32;

bool MayHaveFormerHolders(const Database& record) {
  return !record.former_holders || !record.former_holders->empty();
}

// What rewinds have replaced had the same tenant's data, under other ids. Absent if the catalog
// can't tell.
using Replaced = std::optional<std::vector<Database>>;

Task<Replaced> FindReplaced(Cluster& cluster, const DatabaseView& view) {
  if (view.record.predecessors.empty()) co_return std::vector<Database>();
  if (!view.in_catalog) co_return std::nullopt;
  auto found = co_await io::WithTimeout(cluster.runtime(), kQuickCall,
                                        catalog::ReadReplaced(cluster.catalog(), view.record));
  co_return found ? Replaced(*std::move(found)) : std::nullopt;
}

// `folders` has those that are unread. It lacks the ones that the catalog shows, unless `listed`.
std::string WhyUnknown(const DatabaseView& view, const Replaced& replaced,
                       const purge::Kinship& folders, bool listed) {
  purge::Elsewhere unread = folders.UnreadOf(view.record);
  for (const Database& earlier : replaced.value_or(std::vector<Database>())) {
    unread.Add(folders.UnreadOf(earlier));
    for (const catalog::Holder& holder : earlier.holders)
      unread.Add({.namesake_hosts = {holder.host}});
  }
  std::vector<std::string> reasons = unread.Clauses();
  if (std::string why = view.WhyUnmeasured(); !why.empty())
    reasons.insert(reasons.begin(), std::move(why));
  for (const auto& [host, replica] : view.replicas) {
    if (replica.folders_untold)
      reasons.push_back(host + " has yet to tell the catalog which folders it has started on");
  }
  if (!replaced || (!listed && (MayHaveFormerHolders(view.record) || !replaced->empty())))
    reasons.emplace_back("only the catalog can tell of the folders that once held it");
  if (reasons.empty() && view.Account().Through() <= purge::kUnknown)
    reasons.emplace_back("its times go by a clock that was wrong, or that can't be checked");
  return fmt::format("{}", fmt::join(reasons, "; "));
}

// For a first round, which asks only the holders.
std::string WhyUnknown(const DatabaseView& view) {
  return WhyUnknown(view, std::vector<Database>(), purge::Kinship(), true);
}

void Conclude(const DatabaseView& first, DatabaseView& second, const Replaced& replaced,
              const purge::Kinship& folders, bool listed) {
  second.why_unknown = WhyUnknown(second, replaced, folders, listed);
  if (second.why_unknown.empty()) second.why_unknown = WhyUnknown(first);
  second.proved = second.why_unknown.empty()
                      ? std::min(first.Account().Through(), second.Account().Through())
                      : purge::kUnknown;
}

// `proof` is of the whole database. Fails only if the catalog does not answer.
Task<Result<>> Note(Cluster& cluster, DatabaseView& view, catalog::PurgeProof proof) {
  if (!view.in_catalog || view.record.dropped || view.proved == purge::kUnknown) co_return {};
  const purge::Account account = view.Account();
  const std::optional<catalog::PurgeProof> seen = view.record.last_proved;
  const bool by_fast_clock = seen && account.Ahead(seen->purged_through);
  const auto note = [&](Database& record) -> Result<> {
    purge::NoteReached(record, view.proved);
    auto& last = record.last_proved;
    if (cluster.runtime().format() >= Format::kV6 && proof.purged_through != purge::kUnknown &&
        (!last || last->purged_through < proof.purged_through || (by_fast_clock && last == seen))) {
      last = proof;
    }
    return {};
  };
  Database next = view.record;
  (void)note(next);
  // The figure of an empty database rises all the time, and would cost a write in every report.
  const engine::Settings& settings = view.record.settings;
  const Instant stale = std::max(settings.purge_before, proof.at - settings.interval);
  const bool idle = account.empty() && !by_fast_clock &&
                    (seen ? seen->purged_through >= stale : !next.last_proved);
  if (idle || next == view.record) co_return {};
  NEAP_CO_LET(const Database stored,
              co_await io::WithTimeout(cluster.runtime(), kQuickCall,
                                       cluster.catalog().Update(view.record.id, note)));
  view.record.last_proved = stored.last_proved;
  co_return {};
}

// Each partition is given the whole's proof. Their own, from different moments, would add up to
// none: a disk may have gone back in between.
Task<> NoteAll(Cluster& cluster, std::span<DatabaseView> views) {
  std::map<const DatabaseView*, catalog::PurgeProof> proofs;
  for (const WholeView& whole : Wholes(views)) {
    catalog::PurgeProof proof{Instant::max(), whole.PurgedThrough()};
    for (const auto* view : whole.partitions) proof.at = std::min(proof.at, view->Account().now());
    for (const auto* view : whole.partitions) proofs[view] = proof;
  }
  (void)co_await ForEach(views.size(), kNotesAtOnce,
                         [&](std::size_t i) { return Note(cluster, views[i], proofs[&views[i]]); });
}

// Only these name the holders of one that has no tombstone.
void TakeRecordsOfStrays(const Survey& survey, std::vector<Database>& replaced) {
  for (Database& record : replaced) {
    if (record.version > 0) continue;
    const auto stray = std::ranges::find(survey.databases, record.id,
                                         [](const DatabaseView& view) { return view.record.id; });
    if (stray != survey.databases.end()) record = stray->record;
  }
}

Task<Result<>> ListUnread(Cluster& cluster, purge::Kinship& folders) {
  NEAP_CO_LET(const catalog::Marks marks, co_await cluster.catalog().ReadMarks());
  NEAP_CO_LET(auto unread, co_await ReadUnread(cluster, marks));
  for (purge::Unread& each : unread) folders.Add(std::move(each));
  co_return {};
}

Task<DatabaseView> AskAgain(Cluster& cluster, DatabaseView first) {
  // No second round could prove it, and it would wait for those hosts again.
  if (!first.away.empty()) {
    first.proved = purge::kUnknown;
    first.why_unknown = WhyUnknown(first);
    co_return first;
  }
  DatabaseView second = co_await View(cluster, first.record);
  second.in_catalog = first.in_catalog;
  const Replaced replaced = co_await FindReplaced(cluster, second);
  std::vector<Database> records = replaced.value_or(std::vector<Database>());
  records.push_back(second.record);
  purge::Kinship folders;
  bool listed = false;
  if (second.away.empty()) co_await AskFormerHolders(cluster, records, folders);
  if (second.in_catalog && (records.size() > 1 || MayHaveFormerHolders(second.record))) {
    listed = (co_await io::WithTimeout(cluster.runtime(), kQuickCall, ListUnread(cluster, folders)))
                 .has_value();
  }
  Conclude(first, second, replaced, folders, listed);
  co_return second;
}

}  // namespace

Task<DatabaseView> Prove(Cluster& cluster, DatabaseView first) {
  DatabaseView second = co_await AskAgain(cluster, std::move(first));
  co_await NoteAll(cluster, {&second, 1});
  co_return second;
}

Task<std::vector<DatabaseView>> Prove(Cluster& cluster, std::vector<DatabaseView> first) {
  (void)co_await ForEachPartition(first.size(), [&](std::size_t i) -> Task<Result<>> {
    first[i] = co_await AskAgain(cluster, std::move(first[i]));
    co_return {};
  });
  co_await NoteAll(cluster, first);
  co_return first;
}

Task<Survey> Prove(Cluster& cluster, Survey first) {
  Survey second = co_await SurveyFleetAgain(cluster, first);
  purge::Kinship folders;
  AddUnread(cluster, second, folders);
  std::map<DbId, const DatabaseView*> earlier;
  for (const DatabaseView& view : first.databases) earlier[view.record.id] = &view;
  (void)co_await ForEach(
      second.databases.size(), kNotesAtOnce, [&](std::size_t i) -> Task<Result<>> {
        DatabaseView& view = second.databases[i];
        if (const auto found = earlier.find(view.record.id); found != earlier.end()) {
          Replaced replaced = co_await FindReplaced(cluster, view);
          if (replaced) TakeRecordsOfStrays(second, *replaced);
          Conclude(*found->second, view, replaced, folders, view.in_catalog);
        } else {
          view.why_unknown = "it appeared while the hosts were being asked";
        }
        co_return {};
      });
  co_await NoteAll(cluster, second.databases);
  co_return second;
}

}  // namespace neap::admin
