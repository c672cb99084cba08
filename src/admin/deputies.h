// admin/deputies.h: asks many nodes through a few hosts, since one thread takes seconds to shake
// hands with a large fleet.
//
// A deputy asks the node there and then, so its answer is as fresh as the node's own. Its word is
// never taken for a silence or an error: the node is then asked directly.
#pragma once

#include <set>
#include <vector>

#include "admin/cluster.h"
#include "host/finding/deputy.h"

namespace neap::admin {

class Deputies {
 public:
  enum class Use : bool { kNever, kForMany };

  explicit Deputies(Cluster& cluster, Use use = Use::kForMany) : cluster_(cluster), use_(use) {}

  // Only if there are many to ask. Not while a call is under way.
  void Appoint(std::size_t nodes_to_ask);
  [[nodiscard]] bool any() const { return !hosts_.empty(); }

  // How many calls are worth having under way, given how many would be with no deputies.
  [[nodiscard]] std::size_t AtOnce(std::size_t direct = kCallsAtOnce) const;

  // As Cluster::Call.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(NodeName node, Message message,
                                             Duration limit = kQuickCall) {
    if (!hosts_.empty()) {
      host::AskForMe request{node, message, limit};
      host::AskForMe::Reply answer = co_await Ask(std::move(request));
      if (auto* const reply = answer ? std::get_if<typename Message::Reply>(&*answer) : nullptr)
        co_return std::move(*reply);
    }
    co_return co_await cluster_.Call(std::move(node), std::move(message), limit);
  }

 private:
  Task<host::AskForMe::Reply> Ask(host::AskForMe request);

  Cluster& cluster_;
  Use use_;
  std::vector<NodeName> hosts_;  // All of them, or none if there are no deputies.
  std::size_t count_ = 0;
  std::set<NodeName> failed_;
};

}  // namespace neap::admin
