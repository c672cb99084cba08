#include "host/copies/barrier.h"

namespace neap::host {
namespace {

constexpr Duration kOthersFlushLimit = 1min;

}  // namespace

Task<Result<engine::Snapshot>> SnapshotAtBarrier(io::Runtime& runtime, rpc::Channel& caller,
                                                 engine::Engine& engine,
                                                 std::function<LogIndex()> last_index) {
  // This leaves little to flush while writers wait.
  NEAP_CO_TRY(co_await engine.Flush());
  NEAP_CO_TRY(co_await caller.Call(Arrive{.holding = false}, kOthersFlushLimit));

  Semaphore::Permit hold = co_await engine.HoldWrites();
  std::optional<LogIndex> lapsed_at;
  io::Timer lapse(runtime);
  lapse.Set(kLongestHold, [&] {
    lapsed_at = last_index();
    hold.reset();
  });
  NEAP_CO_TRY(co_await caller.Call(Arrive{.holding = true}, kLongestHold));
  NEAP_CO_LET(engine::Snapshot snapshot, co_await engine.TakeSnapshot());
  // A flush that began under the hold may outlast it.
  if (lapsed_at && snapshot.manifest.flushed_index > *lapsed_at) {
    co_return Fail(ErrorKind::kUnavailable,
                   "a partition could not hold its writes for long enough");
  }
  co_return snapshot;
}

}  // namespace neap::host
