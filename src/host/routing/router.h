// host/routing/router.h: takes tenants' commands to their database's primary, on this host or
// another.
//
// It sends a write again only after hearing that it was not logged.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/password.h"
#include "host/finding/locator.h"
#include "host/finding/logins.h"
#include "host/reports/slot_samples.h"
#include "host/routing/call_backs.h"
#include "host/routing/client_lists.h"
#include "host/routing/couriers.h"
#include "host/routing/cursor_search.h"
#include "host/routing/fences.h"
#include "host/routing/limit_shares.h"
#include "host/routing/outcomes.h"
#include "host/routing/partition_routes.h"
#include "io/patience.h"
#include "redis/backend.h"
#include "redis/cursors.h"
#include "redis/script/sandboxes.h"
#include "tenancy/rations.h"
#include "tenancy/tab.h"

namespace neap::host {

class Router final : public redis::Backend {
 public:
  Router(replication::Replicas& replicas, tenancy::Shares& shares, CallBacks& call_backs,
         Switchboard& switchboard)
      : replicas_(replicas),
        context_(replicas.context()),
        locator_(replicas),
        passwords_(context_.runtime),
        shares_(shares),
        call_backs_(call_backs),
        switchboard_(switchboard) {}

  // Takes what other hosts forward.
  void Serve(rpc::Handlers& handlers);
  // Before the host exits: lets what has been forwarded so far wait for its ration, and be
  // answered.
  Task<> Drain();
  [[nodiscard]] Couriers& couriers() { return couriers_; }

  Task<Result<std::unique_ptr<redis::Tenant>>> LogIn(std::string database,
                                                     std::string password) override;
  Task<Result<redis::Whereabouts>> Locate(std::string database, DbId id) override;
  Task<Result<std::string>> ListClientsElsewhere(DbId id, redis::ClientQuery query) override {
    return host::ListClientsElsewhere(context_, switchboard_, {id, query});
  }
  [[nodiscard]] redis::Cursors& cursors() override { return cursors_; }
  Task<> FetchCursor(DbId id, FamilyIndex family, std::uint64_t cursor) override {
    return host::FetchCursor(context_, switchboard_, cursors_, {id, family, cursor});
  }
  [[nodiscard]] std::optional<redis::Glanced> Glance(DbId db, const redis::Batch& batch,
                                                     engine::GlanceDepth depth,
                                                     std::string& out) const override;
  void Confirm(DbId db, std::uint64_t mark, Instant right_until,
               std::function<void(bool)> told) override;
  void OnGlanced(DbId db) override;
  [[nodiscard]] Locator& locator() { return locator_; }
  [[nodiscard]] static rpc::Type forward_type() { return Forward::kType; }

 private:
  class Way;
  class Tenant;

  // From a host that is not the primary. Nothing was logged.
  struct Redirect {
    std::string obstacle;
    // One or none. An optional has the same encoding, but would keep room for the record several
    // times over in each request that is in flight.
    std::vector<catalog::Database> record;
  };
  struct Forwarded {
    static constexpr bool kMayBeOvertaken = true;

    std::optional<Redirect> redirect;
    Bytes result;
  };
  struct Forward {
    static constexpr rpc::Type kType = 70;
    static constexpr bool kAdvisory = true;
    static constexpr bool kMayBeOvertaken = true;
    static constexpr std::size_t kFieldsInV4 = 4;
    static constexpr std::size_t kFieldsInV6 = 6;
    using Reply = Forwarded;
    // A read is sent again instead.
    [[nodiscard]] bool lasting() const { return batch.writes && heard; }

    DbId id{};
    redis::Batch batch;
    std::optional<Uptime> heard;  // See host/routing/forwarding.h.
    std::optional<Duration> window;
    std::uint64_t request = 0;  // See WriteTag.
    Duration began{};           // How long after `heard` its client began to wait, at the least.
    std::uint64_t client = 0;   // See redis::Caller.
    bool holds_every_key = false;
  };
  // The last two follow one that was passed, and the last kPassedUndeclared.
  enum class Try : std::uint8_t { kFirst, kLater, kSentBack, kHoldingEveryKey };
  // Absent once the batch has run and its result has been appended.
  using Attempt = Result<std::optional<Redirect>>;

  Task<Result<Forwarded>> Answer(rpc::Channel& channel, Forward forward);
  Task<Result<>> Run(Way& way, const redis::Batch& batch, std::string& out, redis::Caller* caller,
                     NodeName* served_by = nullptr);
  Task<Result<>> RunOwn(std::shared_ptr<Route> route, const redis::Batch& batch, std::string& out);
  [[nodiscard]] std::shared_ptr<Way> WayOf(const std::shared_ptr<Route>& route);
  Task<Result<>> Refresh(Way& way, redis::Login login);
  [[nodiscard]] NodeName WhomToTry(const catalog::Database& record,
                                   const replication::Replica* replica, std::size_t misses) const;
  Task<> AwaitNews(DbId id, io::Patience& patience);
  [[nodiscard]] bool JustDialled(const NodeName& host) const;
  Task<Attempt> RunHere(const Way& way, const redis::Batch& batch, std::string& out, Uptime started,
                        redis::Caller* caller);
  Task<Attempt> RunHere(DbId id, const redis::Batch& batch, std::string& out, tenancy::Tab& tab,
                        KeepingFence* fence, const CallBacks::Unlogged* unlogged, bool forwarded);
  [[nodiscard]] Attempt TurnAway(DbId id);
  Task<Attempt> RunAt(NodeName host, const Way& way, const redis::Batch& batch, std::string& out,
                      Try which, Uptime started, redis::Caller* caller);
  Task<Result<>> SendTo(NodeName host, const Way& way, const redis::Batch& batch, std::string& out,
                        Try which, Uptime started, redis::Caller* caller,
                        std::optional<Redirect>& redirect);
  Task<Result<>> AwaitSuccessor(Route& route, NodeName host, std::uint64_t epoch);
  Task<> Recover(Route& route, std::uint64_t epoch, WriteTag tag, Uptime deadline,
                 const redis::Caller* popper, Attempt& attempt, std::string& out);
  Task<Result<Forwarded>> AwaitReply(Route& route, NodeName host, std::uint64_t epoch, WriteTag tag,
                                     Uptime deadline, const redis::Caller* popper);
  Task<Result<Forwarded>> FindReply(Route& route, NodeName host, std::uint64_t epoch, WriteTag tag);

  replication::Replicas& replicas_;
  replication::Context& context_;
  Locator locator_;
  Logins logins_{replicas_, locator_};
  catalog::PasswordChecker passwords_;
  tenancy::Shares& shares_;
  CallBacks& call_backs_;
  Switchboard& switchboard_;
  WriteOrder write_order_{context_.runtime};
  OutcomeFinder outcomes_{replicas_, call_backs_};
  tenancy::Rations rations_;
  LimitShares limit_shares_{replicas_, locator_, rations_};
  // Each forwarded batch has a copy, until its reply has left.
  std::shared_ptr<void> answering_ = std::make_shared<bool>();
  redis::script::Sandboxes sandboxes_;
  redis::Cursors cursors_{context_.runtime, shares_, context_.self};
  SlotSamples slot_samples_{context_.runtime};
  std::map<const Route*, std::weak_ptr<Way>> ways_;
  std::map<DbId, const PartitionRoutes*> mapped_;  // Those that the ways have made.
  Couriers couriers_{replicas_, locator_, std::bind_front(&Router::RunOwn, this)};
};

}  // namespace neap::host
