#include "host/enlistment.h"

#include <spdlog/spdlog.h>

#include "base/rare.h"
#include "host/api.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 2s;
constexpr Duration kWarningGap = 10s;

class Doorbell final : public io::Stream::Receiver {
 public:
  void OnData(std::string_view /*bytes*/) override { heard.NotifyAll(); }
  void OnClosed(const Error& /*why*/) override { heard.NotifyAll(); }

  Signal heard;
};

}  // namespace

Enlistment::Enlistment(io::Runtime& runtime, io::Network& network, catalog::Catalog& catalog,
                       catalog::Directory& directory, catalog::Node self,
                       catalog::ClusterId cluster)
    : runtime_(runtime),
      network_(network),
      catalog_(catalog),
      directory_(directory),
      self_(std::move(self)),
      cluster_(cluster),
      incarnation_(runtime, catalog, self_.name),
      dialer_(runtime, network) {}

Task<Result<>> Enlistment::Begin(CouldLead could_lead, Address stopped_at) {
  Uptime warn_at{};
  for (io::Patience patience(runtime_, kFirstPause, kLongestPause);; co_await patience.Pause()) {
    const Result<std::optional<catalog::Start>> last = co_await catalog_.LatestStart(self_.name);
    if (!last) continue;
    const Address before = last->has_value() ? (*last)->peer : self_.peer;
    const Sign sign =
        before.empty() || before == self_.peer ? Sign::kGone : co_await LookFor(before);
    // Without this, two that are both restarted would take turns.
    if (sign == Sign::kServing) {
      Rare<"host: it was already running elsewhere">();
      co_return Fail(ErrorKind::kInvalid, "{} is already running, at {}. Stop that one first",
                     self_.name, before);
    }
    if (sign == Sign::kNone && before != stopped_at) {
      const Result<> safe = co_await CheckHasNoOnlyCopy(could_lead);
      if (!safe && !co_await Refuses(before)) {
        if (runtime_.Now() < warn_at) continue;
        warn_at = runtime_.Now() + kWarningGap;
        spdlog::warn(
            "{0} last ran at {1}, which does not answer, and {2}. Waiting, lest both take writes. "
            "If that process has stopped for good, start this one with --stopped-at {1}",
            self_.name, before, safe.error().message);
        continue;
      }
    }
    if (co_await incarnation_.Begin(*last, self_.peer)) co_return {};
  }
}

// The address may be another spelling of this process's own, which has yet to list the catalog.
Task<Enlistment::Sign> Enlistment::LookFor(Address address) {
  const Result<HostReport> report =
      co_await dialer_.Call(address, DescribeHost{}, replication::kSilence);
  if (report) co_return report->name == self_.name && report->listed ? Sign::kServing : Sign::kGone;
  co_return report.error().kind == ErrorKind::kInvalid ? Sign::kGone : Sign::kNone;  // A worker.
}

Task<bool> Enlistment::Refuses(Address address) {
  Doorbell bell;
  const std::unique_ptr<io::Stream> stream = network_.Dial(address, io::Audience::kMembers);
  stream->Start(bell);
  co_await io::WaitAtMost(runtime_, replication::kSilence, bell.heard);
  co_return stream->refused();
}

// Other replicas stop an earlier start from serving, by granting it no lease. An only replica needs
// none, and serves on while the catalog is out of reach, so nothing can stop it from here.
Task<Result<>> Enlistment::CheckHasNoOnlyCopy(const CouldLead& could_lead) {
  NEAP_CO_LET(const auto held, co_await catalog_.ListHeldBy(self_.name));
  for (const catalog::Database& record : held) {
    const bool alone = record.wanted.size() == 1 && record.config.primary == self_.name &&
                       record.config.in_sync.size() == 1 && !record.dropped;
    if (!alone || !co_await could_lead(record.id)) continue;
    Rare<"host: a copy of an only replica waited for the original">();
    co_return Fail(ErrorKind::kUnavailable, "it has the only replica of '{}'", record.name);
  }
  co_return {};
}

Task<> Enlistment::Register() {
  io::Patience patience(runtime_, kFirstPause, kLongestPause);
  // A catalog that was lost takes its word for this. Any other goes by its own.
  co_await directory_.WaitReady();
  catalog::Node node = self_;
  if (const catalog::Node* const known = directory_.Find(node.name))
    node.draining = known->draining;
  while (!co_await catalog_.Register(node)) co_await patience.Pause();
}

Task<Error> Enlistment::Keep() {
  Scope chores;
  chores.Spawn(GuardAddress());
  chores.Spawn(OutlastCatalog());
  co_return co_await incarnation_.Superseded();
}

// Another address under this name is a later start's, or was written late by an earlier one.
Task<> Enlistment::GuardAddress() {
  while (true) {
    const catalog::Node* const listed = directory_.Find(self_.name);
    if (listed == nullptr || listed->peer == self_.peer) {
      co_await directory_.changed().Wait();
      continue;
    }
    if (co_await incarnation_.Confirm()) (void)co_await catalog_.Register(self_);
    co_await io::Sleep(runtime_, kLongestPause);
  }
}

// A catalog that was lost is listed again, and takes changes once it has been rebuilt.
Task<> Enlistment::OutlastCatalog() {
  for (std::uint64_t seen = 0;;) {
    while (directory_.listings() == seen) co_await directory_.changed().Wait();
    seen = directory_.listings();
    io::Patience patience(runtime_, kFirstPause, kLongestPause);
    while (!co_await catalog_.NoteId(cluster_) || !co_await incarnation_.PutBack()) {
      co_await patience.Pause();
    }
  }
}

}  // namespace neap::host
