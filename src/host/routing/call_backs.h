// host/routing/call_backs.h: keeps a forwarded write that was given up from being logged after a
// later request, even if the primary's clock stood still meanwhile. See host/routing/forwarding.h.
//
// A forwarder closes its channel before it gives a write up. So if it answers a call on that
// channel, every request that the primary had when it called came before any such giving up, and
// may be run ahead of the write. Any other must wait: for an answer to a later call, or until the
// call has failed, which refuses the write. That goes for the write itself too, since the primary
// may have run anything before it came.
//
// A slow forwarder would so slow all. But one that has answered a call about a write gives it up no
// sooner than AtMost(kStandBy) later. So for other requests it is as good as an
// answer if two machines' clocks, of which one is right, show that less than that has passed.
//
// The answer to a write's first call also says whether its client has gone: see host/write_order.h.
// Of a later end the primary is told unasked, or by further calls for which nobody waits.
#pragma once

#include <limits>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "host/write_order.h"
#include "replication/context.h"
#include "rpc/channel.h"

namespace neap::host {

inline constexpr Duration kStandBy = replication::kLease;

// What a forwarded write is known by.
struct WriteTag {
  std::uint64_t request = 0;  // Zero if it has none.
  // A primary logs it after this entry, or not at all.
  LogIndex after = std::numeric_limits<LogIndex>::max();
};

// Never zero.
inline std::uint64_t NumberRequest(io::Runtime& runtime) { return runtime.random().Next() | 1; }

// From a primary to a forwarder, over the channel that a write came by.
struct StillWaiting {
  static constexpr rpc::Type kType = 71;
  static constexpr std::size_t kFieldsInV4 = 0;
  // See Look.
  struct Ended {
    std::uint64_t request = 0;
    bool late = false;
    bool dated = true;
    Duration older{};
  };
  struct Reply {
    static constexpr std::size_t kFieldsInV4 = 0;
    static constexpr std::size_t kFieldsInV5 = 1;
    static constexpr std::size_t kFieldsInV6 = 2;

    // Their clients may have gone. One that this call is the first to name must not be logged.
    std::vector<std::uint64_t> withdrawn;
    // Of those that it is the first to name, the ones whose clients have ended. The second takes
    // the place of the first from format 7.
    std::vector<std::uint64_t> on_trust;
    std::vector<Ended> ended;
  };

  std::vector<WriteTag> arrived;  // Since the last call. None is logged unless this is answered.
};

// From a forwarder, from format 6: the client of a write that has arrived has ended. It comes
// before the answer to any later call.
struct Deserted {
  static constexpr rpc::Type kType = 113;

  std::uint64_t request = 0;
};

// On the primary. One call to a forwarder serves all the requests of a turn, of all databases.
class CallBacks {
  class Forwarder;
  struct Call;

 public:
  // A forwarded write, from when it comes until it is logged or dropped.
  class Unlogged {
   public:
    // The forwarder has `patience` to answer each call.
    Unlogged(CallBacks& all, replication::Commons& commons, DbId db, rpc::Channel& channel,
             Duration patience, WriteTag tag, Uptime late_at);
    Unlogged(const Unlogged&) = delete;
    Unlogged& operator=(const Unlogged&) = delete;
    ~Unlogged();

    // It must not be logged.
    [[nodiscard]] bool refused() const;
    // Once the first call is over.
    [[nodiscard]] Look look() const;
    // Its client has ended since that was answered.
    [[nodiscard]] bool deserted() const { return deserted_; }

   private:
    friend class CallBacks;

    CallBacks& all_;
    DbId db_;
    WriteTag tag_;
    Uptime late_at_;
    bool deserted_ = false;
    std::shared_ptr<Forwarder> forwarder_;
    std::shared_ptr<Call> call_;  // The first since it came.
  };

  explicit CallBacks(io::Runtime& runtime) : runtime_(runtime) {}

  void OnDeserted(const rpc::Channel& channel, Deserted deserted);
  // Whether a request that comes now must call Await before it is run.
  [[nodiscard]] bool Needed(DbId db) const { return unlogged_.contains(db); }
  // `own` is the request itself, if it is a forwarded write.
  Task<> Await(DbId db, const Unlogged* own) { return AwaitCalls(db, own, /*by_clocks=*/true); }
  // After this, no write that has been given up can be logged.
  Task<> AwaitAnswers(DbId db) { return AwaitCalls(db, nullptr, /*by_clocks=*/false); }

 private:
  Task<> AwaitCalls(DbId db, const Unlogged* own, bool by_clocks);

  io::Runtime& runtime_;
  std::map<const rpc::Channel*, std::weak_ptr<Forwarder>> forwarders_;
  // In the order in which they came. That of their addresses would keep a seed from replaying.
  using Counts = std::vector<std::pair<std::shared_ptr<Forwarder>, std::size_t>>;
  std::map<DbId, Counts> unlogged_;  // How many.
};

}  // namespace neap::host
