#include "torture/markers.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/rare.h"
#include "files/common.h"
#include "purge/holders.h"
#include "redis/client.h"

namespace neap::torture {
namespace {

enum Way : std::uint8_t { kDel, kOverwrite, kExpiry, kDelRange, kFlush, kFieldExpiry };
constexpr std::array<std::string_view, 6> kWays = {"DEL",      "an overwrite", "expiry",
                                                   "DELRANGE", "FLUSHDB",      "a field's expiry"};
constexpr Duration kPatience = 5s;
constexpr Duration kTimeToLive = 700ms;
// How far a database's time may be ahead of the truth, with one wrong clock.
constexpr Duration kTimeError = 200ms;
// A run file leaves out the start that a key shares with the one before it.
constexpr std::size_t kSharedKeyBytes = 4;

constexpr std::string_view kFiles = "files/";

// A probe's file has none, and so no excuse for holding a marker.
std::optional<DbId> OwnerOf(const std::string& path) {
  if (!path.starts_with(kFiles)) return std::nullopt;
  const auto number = files::ParseName<1>(path.substr(kFiles.size(), 16));
  return number ? std::optional(DbId{number->front()}) : std::nullopt;
}

Task<Result<>> Expect(Task<Result<redis::Reply>> call) {
  NEAP_CO_LET(const redis::Reply reply, co_await call);
  if (reply.kind == redis::Reply::Kind::kError) {
    co_return Fail(ErrorKind::kUnavailable, "{}", reply.text);
  }
  co_return {};
}

// Scripts that put the marker ARGV[1] in a key, among enough else that it lies apart from the key.
constexpr std::array<std::string_view, 6> kCollectors = {
    "redis.call('HSET', KEYS[1], 'f', ARGV[1], 'more', ARGV[2])",
    "redis.call('SADD', KEYS[1], ARGV[2], '....' .. ARGV[1])",
    "redis.call('RPUSH', KEYS[1], ARGV[1], ARGV[2])",
    "redis.call('ZADD', KEYS[1], 1, ARGV[1], 2, ARGV[2])",
    "redis.call('XADD', KEYS[1], '*', ARGV[1], ARGV[2])",
    "redis.call('RPUSH', KEYS[1] .. '!', ARGV[1], ARGV[2]) redis.call('RENAME', KEYS[1] .. '!', "
    "KEYS[1])",
};
constexpr std::size_t kFillerBytes = 3200;

Task<Result<redis::Reply>> Delete(redis::Client& client, Way way, const std::string& key,
                                  const std::string& field, std::optional<Instant> expiry) {
  switch (way) {
    case kDel:
      return client.Call({"DEL", key}, kPatience);
    case kOverwrite:
      return client.Call({"SET", key, "new"}, kPatience);
    case kExpiry:
      if (!expiry)
        return client.Call({"PEXPIRE", key, std::to_string(kTimeToLive / 1ms)}, kPatience);
      return client.Call({"PEXPIREAT", key, std::to_string(expiry->time_since_epoch() / 1ms)},
                         kPatience);
    case kFieldExpiry: {
      const Duration time = expiry ? expiry->time_since_epoch() : kTimeToLive;
      return client.Call({expiry ? "HPEXPIREAT" : "HPEXPIRE", key, std::to_string(time / 1ms),
                          "FIELDS", "1", field},
                         kPatience);
    }
    case kDelRange:
      return client.Call({"DELRANGE", key, key + "~"}, kPatience);
    default:
      return client.Call({"FLUSHDB"}, kPatience);
  }
}

}  // namespace

// Too random for compression to hide.
std::string Markers::RandomWord() {
  std::string word(16, ' ');
  for (char& letter : word) letter = static_cast<char>('0' + runtime_.random().Below('z' - '0'));
  return word;
}

void Markers::NoteDeleted(DbId database, std::string value) {
  deleted_.push_back(
      {database, std::move(value), "a deleted value", cluster_.world().WallTime() + kTimeError});
}

Task<> Markers::Plant(Tenant tenant) {
  while (true) {
    if (!co_await PlantOne(tenant)) co_await io::Sleep(runtime_, 200ms);
  }
}

// A marker is given up if any step fails, since a write with an unknown outcome may land later.
Task<Result<>> Markers::PlantOne(const Tenant& tenant) {
  Random& random = runtime_.random();
  const auto way = static_cast<Way>(random.Below(kWays.size()));
  const std::string key = RandomWord();
  const std::string value = RandomWord();
  const std::uint64_t family = way == kFlush ? tenant.families : random.Below(tenant.families);

  const std::vector<Address> hosts = cluster_.ClientAddresses();
  redis::Client client(runtime_, cluster_.outside().network(), hosts[random.Below(hosts.size())]);
  NEAP_CO_TRY(co_await client.LogIn(tenant.name, tenant.password, kPatience));
  NEAP_CO_TRY(co_await Expect(client.Call({"SELECT", std::to_string(family)}, kPatience)));
  const bool key_stays = way == kOverwrite || (way == kFieldExpiry && random.Chance(0.5));
  if (way == kFieldExpiry) {
    const std::string other = key_stays ? "other" : value;
    NEAP_CO_TRY(co_await Expect(client.Call({"HSET", key, value, value, other, other}, kPatience)));
  } else if (random.Chance(0.4)) {
    const std::string_view script = kCollectors[random.Below(kCollectors.size())];
    const std::string filler(random.Chance(0.8) ? kFillerBytes : 1, '.');
    NEAP_CO_TRY(co_await Expect(client.Call({"EVAL", script, "1", key, value, filler}, kPatience)));
  } else {
    NEAP_CO_TRY(co_await Expect(client.Call({"SET", key, value}, kPatience)));
  }
  // Sometimes long enough for the value to reach a run file.
  const Duration interval = cluster_.setup().cluster.defaults.interval;
  co_await io::Sleep(runtime_, random.Between(0ms, random.Chance(0.3) ? interval / 2 : 300ms));
  const bool found = std::ranges::any_of(
      cluster_.hosts(), [&](const Node* host) { return !host->Search(value).empty(); });
  if (found) Rare<"torture: marker found before its deletion">();
  // A time to live may end late if it starts while clocks disagree. A stated time may not.
  const Duration lives = way == kExpiry || way == kFieldExpiry ? kTimeToLive : 0s;
  std::optional<Instant> expiry;
  if (cluster_.clock_has_stepped) expiry = cluster_.world().WallTime() + lives;
  NEAP_CO_TRY(co_await Expect(Delete(client, way, key, value, expiry)));
  if (lives > 0s && !expiry && cluster_.clock_has_stepped) co_return {};

  const Instant now = cluster_.world().WallTime();
  const Instant when = std::max(now, expiry.value_or(now + lives)) + kTimeError;
  deleted_.push_back({tenant.id, value, fmt::format("a value deleted by {}", kWays[way]), when});
  if (!key_stays) {
    deleted_.push_back({tenant.id, key.substr(kSharedKeyBytes),
                        fmt::format("a key deleted by {}", kWays[way]), when});
  }
  co_return {};
}

bool Markers::IsAnothersFile(const std::string& path, const Deleted& marker) const {
  const std::optional<DbId> owner = OwnerOf(path);
  return owner && WholeOf(*owner) != marker.database;
}

bool Markers::IsRestoredFile(const std::string& path) const {
  const std::optional<DbId> owner = OwnerOf(path);
  if (restored_.empty() || !owner) return false;
  const auto record = cluster_.Record(*owner);
  return record ? restored_.contains(record->name) : cluster_.catalog_losses > 0;
}

Result<> Markers::CheckAbsent(const Deleted& marker, const Node& host, bool from_copies_too,
                              std::string_view promise, const Disks& disks) const {
  std::vector<std::string> paths;
  for (const sim::Disk* disk : host.disks()) {
    if (disks && !disks(host, *disk)) continue;
    std::ranges::move(disk->Search(marker.bytes), std::back_inserter(paths));
  }
  if (!from_copies_too) {
    std::erase_if(paths, [&](const std::string& path) { return IsAnothersFile(path, marker); });
  }
  // While the catalog is lost, its own files have no record either.
  std::erase_if(paths, [&](const std::string& path) {
    return IsAnothersFile(path, marker) && IsRestoredFile(path);
  });
  if (paths.empty()) return {};
  return Fail(ErrorKind::kDamaged,
              "{}: {} is still on disk\n{}, deleted by {:.3f} s, is in {} on {}", promise,
              marker.what, marker.bytes, ToSeconds(marker.when - sim::kGenesis), paths[0],
              host.name());
}

Result<> Markers::CheckFormerFolder(const Deleted& marker, const Node& host,
                                    const catalog::Database& record, std::string_view claim) const {
  if (host.former_folders.empty() || record.version == 0 || cluster_.catalog_losses > 0) {
    return {};
  }
  // The command may have read the record before the host noted anything.
  const Result<catalog::Database> latest = cluster_.Record(record.id);
  if (purge::LeftBehindBy(record, host.name()) ||
      (latest && purge::LeftBehindBy(*latest, host.name())))
    return {};
  for (const auto& [path, bytes] :
       host.former_folders | std::views::transform(&sim::Disk::Image::files) | std::views::join) {
    if (IsAnothersFile(path, marker)) continue;
    if (bytes.find(marker.bytes) == std::string::npos) continue;
    return Fail(ErrorKind::kDamaged,
                "{}: a folder that nothing names has {}\n{} is in {}, once on {}", claim,
                marker.what, marker.bytes, path, host.name());
  }
  return {};
}

Result<> Markers::CheckClaim(const catalog::Database& record, Instant time, std::string_view claim,
                             Instant asked) const {
  const auto excused = [&](const Node& host) {
    return asked < host.excused_until ||
           std::ranges::count(record.removed, host.name(), &catalog::Holder::host) > 0;
  };
  for (const Deleted& marker : deleted_) {
    if (marker.database != record.id || marker.when >= time) continue;
    for (const Node* host : cluster_.hosts()) {
      if (excused(*host)) continue;
      NEAP_TRY(CheckAbsent(marker, *host, false, claim));
      NEAP_TRY(CheckFormerFolder(marker, *host, record, claim));
    }
  }
  return {};
}

Result<> Markers::CheckFigure(const catalog::Database& record, Instant time, Instant asked) const {
  constexpr std::string_view kClaim = "db show claims too much";
  NEAP_TRY(CheckClaim(record, time, kClaim, asked));
  for (const Deleted& marker : deleted_) {
    if (marker.database != record.id || marker.when >= time) continue;
    for (const Node* host : cluster_.hosts()) {
      if (host->went_back < asked) NEAP_TRY(CheckAbsent(marker, *host, false, kClaim));
    }
  }
  return {};
}

Result<> Markers::CheckEveryCopy(DbId database, const purge::Elsewhere& elsewhere,
                                 Instant asked) const {
  const auto went_back = [asked](const Node* host) { return host->went_back >= asked; };
  if (!elsewhere.unread.empty() || !elsewhere.former_folders.empty() ||
      !elsewhere.removed_hosts.empty() || !elsewhere.unknown.empty() ||
      std::ranges::any_of(cluster_.hosts(), went_back)) {
    return {};
  }
  for (const Deleted& marker : deleted_) {
    if (marker.database != database || marker.when >= asked) continue;
    for (const Node* host : cluster_.hosts()) {
      NEAP_TRY(CheckAbsent(marker, *host, false, "db purge --wait named no folder"));
    }
  }
  return {};
}

std::vector<std::string> Markers::DeletedBefore(DbId database, Instant time) const {
  std::vector<std::string> found;
  for (const auto* markers : {&gone_, &deleted_}) {
    for (const Deleted& marker : *markers) {
      if (marker.database == database && marker.when < time) found.push_back(marker.bytes);
    }
  }
  return found;
}

Result<> Markers::CheckHostsClaims() {
  for (Node* host : cluster_.hosts()) {
    if (host->host == nullptr || !host->listed()) continue;
    std::map<DbId, Instant> claims;
    for (const auto& [id, replica] : host->replicas()) {
      Instant& claim = claims.try_emplace(WholeOf(id), Instant::max()).first->second;
      claim = std::min(claim, replica->store().PurgedThrough().value_or(Instant::max()));
    }
    for (Deleted& marker : deleted_) {
      if (claims.contains(marker.database) && claims[marker.database] <= marker.when) continue;
      // It does not say that it lacks a database while it has a folder that it could not read.
      if (!claims.contains(marker.database) && !host->host->replicas().all_opened()) continue;
      if (!marker.vouched.insert(host).second) continue;
      NEAP_TRY(CheckAbsent(marker, *host, false, "a host's purged_through claims too much"));
    }
  }
  return {};
}

Result<> Markers::CheckGoneFrom(const Disks& disks, Instant from, Instant time,
                                std::optional<DbId> database) const {
  for (const Deleted& marker : deleted_) {
    if (marker.when < from || marker.when >= time) continue;
    if (database && marker.database != *database) continue;
    for (const Node* host : cluster_.hosts()) {
      NEAP_TRY(CheckAbsent(marker, *host, marker.when < first_copy_, "a purge deadline was missed",
                           disks));
    }
  }
  return {};
}

Result<> Markers::CheckGone(Instant time) {
  NEAP_TRY(CheckGoneFrom({}, {}, time));
  const auto due = [&](const Deleted& marker) { return marker.when < time; };
  std::ranges::copy_if(deleted_, std::back_inserter(gone_), due);
  purged_ += std::erase_if(deleted_, due);
  return {};
}

}  // namespace neap::torture
