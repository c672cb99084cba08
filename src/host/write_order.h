// host/write_order.h: keeps a write whose client has closed from undoing a newer one.
//
// A write is *late* once its client has waited for redis::kHeldUp, and so may have given up. Its
// client is looked for after the write has come to its primary: at once if it is local, and by the
// call back if it is forwarded. As a late write would be logged, KeepingFence::Judge goes by that:
//
// - If the client had ended, the write runs only if it takes nothing, and no other connection has
//   written one of its keys since the client was last known to be there. In doubt it is dropped.
// - If not, the client's next write comes later too. That one waits here for every write of its
//   keys that was late when it came. A write that was passed all the same, while it was young or at
//   a key that it had not declared, needs a newer look. It starts again, and then holds its keys.
//
// So no write pays a round trip at the head of a line. And since a write waits only for those that
// were late already, a line drains as fast as the engine runs.
#pragma once

#include <array>
#include <map>
#include <tuple>
#include <vector>

#include "base/task.h"
#include "host/write_history.h"
#include "io/runtime.h"
#include "redis/backend.h"

namespace neap::host {

// What was found of a write's client, after the write had come to its primary.
struct Look {
  bool ended = false;
  // These are of one that has ended.
  bool late = false;  // By its own host's clock.
  bool dated = true;  // See redis::Caller.
  Duration older{};   // Than its write was thought to be.
};

// For all of a host's databases.
class WriteOrder {
 public:
  class Place;

 private:
  // By key, and then in the order that they became late.
  using Holds = std::map<std::tuple<DbId, std::uint64_t, std::uint64_t>, Place*>;

 public:
  enum class Hold : std::uint8_t { kOnceLate, kAtOnce, kEveryKey };

  struct Client {
    std::uint64_t id = 0;  // See redis::Caller. Zero if it is not known.
    Uptime waiting_since;
    Uptime sent_after;  // As that, but sure even if this host's clock has stood still.
  };

  // A batch, from when it comes until it is logged or dropped. One that only reads takes no part.
  class Place : public internal::Linked {
   public:
    Place(WriteOrder& order, DbId db, const redis::Batch& batch, const Client& client, Hold hold);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { Leave(); }

    // See engine::Fence.
    [[nodiscard]] Signal* Obstacle();
    void OnOrdered();
    void Leave();

    // Before each run, which fills in what this returns.
    [[nodiscard]] redis::UsedKeys* OnRun(const Look& look);

    [[nodiscard]] DbId db() const { return db_; }
    [[nodiscard]] Uptime late_at() const { return late_at_; }
    [[nodiscard]] const Look& look() const { return look_; }
    [[nodiscard]] bool late(Duration by = {}) const {
      return look_.late || order_.runtime_.Now() >= late_at_ - look_.older + by;
    }
    // Whether it has held the keys that it names ever since it came.
    [[nodiscard]] bool held() const { return held_at_once_; }

    // The rest are about the keys that its last run wrote. This one costs nothing.
    [[nodiscard]] bool may_be_passed() const;
    // Whether a write that came later may have gone first.
    [[nodiscard]] bool Passed() const;
    // Whether another client's may have, since its own was last known to be there.
    [[nodiscard]] bool Raced(Uptime led_since) const;

   private:
    friend class WriteOrder;

    void HoldKeys();
    [[nodiscard]] Uptime OpenAt() const;

    WriteOrder& order_;
    DbId db_;
    const redis::Batch& batch_;
    std::uint64_t client_;
    Uptime sent_after_;
    Uptime late_at_;
    Uptime came_;
    bool holds_every_key_;
    bool held_at_once_ = false;
    Look look_;
    redis::UsedKeys used_;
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
  WriteHistory history_;
  Holds holds_;
  std::uint64_t holders_ = 0;  // So far.
};

}  // namespace neap::host
