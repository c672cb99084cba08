#include "host/reports/usage_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "files/common.h"

namespace neap::host {
namespace {

constexpr Duration kRetryPause = 5min;

std::string NameOf(SheetId id) {
  return files::NameOf<4>({id.day, id.author, id.number, id.version});
}

Task<Result<std::set<SheetId>>> ListAll(const archive::Vault& vault) {
  NEAP_CO_LET(const auto names, co_await vault.ListUsage());
  std::set<SheetId> ids;
  for (const std::string& name : names) {
    if (const auto numbers = files::ParseName<4>(name)) {
      const auto [day, author, number, version] = *numbers;
      ids.insert({day, author, number, version});
    }
  }
  co_return ids;
}

bool HasAsLate(const std::set<SheetId>& ids, SheetId id) {
  const auto found = ids.lower_bound(id);
  return found != ids.end() && found->Unversioned() == id.Unversioned();
}

// The latest version of each, of as many days as hosts keep.
std::vector<SheetId> WorthKeeping(const std::set<SheetId>& ids) {
  std::set<Day> days;
  for (const SheetId id : ids) days.insert(id.day);
  while (days.size() > SheetStore::kKeptDays) days.erase(days.begin());
  std::vector<SheetId> kept;
  for (const SheetId id : ids) {
    if (days.contains(id.day) && !HasAsLate(ids, {id.day, id.author, id.number, id.version + 1}))
      kept.push_back(id);
  }
  return kept;
}

// A version is deleted only once a later one is stored, so hosts need not take turns.
Task<Result<>> ArchiveUsage(const archive::Vault& vault, SheetStore& sheets, Instant now) {
  NEAP_CO_TRY(co_await vault.CheckLabel());
  NEAP_CO_LET(std::set<SheetId> stored, co_await ListAll(vault));
  const std::optional<Instant> off_since = vault.settings().state.off_since;
  if (!off_since) {
    NEAP_CO_LET(const auto held, co_await sheets.List(SheetStore::Copies::kSound));
    for (const SheetId id : held) {
      if (HasAsLate(stored, id)) continue;
      const Result<Sheet> sheet = co_await sheets.Read(id);
      if (!sheet) continue;  // Other hosts have it too.
      NEAP_CO_TRY(co_await vault.PutUsage(NameOf(sheet->id), Bytes(Encode(*sheet))));
      stored.insert(sheet->id);
    }
  }
  if (!off_since || *off_since > now - vault.settings().keep) {
    for (const SheetId id : WorthKeeping(stored)) stored.erase(id);
  }
  for (const SheetId id : stored) NEAP_CO_TRY(co_await vault.DeleteUsage(NameOf(id)));
  co_return {};
}

}  // namespace

Task<> ArchiveUsageForEver(io::Runtime& runtime, SheetStore& sheets,
                           std::function<Result<archive::Vault>()> open) {
  for (Result<> done;;) {
    co_await io::Sleep(runtime, done ? kUsageArchivedEvery : kRetryPause);
    const Result<archive::Vault> vault = open();
    done = {};
    if (vault) done = co_await ArchiveUsage(*vault, sheets, runtime.WallTime());
    if (!done) spdlog::warn("archiving usage failed and will be retried: {}", done.error().message);
  }
}

Task<Result<std::vector<SheetId>>> ListArchivedSheets(const archive::Vault& vault) {
  co_return (co_await ListAll(vault)).map(WorthKeeping);
}

Task<Result<Sheet>> ReadArchivedSheet(const archive::Vault& vault, SheetId id) {
  NEAP_CO_LET(const Bytes bytes, co_await vault.GetUsage(NameOf(id)));
  co_return Decode<Sheet>(bytes);
}

}  // namespace neap::host
