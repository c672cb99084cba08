// cli/serve/etcd_roll_call.h: how a member that has yet to turn into etcd finds out about the
// others.
//
// Each is asked at its peer address, where either etcd answers or a `neap serve etcd` that waits.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cli/serve/node_config.h"
#include "os/environment.h"
#include "os/etcd_log.h"
#include "rpc/dialer.h"

namespace neap::cli {

// For one member's question to another, and between its rounds of them.
inline constexpr Duration kMemberAskLimit = 1500ms;
inline constexpr Duration kMemberAskPause = 100ms;
// A member that waits says what for after so long, and then this often.
inline constexpr Duration kQuietWait = 5s;
inline constexpr Duration kReminderPause = 30s;

// A member that waits with no data answers this, from version 0.5 on.
struct GetToken {
  static constexpr rpc::Type kType = 120;
  struct Reply {
    std::string token;  // See etcd_founding.h.
  };
};

// One that waits with data answers this, from version 0.6 on.
struct GetLog {
  static constexpr rpc::Type kType = 103;
  struct Reply {
    std::optional<os::EtcdLog> log;
    bool starting = false;  // It is making sure that it may.
  };
  Address asker;  // It waits too.
};

// Both answer this, from version 0.7 on.
struct GetFolder {
  static constexpr rpc::Type kType = 104;
  struct Reply {
    NodeName name;
    std::optional<os::EtcdFolder> folder;
    bool starting = false;
    std::vector<Address> replaces;  // If it has no data: the operator has given up these machines.
  };
  Address asker;  // It waits too.
};

struct MemberAnswer {
  bool heard = false;
  std::optional<os::EtcdRoster> roster;  // If it runs: what it believes.
  std::optional<os::EtcdFolder> folder;  // If it waits, with a log.
  bool starting = false;
  NodeName name;  // If it has told.
  std::vector<Address> replaces;

  [[nodiscard]] bool empty() const { return heard && !roster && !folder; }
};

// The peer addresses in a member's config.
[[nodiscard]] Result<std::map<NodeName, Address>> PeersOf(const NodeConfig& config);

class RollCall {
 public:
  RollCall(os::Environment& environment, const std::map<NodeName, Address>& peers, Address own);

  // From now on it asks there too.
  void Add(const Address& peer);
  // All of the others, by peer address.
  Task<std::map<Address, MemberAnswer>> Ask();

 private:
  Task<MemberAnswer> AskOne(Address peer);
  Task<Result<GetFolder::Reply>> AskWaiting(Address peer);

  os::Environment& environment_;
  const Address own_;
  std::set<Address> others_;
  rpc::Dialer dialer_;
};

}  // namespace neap::cli
