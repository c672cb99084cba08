// host/enlistment.h: takes a host's name for this process, and keeps the catalog told of it.
#pragma once

#include <functional>

#include "catalog/directory.h"
#include "catalog/incarnation.h"
#include "rpc/dialer.h"

namespace neap::host {

// Each step waits for the catalog for as long as that takes. Call them in order.
class Enlistment {
 public:
  Enlistment(io::Runtime& runtime, io::Network& network, catalog::Catalog& catalog,
             catalog::Directory& directory, catalog::Node self, catalog::ClusterId cluster);

  // Whether the host's folders have a replica of the database that could lead it.
  using CouldLead = std::function<Task<bool>(DbId)>;

  // Supersedes the host's last start. Fails if that one is still serving at another address. If it
  // may be, and has a database's only replica, this waits, unless it was at `stopped_at`.
  Task<Result<>> Begin(CouldLead could_lead, Address stopped_at);
  // Publishes the host's addresses, so call it once they are listened on.
  Task<> Register();
  // Returns when a later start has superseded this one.
  Task<Error> Keep();

  [[nodiscard]] catalog::Incarnation& incarnation() { return incarnation_; }

 private:
  enum class Sign : std::uint8_t { kServing, kGone, kNone };

  Task<Sign> LookFor(Address address);
  Task<bool> Refuses(Address address);
  Task<Result<>> CheckHasNoOnlyCopy(const CouldLead& could_lead);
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
};

}  // namespace neap::host
