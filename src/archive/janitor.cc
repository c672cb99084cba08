#include "archive/janitor.h"

#include <algorithm>

#include "archive/chain.h"
#include "base/rare.h"

namespace neap::archive {
namespace {

// Each round lists the whole catalog.
constexpr int kRoundsPerWindow = 100;
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 1h;
constexpr Duration kLongestRetry = 30s;
constexpr Duration kCallLimit = 2s;
constexpr std::size_t kAtOnce = 16;

// That the catalog lacks a database does not show that it was dropped. Its hosts may have been
// lost, and this be its only copy. So unless the store has a note of its end, it counts as down.
Task<Result<>> SweepStray(const Vault& vault, DbId id, Instant now) {
  NEAP_CO_LET(const Contents contents, co_await vault.List(id));
  Terms terms{.series = UINT64_MAX, .erase_before = Instant::max(), .first_partition = id};
  if (!contents.snapshots.empty() && (contents.dropped() || HasLeft(contents))) {
    // A snapshot of etcd may have brought back the mark of a rebuild from before its end.
    if (NewestMoment(contents) > now - vault.settings().keep) co_return {};
  } else if (!contents.snapshots.empty()) {
    NEAP_CO_LET(const Snapshot newest, co_await vault.GetSnapshot(id, contents.snapshots.back()));
    terms = TermsOf(vault.settings(), newest.record);
  }
  NEAP_CO_TRY(co_await Sweep(vault, id, terms, now));
  co_return {};
}

}  // namespace

void Janitor::Review(const Vault& vault) {
  if (!round_.empty()) return;
  if (context_.runtime.Now() >= next_round_) {
    round_.Spawn(GoRound(vault));
  } else if (!dropped_.empty() && context_.runtime.Now() >= rest_until_) {
    round_.Spawn(TendDropped(vault));
  }
}

void Janitor::AddTo(Lag& lag) const {
  for (const auto& [id, charge] : charges_) lag.late += charge.late ? 1 : 0;
  if (lag.trouble.empty()) lag.trouble = trouble_;
}

Task<> Janitor::GoRound(Vault vault) {
  const Result<> done = co_await SweepUntended(vault);
  trouble_ = done ? "" : done.error().message;
  next_round_ =
      context_.runtime.Now() + std::clamp(vault.settings().keep / kRoundsPerWindow, kShortestRest,
                                          done ? kLongestRest : kLatestArrival);
}

Task<> Janitor::TendDropped(Vault vault) {
  const Instant now = co_await tell_time_();
  std::vector<catalog::Database> records;
  for (auto& [id, record] : std::exchange(dropped_, {})) records.push_back(std::move(record));
  const Result<> done = co_await ForEach(
      records.size(), kAtOnce, [&](std::size_t i) { return Tend(vault, records[i], now); },
      AfterFailure::kGoOn);
  rest_ = done ? 0s : std::min((2 * rest_) + kShortestRest, kLongestRetry);
  rest_until_ = context_.runtime.Now() + rest_;
}

Task<Result<>> Janitor::SweepUntended(const Vault& vault) {
  // The store is listed first, so that no new database passes for a stray.
  std::set<DbId> strays;
  NEAP_CO_LET(const catalog::Marks marks, co_await context_.catalog.ReadMarks());
  if (marks.rebuilt) strays = (co_await vault.ListDatabases()).value_or(strays);
  NEAP_CO_LET(std::vector<catalog::Database> records, co_await context_.catalog.List());
  const std::set<DbId> tended = co_await FindTended();
  std::set<DbId> known = tended;
  for (const catalog::Database& record : records) known.insert(record.id);
  std::erase_if(strays, [&](DbId id) { return known.contains(id); });
  std::erase_if(records, [&](const auto& record) { return tended.contains(record.id); });
  std::erase_if(charges_, [&](const auto& entry) { return tended.contains(entry.first); });
  const Result<> strays_swept =
      co_await SweepStrays(vault, std::move(strays), marks.rebuilt.value_or(Instant{}));
  if (records.empty()) co_return strays_swept;
  const Instant now = co_await tell_time_();
  NEAP_CO_TRY(co_await ForEach(
      records.size(), kAtOnce, [&](std::size_t i) { return Tend(vault, records[i], now); },
      AfterFailure::kGoOn));
  co_return strays_swept;
}

// They get a whole window from the rebuild, in which a host may come back with their records.
Task<Result<>> Janitor::SweepStrays(const Vault& vault, std::set<DbId> strays, Instant rebuilt) {
  Result<> swept;
  if (strays.empty()) co_return swept;
  const Instant now = co_await tell_time_();
  if (rebuilt > now - vault.settings().keep) co_return swept;
  for (const DbId id : strays) {
    Result<> one = co_await SweepStray(vault, id, now);
    if (swept) swept = std::move(one);
  }
  co_return swept;
}

Task<std::set<DbId>> Janitor::FindTended() {
  std::vector<NodeName> hosts;
  for (const auto& [name, node] : context_.directory.nodes()) {
    if (node.role == catalog::Role::kHost) hosts.push_back(name);
  }
  std::set<DbId> tended;
  std::ignore = co_await ForEach(
      hosts.size(), kAtOnce,
      [&](std::size_t i) -> Task<Result<>> {
        NEAP_CO_LET(const auto holdings,
                    co_await context_.Call(hosts[i], DescribeArchived{}, kCallLimit));
        for (const Holding& holding : holdings) tended.insert(holding.id);
        co_return {};
      },
      AfterFailure::kGoOn);
  co_return tended;
}

Task<Result<>> Janitor::Tend(const Vault& vault, catalog::Database record, Instant now) {
  const Uptime began = context_.runtime.Now();
  Charge& charge = charges_[record.id];
  const Terms terms = TermsOf(vault.settings(), record);
  const auto judge = [&] {
    const Instant through = charge.holding.purged_through;
    charge.late = through != purge::kUnknown && Lateness(through, record, terms, now) > 0s;
  };
  judge();
  // Whoever dropped it could not tell the time.
  if (record.dropped && !record.archiving.state.off_since && charge.terms == terms &&
      !charge.holding.empty()) {
    catalog::Database dated = record;
    dated.archiving.state.off_since = now;
    NEAP_CO_TRY(co_await context_.catalog.Swap(record, std::move(dated)));
  }
  const bool due = charge.terms != terms || !charge.holding.trouble.empty() ||
                   charge.holding.next_due.value_or(Instant::max()) <= now;
  if (!due && charge.sweep_again.value_or(Uptime::max()) > began) co_return {};
  Rare<"archive: the controller swept a database">();
  Result<Swept> swept = co_await Sweep(vault, record.id, terms, now);
  // Until the store has the note of its drop, the restore of a lost site would bring it back.
  if (record.dropped && (!swept || (!swept->holding.trouble.empty() && !swept->contents.empty())))
    dropped_.try_emplace(record.id, record);
  NEAP_CO_TRY(swept);
  charge = {terms, std::move(swept->holding)};
  // Its last primary's requests may still be on their way.
  if (due) charge.sweep_again = began + kLatestArrival;
  judge();
  if (charge.holding.trouble.empty()) co_return {};
  co_return Fail(ErrorKind::kUnavailable, "{}: {}", record.name, charge.holding.trouble);
}

}  // namespace neap::archive
