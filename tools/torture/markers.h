// tools/torture/markers.h: unique bytes that are written, deleted in each way, and then looked for
// on every disk.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "torture/cluster.h"

namespace neap::torture {

class Markers {
 public:
  explicit Markers(Cluster& cluster) : cluster_(cluster), runtime_(cluster.outside().runtime()) {}

  // Each database has one more family than `tenant.families`, which only FLUSHDB's markers use.
  void Start(const Tenant& tenant) { planters_.Spawn(Plant(tenant)); }
  void Stop() { planters_.Cancel(); }

  // Fails if a running host has anything that was deleted before its purged_through.
  [[nodiscard]] Result<> CheckClaims();
  // Fails if any disk has anything that was deleted before `time`.
  [[nodiscard]] Result<> CheckGone(Instant time);
  [[nodiscard]] std::size_t purged() const { return purged_; }

 private:
  struct Deleted {
    DbId database;
    std::string bytes;
    std::string what;
    Instant when;                   // No earlier than the deletion.
    std::set<const Node*> vouched;  // The hosts that have claimed, rightly, to be rid of it.
  };

  Task<> Plant(Tenant tenant);
  Task<Result<>> PlantOne(const Tenant& tenant);
  std::string RandomWord();
  static Result<> CheckAbsent(const Deleted& marker, const Node& host, std::string_view promise);

  Cluster& cluster_;
  io::Runtime& runtime_;
  std::vector<Deleted> deleted_;
  std::size_t purged_ = 0;
  Scope planters_;
};

}  // namespace neap::torture
