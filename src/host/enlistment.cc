#include "host/enlistment.h"

#include "base/rare.h"
#include "catalog/whereabouts.h"
#include "host/api.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 2s;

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

Task<Result<>> Enlistment::Begin() {
  for (io::Patience patience(runtime_, kFirstPause, kLongestPause);; co_await patience.Pause()) {
    const Result<std::optional<catalog::Start>> last = co_await catalog_.LatestStart(self_.name);
    if (!last) continue;
    const Address before = last->has_value() ? (*last)->peer : self_.peer;
    // Without this, two that are both restarted would take turns.
    if (!before.empty() && before != self_.peer && co_await ServesAt(before)) {
      Rare<"host: it was already running elsewhere">();
      co_return Fail(ErrorKind::kInvalid, "{} is already running, at {}. Stop that one first",
                     self_.name, before);
    }
    if (co_await incarnation_.Begin(*last, self_.peer)) co_return {};
  }
}

// The address may be another spelling of this process's own, which has yet to list the catalog.
Task<bool> Enlistment::ServesAt(Address address) {
  const Result<HostReport> report =
      co_await dialer_.Call(address, DescribeHost{}, replication::kSilence);
  co_return report && report->name == self_.name && report->listed;
}

Task<> Enlistment::Register(std::optional<catalog::Node> recalled) {
  io::Patience patience(runtime_, kFirstPause, kLongestPause);
  catalog::Node node = self_;
  if (recalled) {
    node.draining = recalled->draining && !recalled->removed;
    node.version = recalled->version + (recalled->removed ? 1 : 0);
  }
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
    // At the first listing it has only just registered.
    while (seen > 1 && !co_await catalog::NoteWhereabouts(catalog_.consensus(), self_)) {
      co_await patience.Pause();
    }
    while (!co_await catalog_.NoteId(cluster_) || !co_await incarnation_.PutBack()) {
      co_await patience.Pause();
    }
  }
}

}  // namespace neap::host
