#include "admin/settings.h"

#include "admin/office_hours.h"
#include "admin/waiting.h"
#include "base/units.h"
#include "catalog/password.h"

namespace neap::admin {
namespace {

constexpr Duration kShortestInterval = 1s;
constexpr Duration kLongestInterval = std::chrono::days(3650);
constexpr std::uint64_t kLargestSlice = 64 * kGiB;
constexpr std::size_t kLongestPassword = 512;

}  // namespace

Result<> Apply(const SettingsChange& change, engine::Settings& settings) {
  if (change.interval &&
      (*change.interval < kShortestInterval || *change.interval > kLongestInterval)) {
    return Fail(ErrorKind::kInvalid, "the interval must be from {} to {}, not {}",
                FormatDuration(kShortestInterval), FormatDuration(kLongestInterval),
                FormatDuration(*change.interval));
  }
  if (change.slice_bytes &&
      (*change.slice_bytes < kSmallestSlice || *change.slice_bytes > kLargestSlice)) {
    return Fail(ErrorKind::kInvalid, "the slice size must be from {} to {}, not {}",
                FormatSize(kSmallestSlice), FormatSize(kLargestSlice),
                FormatSize(*change.slice_bytes));
  }
  settings.interval = change.interval.value_or(settings.interval);
  settings.slice_bytes = change.slice_bytes.value_or(settings.slice_bytes);
  settings.compression = change.compression.value_or(settings.compression);
  settings.max_bytes = change.max_bytes.value_or(settings.max_bytes);
  settings.max_operations_per_s =
      change.max_operations_per_s.value_or(settings.max_operations_per_s);
  return {};
}

Result<Password> MakePassword(const std::optional<std::string>& chosen, Random& random) {
  if (!chosen) {
    std::string generated = catalog::GeneratePassword();
    catalog::PasswordHash hash =
        catalog::HashPassword(generated, catalog::kRoundsIfGenerated, random);
    return Password{std::move(generated), std::move(hash)};
  }
  if (chosen->empty() || chosen->size() > kLongestPassword) {
    return Fail(ErrorKind::kInvalid, "a password must have from 1 to {} bytes", kLongestPassword);
  }
  return Password{.hash = catalog::HashPassword(*chosen, catalog::kRoundsIfChosen, random)};
}

Task<Result<catalog::Database>> ChangeDatabase(Cluster& cluster, std::string name,
                                               DatabaseChange change) {
  NEAP_CO_LET(const catalog::Database found, co_await cluster.Find(std::move(name)));
  if (const std::optional<Duration> interval = change.settings.interval; interval > 0s) {
    NEAP_CO_TRY(CheckInterval(cluster.directory().settings().office_hours, *interval,
                              fmt::format("'{}'", found.name)));
  }
  const Instant now = cluster.runtime().WallTime();
  NEAP_CO_LET(catalog::Database changed,
              co_await cluster.Update(found.id, [&](catalog::Database& record) -> Result<> {
                NEAP_TRY(StillThere(record));
                if (change.password) {
                  catalog::ChangePassword(record.passwords, *change.password, now, change.overlap);
                }
                if (change.unpin) record.pinned = false;
                return Apply(change.settings, record.settings);
              }));
  co_await AwaitHeard(cluster, changed);
  co_return changed;
}

}  // namespace neap::admin
