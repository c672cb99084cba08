// host/enlistment.h: takes a host's name for this process, and keeps the catalog told of it.
#pragma once

#include <functional>

#include "catalog/directory.h"
#include "catalog/incarnation.h"
#include "host/log_ends.h"
#include "rpc/dialer.h"

namespace neap::host {

// Whether the host may lead it with no backup, as far as it has heard: one that is cut off misses a
// change to `wanted`.
[[nodiscard]] bool MayLeadAlone(const catalog::Database& record, const NodeName& host);

// Each step waits for the catalog for as long as that takes. Call them in order.
class Enlistment {
 public:
  Enlistment(io::Runtime& runtime, io::Network& network, catalog::Catalog& catalog,
             catalog::Directory& directory, catalog::Node self, catalog::ClusterId cluster);

  // What the host's folders have.
  struct Holdings {
    std::vector<catalog::Seat> labelled;  // For when the catalog has been lost.
    std::function<Task<std::vector<catalog::Database>>()> records;
    std::function<bool(DbId)> could_lead;               // Once `records` has returned.
    std::function<bool(const LogEnd&)> falls_short_of;  // Likewise.
  };

  // Supersedes the host's last start. Fails if that one is still serving at another address. It
  // waits while an earlier start may still run, with an only replica that this one could lead.
  // So it does if such a replica lacks what an earlier start has logged.
  Task<Result<>> Begin(catalog::Successor self, Holdings holdings);
  // Publishes the host's addresses, so call it once they are listened on.
  // A catalog that was lost goes by `recalled`, the host's own copy of its entry.
  Task<> Register(std::optional<catalog::Node> recalled);
  // Returns when a later start has superseded this one.
  Task<Error> Keep();

  [[nodiscard]] catalog::Incarnation& incarnation() { return incarnation_; }

 private:
  Task<bool> ServesAt(Address address);
  void ClearIfVacated(catalog::Tenure& last);
  Task<Result<std::vector<catalog::Database>>> ListOnlyReplicas(const Holdings& holdings);
  Task<Result<std::optional<catalog::Database>>> FindOutdated(const Holdings& holdings);
  void Warn(std::string_view why, std::string_view word);
  Task<> GuardAddress();
  Task<> OutlastCatalog();

  io::Runtime& runtime_;
  io::Network& network_;
  catalog::Catalog& catalog_;
  catalog::Directory& directory_;
  const catalog::Node self_;
  const catalog::ClusterId cluster_;
  catalog::Incarnation incarnation_;
  rpc::Dialer dialer_;
  Uptime warn_at_{};
};

}  // namespace neap::host
