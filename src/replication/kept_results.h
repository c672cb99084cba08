// replication/kept_results.h: which forwarded requests the latest entries of a log came from, and
// what their results were. With these a new primary can answer for the one that died.
//
// They travel with the entries, and are kept in memory for a few minutes. A replica that has
// restarted knows that it lacks them. But a result that may be the only copy of a job is also part
// of its entry. It then lasts until that is flushed, and is purged with it.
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

class History;

struct WriteResult {
  std::uint64_t request = 0;  // Random, and never zero.
  LogIndex index = 0;         // Of the entry that completes its writes.
  Bytes reply;                // Empty if it is too large.
};

class KeptResults : public internal::Linked {
 public:
  static constexpr std::size_t kMostReplyBytes = kMiB;
  // A queue's worker is kept waiting this long. RQ's own timeout is 415 s, and Celery has none.
  static constexpr Duration kLife = 5min;

  struct Kept {
    WriteResult result;
    Uptime since;
  };

  // What all the replicas of a host keep. Past the limit, the one that has most gives way.
  class Budget {
   public:
    static constexpr std::size_t kMostBytes = 32 * kMiB;

    [[nodiscard]] std::size_t used_bytes() const { return used_bytes_; }

   private:
    friend class KeptResults;
    void Enforce();

    std::size_t used_bytes_ = 0;
    internal::LinkedList<KeptResults> users_;  // Those that keep any.
  };

  KeptResults(io::Runtime& runtime, Budget& budget)
      : runtime_(runtime), budget_(budget), expiry_(runtime) {}
  KeptResults(const KeptResults&) = delete;
  KeptResults& operator=(const KeptResults&) = delete;
  ~KeptResults() { budget_.used_bytes_ -= memory_bytes_; }

  // On a primary: the next writes to be logged are this request's. If it is `lasting`, which
  // needs format 7, OnEntry adds it to their entry.
  void Expect(WriteResult result, bool lasting = false) {
    expected_ = std::move(result);
    lasting_ = lasting;
  }
  // For a new primary, which will soon flush its log: takes in the latest results that are there.
  void Recall(const History& history);
  // On a backup, for the entries that it has just logged, up to `last`.
  void Take(std::optional<std::vector<WriteResult>> results, LogIndex last);

  void OnEntry(LogIndex index, Entry& entry);
  void TruncateAfter(LogIndex index);
  // The log has been loaded or replaced.
  void Reset(LogIndex last);

  // Whether it has the result of every entry after this one that had any.
  [[nodiscard]] bool CompleteAfter(LogIndex index) const { return complete_after_ <= index; }
  // Absent unless it has all of them.
  [[nodiscard]] std::optional<std::vector<WriteResult>> Between(LogIndex after,
                                                                LogIndex last) const;
  // Among those of the entries after that one. Null if there is none.
  [[nodiscard]] const Kept* Find(std::uint64_t request, LogIndex after) const;
  // Likewise, among those that are part of their entries.
  [[nodiscard]] static std::optional<WriteResult> FindLogged(const History& history,
                                                             std::uint64_t request, LogIndex after);

 private:
  using Queue = boost::container::deque<Kept>;  // It allocates nothing until used.

  [[nodiscard]] Queue::const_iterator FirstAfter(LogIndex index) const;
  void Keep(WriteResult result);
  void Release(const Kept& kept);
  void ForgetOldest();
  void Expire();

  io::Runtime& runtime_;
  Budget& budget_;
  std::optional<WriteResult> expected_;
  bool lasting_ = false;
  Queue kept_;  // In the log's order.
  std::size_t memory_bytes_ = 0;
  LogIndex complete_after_ = 0;
  io::Timer expiry_;
};

}  // namespace neap::replication
