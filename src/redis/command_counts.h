// redis/command_counts.h: how often each command was called, for INFO commandstats.
//
// A session or a desk counts one batch, and adds that to its tenant's counts once it is answered.
// So a command costs no look at the clock, and no search of a table. See journal/info.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>

#include "base/time.h"

namespace neap::redis {

struct Signature;

class CommandCounts {
 public:
  struct Entry {
    const Signature* command = nullptr;
    std::int64_t calls = 0;
    Duration took{};
  };

  void Add(const Signature& command) { ++Of(&command).calls; }
  // `took` is shared evenly among the calls of `more`.
  void Add(const CommandCounts& more, Duration took = {}) {
    std::int64_t calls = 0;
    for (const Entry& each : more.entries_) calls += each.calls;
    for (const Entry& each : more.entries_) {
      Entry& sum = Of(each.command);
      sum.calls += each.calls;
      sum.took += each.took + (each.calls == calls ? took : took / calls * each.calls);
    }
  }
  void Clear() { entries_.clear(); }

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::span<const Entry> entries() const {
    return {entries_.data(), entries_.size()};
  }

 private:
  Entry& Of(const Signature* command) {
    for (Entry& entry : entries_) {
      if (entry.command == command) return entry;
    }
    return entries_.emplace_back(Entry{command});
  }

  boost::container::small_vector<Entry, 2> entries_;
};

}  // namespace neap::redis
