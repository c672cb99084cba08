#include "host/turns.h"

#include <algorithm>

namespace neap::host {
namespace {

// About 100 us of work.
constexpr std::size_t kSliceOperations = 64;
constexpr std::size_t kBytesPerOperation = kKiB;

// A write that arrived during a slice is run, then logged, then sent to the backups.
constexpr int kTurnsBetweenSlices = 3;

// So however many neighbours write, a tenant with a line has a quarter of the time.
constexpr int kRestPerWork = 3;
// The process may have been held up by something else.
constexpr Duration kLongestRest = 5ms;

// A tenant counts as active for this long after a request.
constexpr Duration kActive = 1s;

std::size_t Cost(const Turns::Work& work) {
  return work.operations + (work.size_bytes / kBytesPerOperation);
}

}  // namespace

Turns::RightOfWay::RightOfWay(Turns& turns, DbId db) : turns_(turns), db_(db) {
  ++turns_.rights_of_way_[db_];
}

Turns::RightOfWay::~RightOfWay() {
  if (--turns_.rights_of_way_.at(db_) > 0) return;
  turns_.rights_of_way_.erase(db_);
  turns_.way_cleared_.NotifyAll();
}

bool Turns::Admit(const Work& work) {
  const Uptime now = runtime_.Now();
  if (std::exchange(last_, work.db).value_or(work.db) != work.db) shared_until_ = now + kActive;
  if (now >= shared_until_ && slices_.empty()) return true;

  const auto [entry, first] = slices_.try_emplace(work.db);
  if (first) scope_.Spawn(Oversee(work.db));
  Slice& slice = entry->second;
  if (slice.spent >= kSliceOperations || !slice.line.idle()) return false;
  slice.spent += Cost(work);
  return true;
}

Task<> Turns::Wait(Work work) {
  Slice& slice = slices_.at(work.db);
  const Semaphore::Permit first = co_await slice.line.Acquire();
  while (slice.spent >= kSliceOperations && runtime_.Now() < shared_until_) {
    co_await slice.next.Wait();
  }
  slice.spent += Cost(work);
}

bool Turns::Light(const Work& work) const {
  return !slices_.empty() && Cost(work) < kSliceOperations;
}

Task<> Turns::Oversee(DbId db) {
  Slice& slice = slices_.at(db);
  for (;;) {
    const Uptime began = runtime_.Now();
    co_await io::Yield(runtime_);
    if (slice.spent >= kSliceOperations) {
      const Duration took = runtime_.Now() - began;
      for (int turn = 1; turn < kTurnsBetweenSlices; ++turn) co_await io::Yield(runtime_);
      co_await GiveWay(db, std::min(kRestPerWork * took, kLongestRest));
    }
    if (slice.line.idle()) break;
    slice.spent = 0;
    slice.next.NotifyAll();
  }
  slices_.erase(db);
}

Task<> Turns::GiveWay(DbId db, Duration limit) {
  const Uptime deadline = runtime_.Now() + limit;
  while (rights_of_way_.size() > rights_of_way_.count(db) && runtime_.Now() < deadline) {
    co_await io::WaitAtMost(runtime_, deadline - runtime_.Now(), way_cleared_);
  }
}

}  // namespace neap::host
