// A simulated cluster with the database "acme", and an operator on a machine of their own.
#pragma once

#include <gtest/gtest.h>

#include "admin/backup.h"
#include "admin/creating.h"
#include "admin/erasing.h"
#include "admin/placing.h"
#include "admin/proof.h"
#include "tests/host/cluster.h"

namespace neap::admin {

class Rig : public host::Cluster {
 public:
  static constexpr std::size_t kHosts = 5;
  static constexpr std::size_t kKeys = 200;

  explicit Rig(std::uint64_t seed = 1, std::uint32_t shards = DefaultShards())
      : host::Cluster(kHosts, seed, shards) {
    Reconnect();
  }

  [[nodiscard]] sim::Machine& desk() { return desk_; }
  [[nodiscard]] admin::Cluster& admin() { return *admin_; }

  // A new process on the operator's machine.
  void Reconnect(admin::Cluster::Options options = {}) {
    admin_ = &desk_.Start<admin::Cluster>(desk_.runtime(), desk_.network(), desk_.consensus(),
                                          std::move(options));
    NEAP_CHECK(world().Run(admin_->Connect(10s)));
  }

  template <class T>
  T Must(Task<Result<T>> operation) {
    Result<T> result = world().Run(std::move(operation));
    if (!result) ADD_FAILURE() << result.error().message;
    return std::move(result).value();
  }
  void Must(Task<Result<>> operation) {
    if (const Result<> result = world().Run(std::move(operation)); !result) {
      ADD_FAILURE() << result.error().message;
    }
  }

  DatabaseView Show(const std::string& name) {
    return world().Run(Prove(admin(), Must(SurveyDatabase(admin(), name))));
  }
  // The figure of `last_proved`, as `db show` gives it.
  Instant LastProved(const std::string& name) {
    return Show(name).Account().LastProved().value_or(catalog::PurgeProof{}).purged_through;
  }

  // For tests of clocks, which must not pass only because some host is away.
  Instant MostClaimed(const std::string& name) {
    const DatabaseView view = Show(name);
    const purge::Account account = view.Account();
    return std::max({view.PurgedThrough(), account.Through(),
                     account.LastProved().value_or(catalog::PurgeProof{}).purged_through});
  }

  void RestartEverything() {
    for (std::size_t host = 0; host < kHosts; ++host) machine(host).LosePower();
    for (std::size_t host = 0; host < kHosts; ++host) Start(host);
  }

 private:
  sim::Machine& desk_ = world().AddMachine("desk");
  admin::Cluster* admin_ = nullptr;
};

}  // namespace neap::admin
