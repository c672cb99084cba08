#include "replication/replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "engine/memtable.h"
#include "engine/writes.h"
#include "replication/parts.h"

namespace neap::replication {
namespace {

// The loop takes this much in one turn. A replay of no more is not worth another thread.
constexpr std::size_t kBytesAtOnce = 64 * kKiB;
constexpr std::size_t kJoinedBytesAtOnce = 256 * kKiB;
constexpr std::size_t kEntriesAtOnce = 4096;
constexpr Duration kDemandPause = 10ms;

struct Logged {
  LogIndex index = 0;
  Instant time{};
  Bytes writes;
};

struct Unflushed {
  std::vector<Logged> transactions;
  std::size_t size_bytes = 0;
  bool had_parts = false;
};

// It shares the log's bytes, and copies only those of transactions that were cut into parts.
Task<Unflushed> Gather(io::Runtime& runtime, const Store& store) {
  const History& history = store.history();
  Unflushed unflushed;
  bool whole = true;
  std::size_t joined_bytes = 0;
  const auto breathe = [&](std::size_t bytes) -> Task<> {
    if (!whole) joined_bytes += bytes;
    if (joined_bytes < kJoinedBytesAtOnce) co_return;
    joined_bytes = 0;
    co_await io::Yield(runtime);
  };
  Joiner joiner(breathe);
  const LogIndex flushed = std::max(history.base(), history.manifest().flushed_index);
  for (LogIndex index = flushed + 1; index <= history.last().index; ++index) {
    if ((index - flushed) % kEntriesAtOnce == 0) co_await io::Yield(runtime);
    const Entry& entry = history.at(index);
    whole = entry.part == Part::kWhole;
    unflushed.had_parts |= !whole;
    std::optional<Bytes> writes = co_await joiner.Add(entry);
    if (!writes) continue;
    if (whole || engine::CheckWrites(writes->view(), store.record().settings.all_families())) {
      unflushed.size_bytes += writes->size();
      unflushed.transactions.push_back({index, entry.time, std::move(*writes)});
    } else {
      spdlog::error("{}: the parts up to entry {} make no writes that a primary could have logged",
                    store.record().name, index);
    }
  }
  co_return unflushed;
}

Task<Semaphore::Permit> OnceAwaited(io::Runtime& runtime, const std::function<bool()>& awaited) {
  while (!awaited()) co_await io::Sleep(runtime, kDemandPause);
  co_return nullptr;
}

Task<Semaphore::Permit> Acquire(Semaphore& semaphore) { co_return co_await semaphore.Acquire(); }

}  // namespace

Task<bool> Replay(Context& context, const Store& store, engine::Engine& engine,
                  std::function<bool()> awaited) {
  Unflushed unflushed = co_await Gather(context.runtime, store);
  if (unflushed.size_bytes <= kBytesAtOnce) {
    for (Logged& each : unflushed.transactions) {
      engine.Replay(each.index, each.time, std::move(each.writes));
    }
    co_return unflushed.had_parts;
  }

  Rare<"replication: a replay ran off the loop">();
  Semaphore::Permit idle_turn;
  if (!awaited()) {
    idle_turn = co_await WhenEither(Acquire(context.commons.idle_replays),
                                    OnceAwaited(context.runtime, awaited));
  }
  const Semaphore::Permit turn = co_await context.commons.replays.Acquire();
  auto build = [memtable = engine.NewMemtable(),
                all = std::move(unflushed.transactions)]() mutable {
    for (Logged& each : all) memtable->Add(each.index, each.time, std::move(each.writes));
    return memtable;
  };
  const std::shared_ptr<engine::Memtable> built =
      co_await io::Offload(context.runtime, std::move(build));
  engine.Adopt(std::move(*built));
  co_return unflushed.had_parts;
}

}  // namespace neap::replication
