#include "replication/kept_results.h"

#include <algorithm>

#include "base/codec.h"
#include "base/rare.h"
#include "replication/history.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// So much is given up at once, so that not every write has to search for who has most.
constexpr std::size_t kGivenUpBytes = 256 * kKiB;

std::size_t MemoryOf(const WriteResult& result) {
  constexpr std::size_t kOverheadBytes = 192;
  return kOverheadBytes + result.reply.size();
}

// Entry::result is the request's number, and then the reply.
std::optional<WriteResult> ResultAt(const History& history, LogIndex index) {
  const Bytes& logged = history.at(index).result;
  if (logged.empty()) return std::nullopt;
  Decoder decoder(logged);
  WriteResult result{.request = decoder.Take<std::uint64_t>(), .index = index};
  result.reply = decoder.Take<Bytes>();
  return decoder.failed() ? std::nullopt : std::optional(std::move(result));
}

}  // namespace

void KeptResults::Budget::Enforce() {
  while (used_bytes_ > kMostBytes) {
    KeptResults& largest = *std::ranges::max_element(users_, {}, &KeptResults::memory_bytes_);
    const std::size_t left_bytes =
        largest.memory_bytes_ - std::min(largest.memory_bytes_ / 2, kGivenUpBytes);
    while (largest.memory_bytes_ > left_bytes) largest.ForgetOldest();
  }
}

void KeptResults::Take(std::optional<std::vector<WriteResult>> results, LogIndex last) {
  if (!results) {
    complete_after_ = last;
    return;
  }
  for (WriteResult& result : *results) {
    // A copy, or it would keep the whole message in memory.
    result.reply = Bytes(std::string(result.reply.view()));
    Keep(std::move(result));
  }
}

// Only the latest are likely to be awaited, so it takes no more than a part of the host's budget.
void KeptResults::Recall(const History& history) {
  std::vector<WriteResult> results;  // Newest first.
  const auto take_out_after = [&](LogIndex index) {
    for (; !kept_.empty() && kept_.back().result.index > index; kept_.pop_back()) {
      Release(kept_.back());
      results.push_back(std::move(kept_.back().result));
    }
  };
  std::size_t bytes = 0;
  for (LogIndex index = std::min(history.last().index, complete_after_);
       index > history.base() && bytes < Budget::kMostBytes / 4; --index) {
    std::optional<WriteResult> result = ResultAt(history, index);
    if (!result) continue;
    take_out_after(index - 1);
    if (!results.empty() && results.back().index == index) continue;
    Rare<"replication: a result is recalled from the log">();
    bytes += MemoryOf(*result);
    // A copy, or it would keep a whole record of the log in memory.
    results.push_back({result->request, index, Bytes(std::string(result->reply.view()))});
  }
  for (; !results.empty(); results.pop_back()) Keep(std::move(results.back()));
}

std::optional<WriteResult> KeptResults::FindLogged(const History& history, std::uint64_t request,
                                                   LogIndex after) {
  for (LogIndex index = std::max(after, history.base()); index < history.last().index; ++index) {
    std::optional<WriteResult> result = ResultAt(history, index + 1);
    if (result && result->request == request) return result;
  }
  return std::nullopt;
}

void KeptResults::OnEntry(LogIndex index, Entry& entry) {
  if (!expected_ || !entry.has_writes() || entry.part == Part::kLeading) return;
  expected_->index = index;
  if (lasting_) {
    std::string logged = Encode(expected_->request);
    Encoder(logged).Put(expected_->reply);
    entry.result = Bytes(std::move(logged));
  }
  Keep(std::move(*expected_));
  expected_.reset();
}

void KeptResults::TruncateAfter(LogIndex index) {
  for (; !kept_.empty() && kept_.back().result.index > index; kept_.pop_back()) {
    Release(kept_.back());
  }
  complete_after_ = std::min(complete_after_, index);
}

void KeptResults::Reset(LogIndex last) {
  TruncateAfter(0);
  complete_after_ = last;
}

std::optional<std::vector<WriteResult>> KeptResults::Between(LogIndex after, LogIndex last) const {
  if (!CompleteAfter(after)) return std::nullopt;
  std::vector<WriteResult> results;
  for (auto next = FirstAfter(after); next != kept_.end() && next->result.index <= last; ++next) {
    results.push_back(next->result);
  }
  return results;
}

const KeptResults::Kept* KeptResults::Find(std::uint64_t request, LogIndex after) const {
  const auto found = std::find_if(FirstAfter(after), kept_.end(), [request](const Kept& kept) {
    return kept.result.request == request;
  });
  return found == kept_.end() ? nullptr : &*found;
}

KeptResults::Queue::const_iterator KeptResults::FirstAfter(LogIndex index) const {
  const auto before = [index](const Kept& kept) { return kept.result.index <= index; };
  // It is nearly always among the last few, which alone are in the processor's cache.
  std::ptrdiff_t last = 1;
  while (last < std::ssize(kept_) && !before(kept_.end()[-last])) last *= 2;
  return std::partition_point(kept_.end() - std::min(last, std::ssize(kept_)), kept_.end(), before);
}

void KeptResults::Keep(WriteResult result) {
  if (!is_linked()) budget_.users_.push_back(*this);
  memory_bytes_ += MemoryOf(result);
  budget_.used_bytes_ += MemoryOf(result);
  kept_.push_back({std::move(result), runtime_.Now()});
  budget_.Enforce();
  if (!expiry_.pending()) Expire();
}

void KeptResults::Release(const Kept& kept) {
  memory_bytes_ -= MemoryOf(kept.result);
  budget_.used_bytes_ -= MemoryOf(kept.result);
  if (memory_bytes_ == 0) unlink();
}

void KeptResults::ForgetOldest() {
  complete_after_ = std::max(complete_after_, kept_.front().result.index);
  Release(kept_.front());
  kept_.pop_front();
}

void KeptResults::Expire() {
  while (!kept_.empty() && runtime_.Now() - kept_.front().since >= kLife) ForgetOldest();
  if (!kept_.empty()) expiry_.Set(kRequestLimit, [this] { Expire(); });
}

}  // namespace neap::replication
