// replication/following.h: a replica while it is attached to a primary.
#pragma once

#include "replication/sessions.h"
#include "replication/store.h"

namespace neap::replication {

class Following {
 public:
  // `target` is the primary's last index when it attached.
  Following(Store& store, Session& session, LogIndex target)
      : store_(store), session_(session), target_(target) {
    store_.lines().Forget();
  }

  [[nodiscard]] Session& session() const { return session_; }
  // Whether the primary has begun to send it entries, which may have to wait for a snapshot.
  [[nodiscard]] bool matched() const { return matched_; }

  // Fails, with nothing changed, if it does not fit the log.
  Result<> OnAppend(Append append);
  // Tells the primary, if there is anything new to tell.
  void Acknowledge();

 private:
  Store& store_;
  Session& session_;
  LogIndex target_;
  // Until the first Append, the end of this log may differ from the primary's.
  bool matched_ = false;
  std::optional<Ack> sent_;
};

}  // namespace neap::replication
