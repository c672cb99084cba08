#include "torture/siege.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::torture {
namespace {

// A copy whose disk fails now and then may be evicted and admitted again and again.
constexpr Duration kWholeWithin = 35s;
// A host that was away purges when it returns.
constexpr Duration kPurgeOnReturn = 2s;

}  // namespace

Siege::Siege(Cluster& cluster, Markers& markers, Plight plight, std::optional<Probes::Kind> load)
    : cluster_(cluster), markers_(markers), plight_(plight) {
  if (load) reads_.emplace(cluster, Probes::Kind::kRead);
  if (load == Probes::Kind::kWrite) writes_.emplace(cluster, Probes::Kind::kWrite);
}

// A cut that goes one way has two ends, and neither is more at fault.
bool Siege::CutOff(const Node& host) const {
  if (host.destroyed) return true;
  if (plight_.harm != Plight::kAway) return false;
  const sim::Network& own = host.machine.network();
  const sim::Network& struck = plight_.host->machine.network();
  return &host == plight_.host || &host == plight_.barred ||
         own.cut_from(struck) != struck.cut_from(own);
}

bool Siege::Sound(const Node& host, const sim::Disk& disk) const {
  return !CutOff(host) && &disk != plight_.disk;
}

bool Siege::HasSpareHost() const {
  const auto sound = [this](const Node* host) { return host != plight_.host && !CutOff(*host); };
  return std::ranges::count_if(cluster_.hosts(), sound) >= cluster_.setup().cluster.replicas;
}

// A host that says that its disk has failed is not waited for, but one that exits for it is.
bool Siege::OwesCopies() const {
  if (plight_.harm == Plight::kNone) return true;
  const bool waited_for = plight_.harm == Plight::kAway || plight_.harm == Plight::kSlow ||
                          plight_.host->exits > exits_;
  return HasSpareHost() && (!waited_for || cluster_.setup().cluster.replace_after < kLength / 2);
}

Result<> Siege::CheckCopies(const catalog::Database& record) const {
  const auto works = [&](const NodeName& name) {
    const Node& host = cluster_.Host(name);
    const replication::Replica* const replica = host.Find(record.id);
    // A slow processor is paused most of the time, and may be whenever this looks.
    const bool frozen = host.machine.runtime().paused() && plight_.harm != Plight::kSlow;
    return replica != nullptr && !frozen &&
           !host.machine.disk(replica->context().folder).stalled() && replica->Obstacle().empty() &&
           replica->store().sound() && replica->store().holdings().missing_files() == 0;
  };
  if (std::ranges::count_if(record.config.in_sync, works) >= cluster_.setup().cluster.replicas) {
    return {};
  }
  return Fail(ErrorKind::kUnavailable, "a lasting fault left a database short of a copy\n{}",
              record.name);
}

Result<> Siege::CheckServed(const Probes& probes, std::string_view what, Uptime since) const {
  for (const Tenant& tenant : cluster_.tenants()) {
    for (const Node* host : cluster_.hosts()) {
      const auto sound = [&](const sim::Disk* disk) { return Sound(*host, *disk); };
      if (probes.Last(tenant, *host) > since || std::ranges::none_of(host->disks(), sound))
        continue;
      return Fail(ErrorKind::kUnavailable, "a lasting fault stopped {}\nto {} through {}", what,
                  tenant.name, host->name());
    }
  }
  return {};
}

Result<> Siege::Check() {
  const Uptime now = runtime_.Now();
  if (reads_) NEAP_TRY(CheckServed(*reads_, "reads", now - kLongestOutage));
  if (writes_ && plight_.harm != Plight::kFull) {
    NEAP_TRY(CheckServed(*writes_, "writes", now - kLongestOutage));
  }
  NEAP_TRY(CheckStaysUp());
  const bool early = now - began_ <= kLongestOutage;
  for (const catalog::Database& record : cluster_.Records()) {
    if (CheckCopies(record)) last_whole_[record.id] = now;
    const std::uint64_t epoch = record.config.epoch;
    Purges& purges = purges_.try_emplace(record.id, Purges{epoch}).first->second;
    // A lateness may yet prove to lie in an outage. Its markers are then looked for again.
    if (early && purges.epoch != epoch) purges = {epoch, now - began_};
  }
  for (auto& [database, purges] : purges_) {
    if (purges.verdict) purges.verdict = CheckPurges(database, purges);
    if (!early) NEAP_TRY(purges.verdict);
  }
  return {};
}

// The fault of a disk may bring a restart with it, but a host that has another folder must not
// exit.
Result<> Siege::CheckStaysUp() {
  if (plight_.disk == nullptr) return {};
  const Node& host = *plight_.host;
  const bool serves = host.host != nullptr && host.listed();
  if (!serves && runtime_.Now() - began_ <= kLongestOutage) restarting_last_ = runtime_.Now();
  if (host.exits == exits_ || host.folders == 1) return {};
  return Fail(ErrorKind::kUnavailable, "a host exited for one of its two folders\n{}", host.name());
}

// The time until a database's last failover is an outage, after which docs/promises.md allows for a
// catch-up.
Result<> Siege::CheckPurges(DbId database, Purges& purges) const {
  const Duration interval = cluster_.setup().cluster.defaults.interval;
  const Duration since_return = runtime_.Now() - began_ - purges.outage;
  Duration lateness = schedule::Allowance(interval);
  if (const Duration longer = lateness + std::min(Scale(purges.outage, 1.5), Scale(interval, 0.55));
      purges.outage > 0s && since_return < interval + longer) {
    if (since_return < longer) return {};
    lateness = longer;
  }
  const auto check = [&](bool struck, Instant& through) {
    const auto disks = [&](const Node& host, const sim::Disk& disk) {
      return (&host == plight_.host) == struck && Sound(host, disk);
    };
    const Instant due = std::max(through, cluster_.world().WallTime() - interval - lateness);
    return markers_.CheckGoneFrom(disks, std::exchange(through, due), due, database);
  };
  NEAP_TRY(check(false, purges.through));
  if (restarting_last_ && runtime_.Now() - *restarting_last_ < kPurgeOnReturn) return {};
  return check(true, purges.struck_through);
}

Result<> Siege::Close() {
  for (const catalog::Database& record : cluster_.Records()) {
    if (record.dropped || !OwesCopies()) continue;
    if (last_whole_[record.id] < runtime_.Now() - kWholeWithin) NEAP_TRY(CheckCopies(record));
  }
  Rare<"torture: a lasting fault was weathered">();
  writes_.emplace(cluster_, Probes::Kind::kWrite);
  return {};
}

// A database refuses to grow while a copy of it lies on a full disk.
Result<> Siege::CheckWrites() const {
  if (plight_.harm == Plight::kFull && !HasSpareHost()) return {};
  return CheckServed(*writes_, "writes", writes_->began());
}

}  // namespace neap::torture
