// engine/recent_writes.h: which writes have passed one that is taking long to be logged.
//
// Writes are always counted. Hashes of their keys are kept only while some request has asked.
#pragma once

#include <boost/container/deque.hpp>
#include <cstdint>
#include <map>
#include <vector>

#include "io/runtime.h"

namespace neap::engine {

class RecentWrites {
 public:
  struct Keys {
    std::vector<std::uint32_t> hashes;
    bool range = false;  // So it may be any key.
  };

  explicit RecentWrites(io::Runtime& runtime) : runtime_(runtime), expiry_(runtime) {}

  // Of transactions that might have written, since a delete that found nothing can be undone too.
  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] bool wants_keys() const { return !watches_.empty(); }
  // Ends that request's watch, if it has one.
  void Add(const Keys& used, std::uint64_t request);

  // Until it is added, or for longer than a request lasts.
  void Watch(std::uint64_t request);
  [[nodiscard]] bool Watches(std::uint64_t request) const { return watches_.contains(request); }
  // Whether a write may have used any of those keys since that request began to watch, other than
  // one that began to before it. If it never did: whether there has been any write since the count
  // was that.
  [[nodiscard]] bool MayHaveUsed(const Keys& keys, std::uint64_t request,
                                 std::uint64_t count) const;

 private:
  struct Watching {
    Uptime since;
    std::uint64_t count = 0;
    std::uint64_t first_hash = 0;
    std::uint64_t order = 0;
  };
  struct Use {
    std::uint32_t hash;
    std::uint64_t order;  // Of its write's watch. With none, it is after all that have begun.
  };

  void Expire();

  io::Runtime& runtime_;
  std::uint64_t count_ = 0;
  std::uint64_t count_at_last_range_ = 0;
  std::map<std::uint64_t, Watching> watches_;
  std::uint64_t watches_begun_ = 0;
  boost::container::deque<Use> hashes_;  // The last of `hashes_added_`.
  std::uint64_t hashes_added_ = 0;
  io::Timer expiry_;
};

}  // namespace neap::engine
