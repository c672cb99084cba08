// host/call_backs.h: keeps a forwarded write that was given up from being logged after a later
// request, even if the primary's clock stood still meanwhile. See host/forwarding.h.
//
// A forwarder closes its channel before it gives a write up. So if it answers a call on that
// channel, every request that the primary had when it called came before any such giving up, and
// may be run ahead of the write. Any other must wait: for an answer to a later call, or until the
// call has failed, which refuses the write. That goes for the write itself too, since the primary
// may have run anything before it came.
#pragma once

#include <limits>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "rpc/channel.h"

namespace neap::host {

// What a forwarded write is known by, from format 5.
struct WriteTag {
  std::uint64_t request = 0;  // Zero if it has none.
  // A primary logs it after this entry, or not at all.
  LogIndex after = std::numeric_limits<LogIndex>::max();
};

// From a primary to a forwarder, over the channel that a write came by.
struct StillWaiting {
  static constexpr rpc::Type kType = 71;
  static constexpr std::size_t kFieldsInV4 = 0;
  using Reply = rpc::Done;

  std::vector<WriteTag> arrived;  // Since the last call. None is logged unless this is answered.
};

// On the primary. One call to a forwarder serves all the requests of a turn, of all databases.
class CallBacks {
  class Forwarder;

 public:
  // A forwarded write, from when it comes until it is logged or dropped.
  class Unlogged {
   public:
    // The forwarder has `patience` to answer each call.
    Unlogged(CallBacks& all, DbId db, rpc::Channel& channel, Duration patience, WriteTag tag);
    Unlogged(const Unlogged&) = delete;
    Unlogged& operator=(const Unlogged&) = delete;
    ~Unlogged();

    // It must not be logged.
    [[nodiscard]] bool refused() const;

   private:
    CallBacks& all_;
    DbId db_;
    std::shared_ptr<Forwarder> forwarder_;
  };

  explicit CallBacks(io::Runtime& runtime) : runtime_(runtime) {}

  // Whether a request that comes now must call Await before it is run.
  [[nodiscard]] bool Needed(DbId db) const { return unlogged_.contains(db); }
  Task<> Await(DbId db);

 private:
  io::Runtime& runtime_;
  std::map<const rpc::Channel*, std::weak_ptr<Forwarder>> forwarders_;
  // In the order in which they came. That of their addresses would keep a seed from replaying.
  using Counts = std::vector<std::pair<std::shared_ptr<Forwarder>, std::size_t>>;
  std::map<DbId, Counts> unlogged_;  // How many.
};

}  // namespace neap::host
