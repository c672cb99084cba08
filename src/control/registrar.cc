#include "control/registrar.h"

#include <algorithm>

#include "base/rare.h"
#include "purge/holders.h"
#include "replication/timing.h"

namespace neap::control {
namespace {

using catalog::Database;
using catalog::Holder;

constexpr Duration kPause = 1s;
constexpr std::size_t kMendsAtOnce = 32;
// With a short interval and a large fleet the notes fall behind, rather than fill etcd.
constexpr Duration kPausePerNote = 500ms;

}  // namespace

Task<Result<>> StrikeOff(io::Runtime& runtime, catalog::Catalog& catalog, Database record,
                         NodeName host) {
  const auto check = [&](const Database& found) -> Result<> {
    if (!IsMember(found, host) && found.config.epoch == record.config.epoch) return {};
    return Fail(ErrorKind::kUnavailable, "{} is still moving off {}", found.name, host);
  };
  NEAP_CO_TRY(check(record));
  co_await io::Sleep(runtime, replication::kGrant);
  NEAP_CO_TRY(co_await catalog.Update(record.id, [&](Database& found) -> Result<> {
    NEAP_TRY(check(found));
    purge::StrikeOff(found, host);
    return {};
  }));
  co_return {};
}

Registrar::Registrar(io::Runtime& runtime, catalog::Catalog& catalog,
                     const catalog::Directory& directory, FleetMap& map)
    : runtime_(runtime), catalog_(catalog), directory_(directory), map_(map) {
  scope_.Spawn(MendHolders());
  scope_.Spawn(NoteFigures());
}

void Registrar::OnDatabase(DbId id, const Database* record) {
  watched_.erase(id);
  notable_.erase(id);
  if (record == nullptr) return;
  const auto former = [&](const Holder& holder) { return !IsMember(*record, holder.host); };
  if (!record->removed.empty() || std::ranges::any_of(record->holders, former)) {
    watched_[id] = *record;
  }
  if (!record->dropped && !record->holders.empty()) {
    notable_[id] = std::ranges::min(record->holders, {}, &Holder::purged_through).purged_through +
                   record->settings.interval;
  }
}

Task<> Registrar::MendHolders() {
  const auto gone = [this](const Holder& holder) { return directory_.Removed(holder.host); };
  const auto back = [this](const Holder& holder) { return directory_.Find(holder.host); };
  while (true) {
    co_await io::Sleep(runtime_, kPause);
    std::vector<Database> wrong;
    for (const auto& [id, record] : watched_) {
      if (std::ranges::any_of(record.holders, gone) || std::ranges::any_of(record.removed, back)) {
        wrong.push_back(record);
      }
    }
    (void)co_await ForEach(
        wrong.size(), kMendsAtOnce, [&](std::size_t i) { return Mend(wrong[i]); },
        AfterFailure::kGoOn);
  }
}

Task<Result<>> Registrar::Mend(Database record) {
  for (const Holder& holder : record.removed) {
    if (directory_.Find(holder.host) == nullptr) continue;
    Rare<"control: a removed host rejoined with old data">();
    NEAP_CO_TRY(co_await catalog_.Update(record.id, [&](Database& found) -> Result<> {
      purge::Reinstate(found, holder.host);
      return {};
    }));
  }
  for (const Holder& holder : record.holders) {
    if (!directory_.Removed(holder.host) || IsMember(record, holder.host)) continue;
    NEAP_CO_TRY(co_await StrikeOff(runtime_, catalog_, record, holder.host));
  }
  co_return {};
}

Task<> Registrar::NoteFigures() {
  for (DbId last{};;) {
    // It goes round in order of id, so that none is starved.
    const auto& databases = map_.databases();
    const auto notable = [this](const auto& entry) {
      const auto found = notable_.find(entry.first);
      return found != notable_.end() && entry.second.purged_through > found->second;
    };
    const auto next = std::find_if(databases.upper_bound(last), databases.end(), notable);
    if (next == databases.end()) {
      last = {};
      co_await io::Sleep(runtime_, kPause + std::ssize(databases) * 1ms);
      continue;
    }
    last = next->first;
    co_await NoteFigure(last);
    co_await io::Sleep(runtime_, kPausePerNote);
  }
}

Task<> Registrar::NoteFigure(DbId id) {
  const FleetMap::Database seen = map_.databases().at(id);
  (void)co_await catalog_.Update(id, [&seen](Database& record) -> Result<> {
    if (record.version == seen.version) purge::NoteReached(record, seen.purged_through);
    return {};
  });
}

}  // namespace neap::control
