// host/write_order.h: keeps a write whose client has closed from undoing a newer one.
//
// A write is *late* once its client has waited for redis::kHeldUp, and so may have given up. Its
// client is looked for once, after the write has come to its primary: at once if it is local, and
// by the call back if it is forwarded. If the client closes after that look, its next write comes
// later too. That one waits here for every write of its keys that was late when it came.
//
// A late write is dropped all the same if its client is known to have gone by the time that it
// would be logged, and it has been passed or would take something. Nothing is asked for that.
//
// So no write pays a round trip at the head of a line. And since a write waits only for those that
// were late already, a line drains as fast as the engine runs.
#pragma once

#include <array>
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
    void OnOrdered();
    void Leave();

    [[nodiscard]] DbId db() const { return db_; }
    [[nodiscard]] Uptime late_at() const { return late_at_; }
    [[nodiscard]] bool late() const { return order_.runtime_.Now() >= late_at_; }
    // Whether a write that came later may have gone first, to any key.
    [[nodiscard]] bool passed() const { return order_.LastOrdered(db_) > number_; }

   private:
    friend class WriteOrder;

    void HoldKeys();

    WriteOrder& order_;
    DbId db_;
    const redis::Batch& batch_;
    Uptime late_at_;
    std::uint64_t number_ = 0;  // Among the writes, as they came.
    std::uint64_t holders_before_ = 0;
    std::vector<std::uint64_t> awaited_;  // The keys at which it may still have to wait.
    std::vector<Holds::iterator> held_;
    Signal left_;
  };

  explicit WriteOrder(const io::Runtime& runtime) : runtime_(runtime) {}

 private:
  [[nodiscard]] std::uint64_t& LastOrdered(DbId db) {
    return last_ordered_[static_cast<std::uint64_t>(db) % last_ordered_.size()];
  }
  void FindLate(Uptime now);
  // The last to hold that key, of the first so many holders. Null if they have all left.
  [[nodiscard]] Place* LastHolder(DbId db, std::uint64_t key, std::uint64_t holders) const;

  const io::Runtime& runtime_;
  std::uint64_t writes_ = 0;  // So far.
  // The highest number that each database has ordered. To share one only costs a needless look.
  std::array<std::uint64_t, 1024> last_ordered_{};
  // A write's keys are found only when another comes while it is late. Until then it is in these.
  internal::LinkedList<Place> young_;
  internal::LinkedList<Place> late_;
  Uptime first_late_at_ = Uptime::max();  // None of the young is late before this.
  Holds holds_;
  std::uint64_t holders_ = 0;  // So far.
};

}  // namespace neap::host
