// host/write_history.h: which connections have lately written which keys, at a host's primaries.
//
// Every write adds to it, and only a late one looks back, so it is a plain queue. It has only
// hashes, and forgets the oldest. What it no longer knows counts as written.
#pragma once

#include <cstdint>
#include <deque>

#include "base/ids.h"
#include "base/time.h"
#include "redis/used_keys.h"

namespace neap::host {

class WriteHistory {
 public:
  // It has room for the keys of about twice what a socket can hold.
  static constexpr std::size_t kMostBytes = std::size_t{4} << 20;

  struct Write {
    DbId db{};
    std::uint64_t client = 0;  // Zero if that is not known.
    std::uint64_t number = 0;  // Among the writes as they came. Zero for one that passes nobody.
    Uptime ordered;
    Uptime open_at;  // Its client had not ended before this.
  };

  void Add(const Write& write, const redis::UsedKeys& keys);

  // That of the client's last write. Uptime::min() if there is none.
  [[nodiscard]] Uptime OpenAt(DbId db, std::uint64_t client) const;
  // Whether another client's write, with at least that number, may have been ordered on one of
  // those keys since then.
  [[nodiscard]] bool WrittenSince(Uptime since, DbId db, std::uint64_t client,
                                  std::uint64_t least_number,
                                  const redis::UsedKeys::Set& keys) const;

 private:
  struct Entry {
    Write write;
    std::uint32_t keys = 0;  // How many of `keys_` are its own.
    bool any = false;
  };

  std::deque<Entry> entries_;
  std::deque<std::uint64_t> keys_;
  Uptime forgotten_ = Uptime::min();  // When the last that it has forgotten was ordered.
};

}  // namespace neap::host
