// tools/check/torture/archives.h: has the archive on, in a store that fails. Restores are checked
// against the history, and what is said to be erased is looked for in the decrypted objects.
#pragma once

#include "archive/api.h"
#include "audit/workload.h"
#include "torture/desk.h"
#include "torture/markers.h"
#include "torture/rewinds.h"

namespace neap::torture {

class Archives {
 public:
  Archives(Cluster& cluster, audit::Workload& workload, Markers& markers, Operator& colleague);

  void Start();
  // The store works from then on.
  void Stop();
  // Once the cluster has settled.
  Task<Result<>> TidyUp() { return rewinds_.TidyUp(); }
  // After that, the archive must catch up, restore the present, and erase.
  Task<Result<>> Conclude();

  [[nodiscard]] const Result<>& verdict() const { return verdict_ ? rewinds_.verdict() : verdict_; }

 private:
  Task<> Work();
  Task<> DisturbStore();
  void Harm(const std::string& name);
  Task<> HarmObjects();
  void HarmPresentOfRewound();
  Task<> WatchBucket();
  Task<Result<>> Restore(const Tenant& tenant, std::optional<Instant> at, bool is_present);
  Task<Result<>> Erase(const Tenant& tenant);
  Task<Result<>> CheckClaim(const Tenant& tenant);
  Task<Result<>> Verify(const Tenant& tenant);
  Task<Result<>> AwaitCaughtUp(const Tenant& tenant);
  [[nodiscard]] Result<> CheckNewestIsWhole(const Tenant& tenant) const;
  [[nodiscard]] Result<> CheckGone(const Tenant& tenant, Instant before,
                                   std::string_view claim) const;
  void Note(Result<> result);

  Cluster& cluster_;
  audit::Workload& workload_;
  Markers& markers_;
  io::Runtime& runtime_;
  Random& random_;
  Desk desk_{cluster_};
  Rewinds rewinds_;
  bool wanted_;
  bool harms_ = false;
  bool on_ = false;
  int copies_ = 0;
  Result<> verdict_;
  Scope watching_;
  Scope scope_;
};

}  // namespace neap::torture
