// The part of Replicas that keeps their unflushed entries within the host's memory. It first asks
// for flushes, and then has the writers slowed: see pushback.h.
#include "replication/replicas.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/rare.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

constexpr std::size_t kStepsInLimit = 16;

std::size_t Scaled(std::size_t bytes, double share) {
  return share < 1 ? static_cast<std::size_t>(static_cast<double>(bytes) * share) : bytes;
}

std::size_t StepsPast(std::size_t bytes, std::size_t limit_bytes) {
  if (bytes <= limit_bytes) return 0;
  return 1 + ((bytes - limit_bytes) / std::max<std::size_t>(limit_bytes / kStepsInLimit, 1));
}

std::size_t EntryBytes(const Replica* replica) { return replica->store().history().memory_bytes(); }

void AskForFlushes(std::vector<Replica*> followers, std::size_t bytes, std::size_t limit_bytes) {
  if (bytes <= limit_bytes) return;
  std::ranges::sort(followers, std::greater(), EntryBytes);
  for (Replica* replica : followers) {
    if (bytes <= limit_bytes / 4 * 3) break;
    bytes -= EntryBytes(replica);
    replica->FlushSoon();
  }
}

}  // namespace

// A tick is too long to wait with the word: many primaries together can send 100 MB in one.
void Replicas::WatchMemory() {
  const std::size_t bytes = MemoryBytes() + beside_entries_bytes_;
  const std::size_t steps = StepsPast(bytes, Scaled(limits_.pressing_bytes, memory_share_));
  if (steps > told_steps_ || (steps == 0 && told_steps_ > 0)) return RelieveMemory();
  if (bytes > Scaled(limits_.memory_bytes, memory_share_) && !relief_.pending())
    relief_.Set(kTick, [this] { RelieveMemory(); });
}

void Replicas::RelieveMemory() {
  std::vector<Replica*> followers;
  std::vector<rpc::Channel*> primaries;
  absl::flat_hash_set<const rpc::Channel*> seen;
  std::size_t holders = 0;
  beside_entries_bytes_ = 0;
  for (const auto& [id, replica] : replicas_) {
    const std::size_t bytes = EntryBytes(replica.get());
    holders += bytes > 0 ? 1 : 0;
    if (const Following* const following = replica->following()) {
      followers.push_back(replica.get());
      rpc::Channel* const channel = &following->session().channel();
      if (seen.insert(channel).second) primaries.push_back(channel);
    } else if (Primary* const primary = replica->primary(); primary && primary->engine()) {
      beside_entries_bytes_ += std::max(primary->engine()->memory_bytes(), bytes) - bytes;
    }
  }
  const engine::Fullness fullness{MemoryBytes() + beside_entries_bytes_,
                                  Scaled(limits_.pressing_bytes, memory_share_), holders};
  const std::size_t steps = StepsPast(fullness.bytes, fullness.limit_bytes);
  const bool was_short = std::exchange(told_steps_, steps) > 0;
  // Older primaries would go on, and take what this host's own gave up.
  if ((steps > 0 || was_short) && context_.runtime.format() >= Format::kV7) {
    Rare<"replication: a host told its primaries that it is short of memory">();
    commons_.pushback.Hear(nullptr, fullness, context_.runtime.Now());
    for (rpc::Channel* const channel : primaries) channel->Send(ShortOfMemory{fullness});
  }
  if (relief_.pending()) return;
  if (steps > 0) relief_.Set(kTick, [this] { RelieveMemory(); });
  AskForFlushes(std::move(followers), fullness.bytes, Scaled(limits_.memory_bytes, memory_share_));
}

}  // namespace neap::replication
