// control/controller.h: every host runs one, and the one named in the catalog does the work.
//
// The name changes only when that host stops answering or is cut off, so the election writes
// nothing in good times. It is no lock: two may work at once for a moment, which is harmless, since
// each decision is a compare-and-swap of one database's `wanted`.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "control/lookout.h"
#include "control/messages.h"
#include "control/steward.h"
#include "rpc/dialer.h"

namespace neap::control {

class Controller {
 public:
  Controller(io::Runtime& runtime, io::Network& network, catalog::Catalog& catalog,
             catalog::Directory& directory, NodeName self);

  // Answers whichever host is in office. `usage` is this host's. `fit` fails
  // with kSystem if its copies should be replaced now.
  static void Serve(
      rpc::Handlers& handlers, std::function<Task<Usage>()> usage,
      std::function<Result<>()> fit = [] { return Result<>(); });

  // Answers for its lookout and its steward, and takes others' tips. It must outlive the handlers'
  // channels.
  void Attend(rpc::Handlers& handlers);
  // While it is in office.
  void TellOfDrops(OnDropped on_dropped) { on_dropped_ = std::move(on_dropped); }

  // The databases that no host can speak for, since none of their in-sync replicas answers. Zero
  // unless this one is in office.
  [[nodiscard]] std::size_t CountUnreachable() const;

 private:
  Task<> Run();
  Task<> HoldOffice();
  Task<> StandBy();
  [[nodiscard]] std::size_t PlaceInLine() const;
  Task<bool> Answers(NodeName host);
  Task<bool> Works(NodeName holder);
  Task<bool> ReachesCatalog();
  Task<std::optional<NodeName>> FindWitness();

  io::Runtime& runtime_;
  catalog::Catalog& catalog_;
  catalog::Directory& directory_;
  NodeName self_;
  NodeName successor_;  // Who last took the office from it.
  Uptime catalog_check_due_{};
  rpc::Dialer dialer_;
  Lookout lookout_{runtime_, dialer_, directory_, self_};
  OnDropped on_dropped_;
  std::optional<Steward> steward_;
  Scope scope_;
};

}  // namespace neap::control
