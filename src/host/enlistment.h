// host/enlistment.h: takes a host's name for this process, and keeps the catalog told of it.
#pragma once

#include "catalog/directory.h"
#include "catalog/incarnation.h"
#include "rpc/dialer.h"

namespace neap::host {

// Each step waits for the catalog for as long as that takes. Call them in order.
class Enlistment {
 public:
  Enlistment(io::Runtime& runtime, io::Network& network, catalog::Catalog& catalog,
             catalog::Directory& directory, catalog::Node self, catalog::ClusterId cluster);

  // Supersedes the host's last start. Fails if that one is still serving at another address.
  Task<Result<>> Begin();
  // Publishes the host's addresses, so call it once they are listened on.
  // A catalog that was lost goes by `recalled`, the host's own copy of its entry.
  Task<> Register(std::optional<catalog::Node> recalled);
  // Returns when a later start has superseded this one.
  Task<Error> Keep();

  [[nodiscard]] catalog::Incarnation& incarnation() { return incarnation_; }

 private:
  Task<bool> ServesAt(Address address);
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
