#include "engine/cessions.h"

#include "base/rare.h"

namespace neap::engine {
namespace {

// The departing slots wait for the last flush. Each earlier one leaves it less to do.
constexpr Duration kQuickFlush = 30ms;
constexpr std::size_t kSmallFlushBytes = 256 * kKiB;
constexpr int kMostEarlyFlushes = 6;
constexpr Duration kHurryEvery = 2ms;
constexpr Duration kWritersPause = 50ms;
constexpr Duration kRetry = 100ms;

}  // namespace

bool Satisfies(const std::optional<Cession>& made, const Cession& wanted) {
  return made && made->child == wanted.child && wanted.slots.Sound() &&
         made->slots.Includes(wanted.slots);
}

Task<Result<Snapshot>> Cessions::Cede(Cession cession) {
  const Semaphore::Permit turn = co_await ceding_.Acquire();
  NEAP_CO_TRY(Check(cession));
  const io::Runtime& runtime = context_.shared.runtime;
  Scope hurrying;
  Scope slowing;
  hurrying.Spawn(KeepFlushesHurried());
  for (int flushes = 0; flushes < kMostEarlyFlushes && !context_.manifest.cession; ++flushes) {
    const Uptime began = runtime.Now();
    const std::size_t flushed_bytes = flusher_.account().bytes();
    NEAP_CO_TRY(co_await flusher_.Flush());
    const std::size_t new_bytes = flusher_.account().bytes();
    if (runtime.Now() - began < kQuickFlush || new_bytes < kSmallFlushBytes) break;
    if (new_bytes > flushed_bytes / 2 && slowing.empty()) slowing.Spawn(SlowWriters());
  }
  if (slowing.empty()) slowing.Spawn(SlowWriters());  // The editor may be busy for a while.
  Editor::Step commit = [this, cession] { return Commit(cession); };
  co_return co_await flusher_.TakeSnapshotAfter(std::move(commit));
}

// At their usual pace they take seconds.
Task<> Cessions::KeepFlushesHurried() {
  for (; !context_.manifest.cession; co_await io::Sleep(context_.shared.runtime, kHurryEvery))
    context_.shared.store.errands().Hurry(context_.db, files::Purpose::kFlush);
}

// Between two pauses, each that is waiting has one turn.
Task<> Cessions::SlowWriters() {
  Rare<"engine: writers were slowed for a split">();
  while (!context_.manifest.cession) {
    const Semaphore::Permit hold = co_await writers_.Acquire();
    co_await io::WaitAtMost(context_.shared.runtime, kWritersPause, tree_.edited());
  }
}

Result<> Cessions::Check(const Cession& cession) const {
  if (Satisfies(context_.manifest.cession, cession)) return {};
  if (context_.Ceding()) {
    return Fail(ErrorKind::kUnavailable, "its parent has yet to finish an earlier split");
  }
  const std::optional<SlotSet>& recorded = context_.settings.first_slots;
  if (!cession.slots.Sound() || !recorded || !recorded->Includes(cession.slots) ||
      !context_.slots()->Includes(cession.slots) || cession.slots.Includes(*context_.slots())) {
    return Fail(ErrorKind::kUnavailable, "its parent does not have those slots to give");
  }
  return {};
}

Task<Result<>> Cessions::Commit(Cession cession) {
  NEAP_CO_TRY(Check(cession));
  if (context_.manifest.cession) {
    Rare<"engine: a child asked again for slots that had been ceded">();
    co_return {};
  }
  co_return co_await tree_.Commit({.cession = std::move(cession)});
}

bool Cessions::ChildIsSafe() const {
  const std::optional<Cession>& cession = context_.manifest.cession;
  const std::optional<SlotSet>& recorded = context_.settings.first_slots;
  if (!cession) return context_.MissedSplit();
  return recorded && cession->slots.Without(*recorded) == cession->slots;
}

void Cessions::OnSettings() {
  if (ChildIsSafe() && ending_.empty()) ending_.Spawn(End());
}

Task<> Cessions::End() {
  std::size_t slot_count = 0;
  const auto commit = [this, &slot_count]() -> Task<Result<>> {
    if (!ChildIsSafe() || context_.SlotCount() != slot_count) co_return {};
    co_return co_await tree_.Commit({.shared_through = context_.journal.Now()});
  };
  while (ChildIsSafe()) {
    // None of those keys may be left in a memtable, or a flush would put it in a purged slice.
    slot_count = context_.SlotCount();
    const bool flushed = !context_.MissedSplit() || co_await flusher_.Flush();
    if (!flushed || !co_await editor_.Run(commit))
      co_await io::Sleep(context_.shared.runtime, kRetry);
  }
}

}  // namespace neap::engine
