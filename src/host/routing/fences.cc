#include "host/routing/fences.h"

#include "base/rare.h"

namespace neap::host {
namespace {

// A full disk takes pops only since they are small. And flushes and the throttle go by the writes
// alone, so results must not come to much more than those.
bool HasRoomForResult(replication::Primary& primary, const replication::Store& store) {
  constexpr std::size_t kSpareBytes = kMiB;
  const engine::Engine* const engine = primary.engine();
  return engine != nullptr && !primary.ShortOfSpace() &&
         store.history().memory_bytes() <= (3 * engine->memory_bytes()) + kSpareBytes;
}

}  // namespace

Task<Result<>> KeepingFence::Watch(Task<Result<>> run, const engine::Transaction& transaction) {
  Result<> ran = co_await std::move(run);
  if (transaction.written_bytes() == 0) place_.OnEmptyRun();
  co_return ran;
}

void KeepingFence::OnLogging() {
  const bool precious =
      from_worker() || (work_ != nullptr && (work_->needs_client || work_->may_hold_job()));
  if (tag_.request == 0 && precious) {
    tag_.request = NumberRequest(replicas_.context().runtime);
  }
  if (tag_.request == 0) return;
  replication::Store& store = replicas_.Find(place_.db())->store();
  tag_.after = store.history().committed();
  replication::WriteResult result{tag_.request};
  if (result_.size() - start_ <= replication::KeptResults::kMostReplyBytes) {
    result.reply = Bytes(result_.substr(start_));
  }
  replication::Primary* const primary = replicas_.PrimaryOf(place_.db());
  const bool has_room = primary != nullptr && HasRoomForResult(*primary, store);
  // A purge may count on the log to gain nothing that has expired.
  const bool lasting = precious && has_room && !result.reply.empty() && !place_.used().expired &&
                       replicas_.context().runtime.format() >= Format::kV7;
  store.results().Expect(std::move(result), lasting);
}

// Most writes are young, and have not been passed. For them it asks nothing, not even of a socket.
KeepingFence::Verdict KeepingFence::Judge() {
  using enum Verdict;
  const bool had_ended = place_.look().ended;
  if (stayed_) return had_ended || ended() ? kDrop : kLog;
  const bool takes = work_->needs_client || (place_.used().removes && place_.used().tells_data);
  if (!had_ended && !takes && !place_.may_be_passed()) return kLog;
  const bool is_late = late() || arrival_.StoodStillSince();
  if (had_ended) {
    const replication::Primary* const primary = replicas_.PrimaryOf(place_.db());
    if (is_late && (takes || primary == nullptr || place_.Raced(primary->began()))) return kDrop;
    if (is_late) Rare<"host: a late write of a client that has ended races nobody">();
    return kLog;
  }
  if (is_late && takes && ended()) return kDrop;
  // A clock may have stood still, and that be unknown as yet. A new look would find it out.
  return place_.may_be_passed() && (is_late || ended()) && place_.Passed() ? kLookAgain : kLog;
}

Result<> LocalFence::Pass() {
  if (caller_ == nullptr) return {};
  const Verdict verdict = Judge();
  if (verdict == Verdict::kLog) return {};
  if (verdict == Verdict::kDrop) return caller_->Dismiss();
  const bool present = !caller_->ended();
  // An end that is behind unread input would not show.
  if (present && caller_->backlogged()) return Fail(ErrorKind::kUnavailable, "{}", kPassed);
  if (present && !arrival().StoodStillSince()) return {};
  Rare<"host: a write that was passed starts again">();
  lapsed_ = true;
  return Fail(ErrorKind::kUnavailable, "{}", kPassed);
}

}  // namespace neap::host
