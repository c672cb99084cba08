#include "replication/receipts.h"

#include <algorithm>

#include "replication/timing.h"

namespace neap::replication {
namespace {

// Nobody asks later than this.
constexpr Duration kLife = kRequestLimit + kSilence;
constexpr std::size_t kMostBytes = 2 * Receipts::kMostResultBytes;

std::size_t MemoryOf(const Receipt& receipt) {
  constexpr std::size_t kOverheadBytes = 192;
  return kOverheadBytes + receipt.result.size();
}

}  // namespace

void Receipts::Take(std::optional<std::vector<Receipt>> receipts, LogIndex last) {
  if (!receipts) {
    complete_after_ = last;
    return;
  }
  for (Receipt& receipt : *receipts) {
    if (receipt.right_until >= runtime_.WallTime()) receipt.right_until.reset();
    // A copy, or it would keep the whole message in memory.
    receipt.result = Bytes(std::string(receipt.result.view()));
    Keep(std::move(receipt));
  }
}

void Receipts::OnEntry(LogIndex index, const Entry& entry) {
  if (!expected_ || !entry.has_writes() || entry.part == Part::kLeading) return;
  expected_->index = index;
  Keep(std::move(*expected_));
  expected_.reset();
}

void Receipts::TruncateAfter(LogIndex index) {
  for (; !kept_.empty() && kept_.back().receipt.index > index; kept_.pop_back()) {
    memory_bytes_ -= MemoryOf(kept_.back().receipt);
  }
  complete_after_ = std::min(complete_after_, index);
}

void Receipts::Reset(LogIndex last) {
  TruncateAfter(0);
  complete_after_ = last;
}

std::optional<std::vector<Receipt>> Receipts::Between(LogIndex after, LogIndex last) const {
  if (!CompleteAfter(after)) return std::nullopt;
  std::vector<Receipt> receipts;
  auto next = std::ranges::partition_point(
      kept_, [after](const Kept& kept) { return kept.receipt.index <= after; });
  for (; next != kept_.end() && next->receipt.index <= last; ++next) {
    receipts.push_back(next->receipt);
  }
  return receipts;
}

const Receipt* Receipts::Find(std::uint64_t request) const {
  const auto found = std::find_if(kept_.rbegin(), kept_.rend(), [request](const Kept& kept) {
    return kept.receipt.request == request;
  });
  return found == kept_.rend() ? nullptr : &found->receipt;
}

void Receipts::Keep(Receipt receipt) {
  memory_bytes_ += MemoryOf(receipt);
  kept_.push_back({std::move(receipt), runtime_.Now()});
  while (memory_bytes_ > kMostBytes) ForgetOldest();
  if (!expiry_.pending()) Expire();
}

void Receipts::ForgetOldest() {
  complete_after_ = std::max(complete_after_, kept_.front().receipt.index);
  memory_bytes_ -= MemoryOf(kept_.front().receipt);
  kept_.pop_front();
}

void Receipts::Expire() {
  while (!kept_.empty() && runtime_.Now() - kept_.front().since >= kLife) ForgetOldest();
  if (!kept_.empty()) expiry_.Set(kLife, [this] { Expire(); });
}

}  // namespace neap::replication
