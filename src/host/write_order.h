// host/write_order.h: keeps a write whose client has closed from undoing a newer one.
//
// A write is *late* once its client has waited for redis::kHeldUp, and so may have given up. Its
// client is looked for once, after the write has come to its primary: at once if it is local, and
// by the call back if it is forwarded. If the client closes after that look, its next write comes
// later too. That one waits here for every write of its keys that was late when it came.
//
// So no write pays a round trip at the head of a line. And since a write waits only for those that
// were late already, a line drains as fast as the engine runs.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "base/task.h"
#include "io/runtime.h"
#include "redis/backend.h"

namespace neap::host {

// For all of a host's databases.
class WriteOrder {
 public:
  class Place;

 private:
  // By key, and then in the order that they became late.
  using Holds = std::map<std::tuple<DbId, std::uint64_t, std::uint64_t>, Place*>;

 public:
  // A batch, from when it comes until it is logged or dropped. One that only reads takes no part.
  class Place : public internal::Linked {
   public:
    Place(WriteOrder& order, DbId db, const redis::Batch& batch, Uptime waiting_since);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { Leave(); }

    // See engine::Fence.
    [[nodiscard]] Signal* Obstacle();
    void Leave();

    [[nodiscard]] DbId db() const { return db_; }
    [[nodiscard]] Uptime late_at() const { return late_at_; }
    [[nodiscard]] bool late() const { return order_.runtime_.Now() >= late_at_; }

   private:
    friend class WriteOrder;

    void HoldKeys();

    WriteOrder& order_;
    DbId db_;
    const redis::Batch& batch_;
    Uptime late_at_;
    std::uint64_t holders_before_ = 0;
    std::vector<std::uint64_t> awaited_;  // The keys at which it may still have to wait.
    std::vector<Holds::iterator> held_;
    Signal left_;
  };

  explicit WriteOrder(const io::Runtime& runtime) : runtime_(runtime) {}

 private:
  void FindLate(Uptime now);
  // The last to hold that key, of the first so many holders. Null if they have all left.
  [[nodiscard]] Place* LastHolder(DbId db, std::uint64_t key, std::uint64_t holders) const;

  const io::Runtime& runtime_;
  // A write's keys are found only when another comes while it is late. Until then it is in these.
  internal::LinkedList<Place> young_;
  internal::LinkedList<Place> late_;
  Uptime first_late_at_ = Uptime::max();  // None of the young is late before this.
  Holds holds_;
  std::uint64_t holders_ = 0;  // So far.
};

}  // namespace neap::host
