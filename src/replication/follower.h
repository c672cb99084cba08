// replication/follower.h: a primary's view of one other member. It attaches the member, again and
// again if need be, and streams the log to it.
#pragma once

#include <memory>
#include <optional>

#include "replication/arrears.h"
#include "replication/store.h"
#include "replication/timing.h"

namespace neap::replication {

class Follower final : Link::Watcher {
 public:
  class Leader {
   public:
    virtual void OnAck() = 0;
    // It attached or detached, or its soundness or its host's condition changed.
    virtual void OnFollowerChanged() = 0;
    virtual void OnRecordHeard(catalog::Database record) = 0;
    // Flushes, if the log would take long to send or replay. False while that is worth waiting for.
    virtual bool Lighten() = 0;
    // Whether it has tenants' requests to answer.
    [[nodiscard]] virtual bool Awaited() const = 0;

   protected:
    ~Leader() = default;
  };

  Follower(Context& context, const Store& store, Leader& leader, NodeName name);

  [[nodiscard]] const NodeName& name() const { return name_; }
  [[nodiscard]] const Link& link() const { return *link_; }
  [[nodiscard]] const std::shared_ptr<Link>& shared_link() const { return link_; }
  [[nodiscard]] const Condition& condition() const { return link_->condition(folder_); }
  // Null unless it is attached.
  [[nodiscard]] rpc::Channel* channel() const { return attached_ ? link_->channel() : nullptr; }
  [[nodiscard]] LogIndex held() const { return ack_.held; }
  [[nodiscard]] bool sound() const { return attached_ && ack_.sound; }
  // When sound() last changed.
  [[nodiscard]] Uptime since() const { return since_; }
  // How long ago it first became sound, since it last attached or was late. One that is not in sync
  // gets an edit before its files, so it is unsound for a moment after every flush, through no
  // fault of its own.
  [[nodiscard]] Duration KeptUpFor() const;
  // It has not been sound for so long that writes should stop waiting for it.
  [[nodiscard]] bool failing() const;
  // See arrears.h.
  [[nodiscard]] bool late() const { return arrears_.Late(context_.runtime.Now()); }
  [[nodiscard]] bool late_for_long() const { return arrears_.LateForLong(context_.runtime.Now()); }
  // Call after any follower's acknowledgement, with the last entry that other copies hold.
  void CompareWith(LogIndex ahead);

  // Sends the entries and the commit that it lacks, as far as the link has room. See Append.
  void Send(std::vector<FileId> lost = {});
  void OnAck(const Ack& ack);
  void OnDetach();
  // Has it fetch the files. It must be attached. The task may outlive the follower.
  Task<Result<Stocked>> Supply(Stock stock) const;
  void OnSupplied() { expelled_ = false; }
  // Its disk refuses files, so it counts as failing until it has caught up again.
  void Expel();
  // Whether writes that grow should wait for room on its disk. It is sent them even once expelled.
  [[nodiscard]] bool short_of_space() const;

  // Whether commits and reads need it. Membership decides.
  bool required = false;

 private:
  void OnLinkChanged() override;
  Task<> Run();
  void FollowShard();
  Task<Result<>> Attach();
  Task<Result<>> SendSnapshot();
  void Update(bool attached, const Ack& ack);
  void WatchArrears();
  void SendLinesSoon();

  Context& context_;
  const Store& store_;
  Leader& leader_;
  NodeName name_;
  std::shared_ptr<Link> link_;

  bool attached_ = false;
  std::uint32_t folder_ = 0;  // On its host.
  Duration restore_patience_ = kSilence;
  LogIndex sent_ = 0;
  Ack ack_;
  Uptime since_;
  std::optional<Uptime> caught_up_;
  bool expelled_ = false;  // And has stored no file since.
  Arrears arrears_;
  engine::LinesCopy::Feed lines_{store_.lines(), [this] { SendLinesSoon(); }};

  io::Timer resume_;
  io::Timer reminder_;
  io::Timer lines_due_{context_.runtime};
  Signal changed_;
  Scope scope_;
};

}  // namespace neap::replication
