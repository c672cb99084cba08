#include "tenancy/tab.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::tenancy {
namespace {

// What an ordinary command needs is part of what its connection costs.
constexpr std::size_t kUnclaimedBytes = 8 * kKiB;
constexpr std::size_t kClaimStepBytes = 16 * kKiB;

// A neighbour's write waits for all that is ahead of it in the log, and heartbeats for all that is
// ahead of them on the link.
constexpr std::size_t kLoneBacklogBytes = 16 * kMiB;
constexpr std::size_t kSharedBacklogBytes = 2 * kMiB;

// A byte that is logged is also summed, sent twice, and flushed.
constexpr std::size_t kCostPerLoggedByte = 3;

// Shorter waits are how a busy host works, and nothing to tell an operator.
constexpr Duration kNotableWait = 100ms;

}  // namespace

bool Tab::Take(std::size_t bytes) {
  if (starved()) return false;
  const std::size_t wanted = used_bytes_ + bytes;
  if (wanted > claim_.bytes() + kUnclaimedBytes && !claim_.TryResize(wanted + kClaimStepBytes)) {
    wanted_bytes_ = wanted;
    return false;
  }
  used_bytes_ = wanted;
  return true;
}

Task<Result<>> Tab::AwaitMemory() {
  Rare<"tenancy: a transaction starved, and is run again">();
  awaited_memory_ = true;
  claim_.Resize(0);
  // It had not finished growing. Doubling keeps the tries few, and their work in proportion.
  const std::size_t wanted = std::exchange(wanted_bytes_, 0);
  const std::size_t limit = share_->account->limit_bytes(Use::kWork);
  const std::size_t least = wanted + wanted / 8;
  if (const std::size_t most = account().greatest_share_bytes(); least > most) {
    outgrown_ = true;
    account().NoteRefusal(Want::kMemory);
    co_return Fail(
        ErrorKind::kUnavailable,
        "it needs more than this database's share of the host's memory, which is at most {} MiB",
        most / kMiB);
  }
  co_return co_await claim_.AwaitResize(std::max(least, std::min(2 * wanted, limit / 4)));
}

Claim Tab::Keep(std::size_t bytes) {
  claim_.Resize(bytes);
  return std::move(claim_);
}

void Tab::Begin() {
  usage_ = earlier_usage_ = {};
  used_bytes_ = 0;
  if (!std::exchange(awaited_memory_, false)) spoiled_ += spent();
  spent_before_ = pace_.spent();
  pace_.StartClock();
}

Task<> Tab::Rest() {
  io::Runtime& runtime = share_->line.turns().runtime();
  const Uptime began = runtime.Now();
  const std::uint64_t charged_before = share_->line.charged();
  rested_ = true;
  co_await pace_.Rest();
  pace_.StartClock();
  // Otherwise the loop was slow, and the tenant is not to be told that it asks for too much.
  const bool behind_its_own = share_->line.charged() - charged_before >= Turns::kLoneSlice;
  if (runtime.Now() - began >= kNotableWait && behind_its_own && crowded()) {
    share_->account->NoteWait(Want::kTime);
  }
}

void Tab::Logged(std::size_t bytes) {
  Spend(kCostPerLoggedByte * bytes);
  usage_.written_bytes += bytes;
  logged_.emplace(share_->uncommitted, bytes);
  Turns::Line& line = share_->line;
  if (crowded() && !rested_ && !line.resting()) right_of_way_.emplace(line);
}

std::size_t Tab::most_uncommitted_bytes() const {
  return crowded() ? kSharedBacklogBytes : kLoneBacklogBytes;
}

bool Tab::backlogged() const { return !share_->uncommitted.open(most_uncommitted_bytes()); }

Task<> Tab::AwaitCommits() {
  const std::size_t most_bytes = most_uncommitted_bytes();
  const Semaphore::Permit first = co_await share_->uncommitted.AwaitOpen(most_bytes);
  if (MustRest()) co_await Rest();
}

}  // namespace neap::tenancy
