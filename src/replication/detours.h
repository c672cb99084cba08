// replication/detours.h: how a backup gets new files from a primary that it can't dial.
//
// A firewall may let connections through in one direction only. The backup would then follow the
// log and look sound, while no flush or job could commit. So it asks over the primary's own link.
#pragma once

#include <functional>
#include <map>

#include "replication/context.h"

namespace neap::replication {

class Detours {
 public:
  // It fetches by `read` if that is set, and otherwise dials. It may be cancelled and called again.
  using Fetch = std::function<Task<Result<>>(files::Supply::Read read)>;

  explicit Detours(Context& context) : context_(context) {}

  // `link` is the channel over which `primary` has asked for it.
  Task<Result<>> Run(NodeName primary, rpc::Channel& link, Fetch fetch);

 private:
  struct Route {
    Uptime barred_until{};
    bool trying = false;
    // Heartbeats and entries queue behind each chunk.
    Semaphore chunks{1};
  };

  Task<bool> Answers(NodeName primary);
  Task<Result<>> FailOnceBarred(NodeName primary);
  Task<> TryAgain(NodeName primary);

  Context& context_;
  std::map<NodeName, Route> routes_;
  Scope scope_;
};

}  // namespace neap::replication
