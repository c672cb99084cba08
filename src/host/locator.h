// host/locator.h: finds a database's record by its name, with or without the catalog.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/replicas.h"

namespace neap::host {

// What a host knows of a database that its tenants use. Their connections share it.
struct Route {
  // Takes the record if it is newer, and says whether it was.
  bool Learn(const catalog::Database& heard);

  catalog::Database record;
  Uptime looked_up{};
};

class Locator {
 public:
  explicit Locator(replication::Replicas& replicas)
      : replicas_(replicas), context_(replicas.context()) {}

  // A member's record follows the catalog a moment behind. If that is not enough, ask for `fresh`.
  // kNotFound if there is no such database.
  Task<Result<std::shared_ptr<Route>>> Find(std::string name, bool fresh);
  // Likewise, but content with an answer from a moment ago.
  Task<Result<std::shared_ptr<Route>>> FindRecent(std::string name);
  // Asks the catalog, unless that was done a moment ago.
  Task<> Refresh(Route& route);

 private:
  Task<Result<catalog::Database>> Look(std::string name);
  [[nodiscard]] Result<std::shared_ptr<Route>> Remember(const catalog::Database& record);
  Task<Result<catalog::Database>> AskCatalog(std::string name);
  Task<bool> CatalogIsWhole();
  [[nodiscard]] Duration SearchPatience() const;
  [[nodiscard]] bool CatalogGivenUp() const;
  [[nodiscard]] std::vector<NodeName> WhomToAsk(const std::string& name) const;
  Task<Result<catalog::Database>> AskHosts(std::string name);

  replication::Replicas& replicas_;
  replication::Context& context_;
  std::map<std::string, std::shared_ptr<Route>> routes_;
  // After the catalog has failed one, requests do not wait for it for a while.
  Uptime look_after_{};
  Uptime refresh_after_{};
  std::optional<Uptime> unanswered_since_;
  // Anyone can ask for a name that does not exist, and every host would then be asked.
  Semaphore searches_{4};
  Scope scope_;
};

}  // namespace neap::host
