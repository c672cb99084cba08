#include "host/reports/usage_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "files/common.h"
#include "host/reports/lineage.h"
#include "host/reports/sheet_list.h"

namespace neap::host {
namespace {

constexpr Duration kTick = 1s;
constexpr Duration kLongestRest = 5min;
constexpr double kShareOfEvery = 0.75;  // The rest is for the upload.
constexpr std::size_t kRowsAtOnce = 1024;
constexpr int kReads = 3;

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

std::vector<SheetId> WorthKeeping(const std::set<SheetId>& ids) {
  return SheetList({ids.begin(), ids.end()}).ids();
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

// It rises with whatever a sheet counts but stored bytes.
Task<std::uint64_t> ActivityIn(io::Runtime& runtime, const Sheet& sheet) {
  std::uint64_t activity = 0;
  std::size_t rows = 0;
  for (Decoder decoder(sheet.rows); !decoder.rest().empty() && !decoder.failed();) {
    const tenancy::BilledUsage usage = decoder.Take<UsageRow>().usage;
    activity += usage.requests + usage.received_bytes + usage.sent_bytes + usage.pool_bytes;
    if (++rows % kRowsAtOnce == 0) co_await io::Yield(runtime);
  }
  co_return activity;
}

// Sends what can't wait for the hour, to one archive. It lists nothing, since a fleet's folder of
// usage is large.
class Courier {
 public:
  Courier(io::Runtime& runtime, const NodeName& self, SheetStore& sheets)
      : runtime_(runtime), author_(Checksum(self)), sheets_(sheets) {}

  Task<Result<>> Review(const archive::Vault& vault) {
    const catalog::Archive& settings = vault.settings();
    if (const std::pair archive(settings.id, settings.state.resumed); archive_ != archive) {
      archive_ = archive;
      seen_.clear();
    }
    if (settings.state.off_since) co_return {};
    const bool counts_are_due =
        !sent_ || runtime_.Now() - *sent_ >= Scale(settings.every, kShareOfEvery);
    const Day today = DayOf(runtime_.WallTime());
    NEAP_CO_LET(const auto held, co_await sheets_.List(SheetStore::Copies::kSound));
    const auto is_urgent = [&](SheetId id) {
      return id.day == kLineageDay || (id.author == author_ && id.day + 1 >= today);
    };
    std::erase_if(seen_, [&](const auto& entry) { return !is_urgent(entry.first); });
    for (const SheetId id : held) {
      if (is_urgent(id) && (counts_are_due || id.day == kLineageDay))
        NEAP_CO_TRY(co_await Send(vault, id));
    }
    co_return {};
  }

 private:
  struct Seen {
    std::optional<SheetId> read;
    std::optional<SheetId> stored;
    std::uint64_t activity = 0;  // Of the one that is stored.
  };

  Task<Result<>> Send(const archive::Vault& vault, SheetId id) {
    Seen& seen = seen_[id.Unversioned()];
    if (seen.read == id) co_return {};
    const Result<Sheet> sheet = co_await sheets_.Read(id);
    if (!sheet) co_return {};  // Other hosts have it too.
    const std::uint64_t activity = co_await ActivityIn(runtime_, *sheet);
    if (activity != seen.activity || id.day == kLineageDay) {
      if (id.day != kLineageDay) sent_ = runtime_.Now();
      NEAP_CO_TRY(co_await vault.CheckLabel());
      NEAP_CO_TRY(co_await vault.PutUsage(NameOf(sheet->id), Bytes(Encode(*sheet))));
      seen.activity = activity;
      // If this fails, the hourly round deletes it.
      if (const std::optional<SheetId> earlier = std::exchange(seen.stored, sheet->id))
        std::ignore = co_await vault.DeleteUsage(NameOf(*earlier));
    }
    seen.read = sheet->id;
    co_return {};
  }

  io::Runtime& runtime_;
  std::uint64_t author_;
  SheetStore& sheets_;
  std::pair<std::uint64_t, std::uint64_t> archive_;
  std::map<SheetId, Seen> seen_;  // By the id without its version.
  std::optional<Uptime> sent_;
};

}  // namespace

Task<> ArchiveUsageForEver(io::Runtime& runtime, NodeName self, SheetStore& sheets,
                           std::function<Result<archive::Vault>()> open) {
  Courier courier(runtime, self, sheets);
  Uptime next_round = runtime.Now() + kUsageArchivedEvery;
  for (Duration rest = kTick;;) {
    co_await io::Sleep(runtime, rest);
    const Result<archive::Vault> vault = open();
    if (!vault) continue;
    Result<> done = co_await courier.Review(*vault);
    if (runtime.Now() >= next_round) {
      done = co_await ArchiveUsage(*vault, sheets, runtime.WallTime());
      next_round = runtime.Now() + (done ? kUsageArchivedEvery : kLongestRest);
    }
    if (!done && rest == kTick)
      spdlog::warn("archiving usage failed and will be retried: {}", done.error().message);
    rest = done ? kTick : std::min({2 * rest, kTick + vault->settings().every, kLongestRest});
  }
}

Task<Result<std::vector<SheetId>>> ListArchivedSheets(const archive::Vault& vault) {
  co_return (co_await ListAll(vault)).map(WorthKeeping);
}

Task<Result<Sheet>> ReadArchivedSheet(const archive::Vault& vault, SheetId id) {
  for (int reads = 1;; ++reads) {
    const Result<Bytes> bytes = co_await vault.GetUsage(NameOf(id));
    if (bytes) co_return Decode<Sheet>(*bytes);
    if (bytes.error().kind != ErrorKind::kDamaged || reads == kReads)
      co_return Failure(bytes.error());
    // The other cluster may still be running, and have replaced it.
    NEAP_CO_LET(const std::vector<SheetId> listed, co_await ListArchivedSheets(vault));
    const auto later = std::ranges::upper_bound(listed, id);
    if (later == listed.end() || later->Unversioned() != id.Unversioned())
      co_return Failure(bytes.error());
    id = *later;
  }
}

}  // namespace neap::host
