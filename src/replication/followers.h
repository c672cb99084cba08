// replication/followers.h: what a primary's followers allow it, taken together.
#pragma once

#include <list>
#include <vector>

#include "clock/estimate.h"
#include "replication/follower.h"
#include "replication/witnesses.h"

namespace neap::replication {

// Whether one replica is in sync, where a write needs two. Accepting loss brings that about, and
// version 0.5 may have left it so.
[[nodiscard]] inline bool LastCopy(const catalog::Database& record) {
  return record.config.in_sync.size() == 1;
}

class Followers {
 public:
  Followers(Context& context, const Store& store, Follower::Leader& leader);

  [[nodiscard]] auto begin() { return followers_.begin(); }
  [[nodiscard]] auto end() { return followers_.end(); }
  [[nodiscard]] auto begin() const { return followers_.begin(); }
  [[nodiscard]] auto end() const { return followers_.end(); }
  [[nodiscard]] Follower* Find(const NodeName& name);
  // The one that is attached over this channel.
  [[nodiscard]] Follower* Find(const rpc::Channel& channel);

  // Follows the record's members, and requires those in sync. The record must be durable before
  // the next commit, and no change to it may be in doubt. Others that were required stay so.
  void Adopt(const catalog::Database& record);

  // Enough are in sync, and all that are required are attached.
  [[nodiscard]] bool Present() const;
  // The last entry that enough copies hold, if the primary holds it.
  [[nodiscard]] LogIndex Held() const;
  // No other replica can have begun to serve by that time, unless a clock has stood still.
  [[nodiscard]] bool Leased(Uptime at) const;
  // Call it for each read by lease. See Link::Renew.
  void Renew(Uptime now) const;
  // The clocks that the database goes by, beside this host's.
  [[nodiscard]] Witnesses OtherClocks(Uptime now) const;
  // The true time lies between these, if at most one clock is wrong, and this host's have not stood
  // still since it heard the others.
  [[nodiscard]] clock::Reading Hear(clock::Estimate& estimate, clock::OwnClock& own) const;

  // Returns once every required follower has the files, without suspending after it has checked.
  // Files that were made for the purpose `paced` may take about as long as their making was given.
  Task<Result<>> Supply(std::vector<FileInfo> files, files::Purpose paced);
  // Call whenever a follower has changed.
  void Wake() { changed_.NotifyAll(); }

 private:
  Task<Result<Stocked>> OnceExcused(NodeName name);

  Context& context_;
  const Store& store_;
  Follower::Leader& leader_;
  std::list<Follower> followers_;
  // To former members that have yet to erase their copies. One that can't dial has no other way to
  // learn that it may.
  std::vector<std::shared_ptr<Link>> leavers_;
  std::vector<NodeName> in_sync_;
  Signal changed_;
};

}  // namespace neap::replication
