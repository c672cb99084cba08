// replication/parts.h: a transaction's writes as several entries.
//
// Every tenant's commits share a host's log and its links, and would wait behind one large entry at
// each. So the primary cuts it into parts, and lets them out one at a time. Everything else treats
// them as entries like any other. The writes take effect only if the last part commits.
#pragma once

#include <optional>
#include <string>

#include "io/runtime.h"
#include "replication/history.h"

namespace neap::replication {

// The primary's side.
class Cutter {
 public:
  // A neighbour does not feel having to wait for `piece_bytes`.
  explicit Cutter(std::size_t piece_bytes) : piece_bytes_(piece_bytes) {}

  // Without neighbours parts are larger, and follow each other at once.
  void set_crowded(bool crowded) { crowded_ = crowded; }

  [[nodiscard]] bool MayCut(std::size_t size_bytes) const { return size_bytes > 2 * piece_bytes_; }
  // The size of the parts for writes of this size. It is that size if they need no cutting.
  [[nodiscard]] std::size_t PartBytes(std::size_t size_bytes) const;
  // The last entry that may be stored and sent now, of those after `released`. The slowest disk
  // has those up to `stored`.
  [[nodiscard]] LogIndex Release(const History& history, LogIndex stored, LogIndex released,
                                 Uptime now);
  // Whether an entry follows `released`, and need not wait for the slowest disk.
  [[nodiscard]] bool HasNext(const History& history, LogIndex stored, LogIndex released) const;
  // How long it will be until that one may go.
  [[nodiscard]] Duration Pause(Uptime now) const;

 private:
  std::size_t piece_bytes_;
  bool crowded_ = false;
  Uptime next_part_{};
};

// Puts writes together again, given all of a log's entries in order.
class Joiner {
 public:
  // The writes that this entry completes, if any. Parts that an epoch left unfinished have none.
  [[nodiscard]] std::optional<Bytes> Add(const Entry& entry);

 private:
  std::vector<Bytes> parts_;
};

}  // namespace neap::replication
