// replication/receipts.h: which forwarded requests the latest entries of a log came from, and what
// their results were. With these a new primary can answer for the one that died.
//
// They travel with the entries, and are kept for a few seconds, only in memory. So they put nothing
// on a disk that would have to be purged, and a replica that has restarted knows that it has none.
#pragma once

#include <boost/container/deque.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "io/runtime.h"
#include "replication/entries.h"

namespace neap::replication {

struct Receipt {
  std::uint64_t request = 0;  // Random, and never zero.
  LogIndex index = 0;         // Of the entry that completes its writes.
  Bytes result;               // Empty if it is too large.
  // The result rests on one clock. It can be told once it has come to another by this time.
  std::optional<Instant> right_until;
};

class Receipts {
 public:
  static constexpr std::size_t kMostResultBytes = kMiB;

  explicit Receipts(io::Runtime& runtime) : runtime_(runtime), expiry_(runtime) {}

  // On a primary: the next writes to be logged are this request's.
  void Expect(Receipt receipt) { expected_ = std::move(receipt); }
  // On a backup, for the entries that it has just logged, up to `last`.
  void Take(std::optional<std::vector<Receipt>> receipts, LogIndex last);

  void OnEntry(LogIndex index, const Entry& entry);
  void TruncateAfter(LogIndex index);
  // The log has been loaded or replaced.
  void Reset(LogIndex last);

  // Whether it has the receipt of every entry after this one that had any.
  [[nodiscard]] bool CompleteAfter(LogIndex index) const { return complete_after_ <= index; }
  // Absent unless it has all of them.
  [[nodiscard]] std::optional<std::vector<Receipt>> Between(LogIndex after, LogIndex last) const;
  [[nodiscard]] const Receipt* Find(std::uint64_t request) const;

 private:
  struct Kept {
    Receipt receipt;
    Uptime since;
  };

  void Keep(Receipt receipt);
  void ForgetOldest();
  void Expire();

  io::Runtime& runtime_;
  std::optional<Receipt> expected_;
  boost::container::deque<Kept> kept_;  // In the log's order. It allocates nothing until used.
  std::size_t memory_bytes_ = 0;
  LogIndex complete_after_ = 0;
  io::Timer expiry_;
};

}  // namespace neap::replication
