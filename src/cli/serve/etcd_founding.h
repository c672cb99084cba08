// cli/serve/etcd_founding.h: how members that all have no data agree to begin one etcd.
//
// Its token is made of a random share from each. A member stores the shares that it has heard, so a
// restart changes nothing. The first begins only once every other has the same token, and the rest
// may follow an etcd of their own token. So no two begin with different tokens.
#pragma once

#include <map>
#include <string>

#include "cli/serve/etcd_roll_call.h"
#include "cli/serve/node_config.h"
#include "os/environment.h"
#include "rpc/dialer.h"
#include "rpc/server.h"

namespace neap::cli {

class Founding {
 public:
  Founding(os::Environment& environment, const NodeConfig& config,
           std::map<NodeName, Address> peers);

  // From then on it answers the others, at its peer address.
  Result<> Listen();
  // Returns the token once this member may begin with it.
  Task<Result<std::string>> Agree();

  // Whether the member there has no data, and has yet to turn into etcd.
  Task<bool> Waits(Address peer);
  // The others that are not seen to wait.
  [[nodiscard]] std::vector<NodeName> Unheard() const;

  // For a member that has data. If it lost its log, it must not begin the same etcd again.
  static void Forget(const NodeConfig& config);

 private:
  struct Empty;
  enum class Answer : std::uint8_t { kNone, kHasIt, kRunsIt };  // About a token.

  Result<> Note(const Empty& other);
  // Empty until all have been heard.
  [[nodiscard]] std::string Token() const;
  Task<Answer> AskAbout(Address peer, std::string token);

  os::Environment& environment_;
  io::Runtime& runtime_;
  const NodeConfig& config_;
  const std::map<NodeName, Address> peers_;
  std::map<NodeName, std::string> shares_;  // As stored.
  Result<> stored_;
  bool drew_share_ = false;
  bool agreed_ = false;  // The shares no longer change.
  rpc::Handlers handlers_;
  rpc::Dialer dialer_;
  rpc::Server server_;
};

}  // namespace neap::cli
