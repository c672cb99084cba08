#include "replication/replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "engine/memtable.h"
#include "engine/sleepers.h"
#include "engine/writes.h"
#include "replication/parts.h"

namespace neap::replication {
namespace {

// Shares of a full memtable. A log of up to the first is not worth another thread: that is 16 KiB
// by default. One of over the second takes some milliseconds.
constexpr std::size_t kOnLoopShare = 4096;
constexpr std::size_t kLongShare = 64;

struct Replayed {
  std::shared_ptr<engine::Memtable> memtable;
  bool had_parts = false;
  std::vector<LogIndex> malformed;  // The last part of each transaction that was left out.
  std::vector<Bytes> unserved;      // Blocked clients may have yet to see these.
};

bool PutsCollection(std::string_view writes) {
  while (!writes.empty()) {
    if (engine::TakeWrite(writes).entry.typed) return true;
  }
  return false;
}

Replayed Fill(std::shared_ptr<engine::Memtable> memtable, const History& history,
              std::size_t families) {
  Replayed replayed{.memtable = std::move(memtable)};
  Joiner joiner;
  const LogIndex flushed = std::max(history.base(), history.manifest().flushed_index);
  const LogIndex last = history.last().index;
  for (LogIndex index = flushed + 1; index <= last; ++index) {
    const Entry& entry = history.at(index);
    replayed.had_parts |= entry.part != Part::kWhole;
    std::optional<Bytes> writes = joiner.Add(entry);
    if (!writes) continue;
    if (entry.part == Part::kWhole || engine::CheckWrites(writes->view(), families)) {
      if (history.time() - entry.time < engine::kPrecedence && PutsCollection(writes->view()))
        replayed.unserved.push_back(*writes);
      replayed.memtable->Add(index, entry.time, std::move(*writes));
    } else {
      replayed.malformed.push_back(index);
    }
  }
  return replayed;
}

}  // namespace

Task<bool> Replay(Context& context, const Store& store, engine::Engine& engine) {
  const std::size_t size_bytes = store.history().memory_bytes();
  const std::size_t full_bytes = context.engines.memory.limits().flush_bytes;
  Semaphore::Permit turn;
  if (size_bytes > full_bytes / kLongShare) turn = co_await context.commons.long_replays.Acquire();

  // It owns all that it touches, since the replica may be closed while it runs.
  auto fill = [memtable = engine.NewMemtable(), history = store.history(),
               families = store.record().settings.all_families()] {
    return Fill(memtable, history, families);
  };
  Replayed replayed;
  if (size_bytes <= full_bytes / kOnLoopShare) {
    replayed = fill();
  } else {
    Rare<"replication: a replay ran off the loop">();
    replayed = co_await io::Offload(context.runtime, std::move(fill));
  }
  for (const LogIndex index : replayed.malformed) {
    spdlog::error("{}: the parts up to entry {} make no writes that a primary could have logged",
                  store.record().name, index);
  }
  engine.Adopt(std::move(*replayed.memtable));
  if (!store.lines().complete()) {
    for (const Bytes& writes : replayed.unserved) engine.InheritTurns(writes.view());
  }
  co_return replayed.had_parts;
}

}  // namespace neap::replication
