#include "replication/catalog_confirmer.h"

#include "base/rare.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// A host's reads are this far apart for each node, so that a fleet makes 10,000 a second at most.
constexpr Duration kGapPerNode = 100us;

}  // namespace

void CatalogConfirmer::Renew(Uptime now) {
  if (now - asked_ >= kLease / 4) Want(next_beat());
}

void CatalogConfirmer::OnBeatWanted() {
  if (scope_.empty()) scope_.Spawn(Read());
}

Task<> CatalogConfirmer::Read() {
  io::Patience patience(runtime_, kTick / 4, kCatalogPause);
  while (beat_wanted() || failing_) {
    const Uptime due = asked_ + (kGapPerNode * std::ssize(directory_.nodes()));
    co_await io::Sleep(runtime_, std::max(due - runtime_.Now(), Duration::zero()));
    asked_ = runtime_.Now();
    const Beat beat = NumberBeat();
    failing_ = !co_await incarnation_.Confirm() || incarnation_.over();
    if (failing_) {
      Rare<"replication: an only replica waited for the catalog">();
      co_await patience.Pause();
    } else {
      lease_until_ = asked_ + kLease;
      OnBeatAnswered(beat);
    }
  }
}

}  // namespace neap::replication
