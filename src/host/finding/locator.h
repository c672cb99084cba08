// host/finding/locator.h: finds a database's record by its name, with or without the catalog.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "host/finding/relay.h"
#include "host/finding/search.h"
#include "host/routing/absence.h"
#include "replication/replicas.h"

namespace neap::host {

// What a host knows of a database that its tenants use. Their connections share it.
struct Route {
  // Takes the record if it is newer, and says whether it was.
  bool Learn(const catalog::Database& heard);

  catalog::Database record;
  Uptime looked_up{};
  bool from_catalog = false;  // When it was last looked up.
  bool used = false;          // Someone has given its password here.
  bool sought = false;        // The hosts are being asked for it, or were a moment ago.
  // A rewind has replaced it. Or it was dropped, and its connections have had time to hear so.
  bool shut = false;
};

// How hard to look for a name.
enum class Effort : std::uint8_t {
  kMember,    // A member's record will do. It follows the catalog a moment behind.
  kUsual,     // The catalog's, or failing that the newest that its hosts have.
  kNamesake,  // The catalog is away. All hosts are asked for another database of that name.
};

class Locator {
 public:
  explicit Locator(replication::Replicas& replicas)
      : replicas_(replicas), context_(replicas.context()) {}

  void Serve(rpc::Handlers& handlers) {
    relay_.Serve(handlers);
    search_.Serve(handlers);
  }

  // The least that could find it.
  [[nodiscard]] Effort FirstEffort(const std::string& name) const;
  // kNotFound if there is no such database.
  Task<Result<std::shared_ptr<Route>>> Find(std::string name, Effort effort);
  // Likewise, but content with an answer from a moment ago.
  Task<Result<std::shared_ptr<Route>>> FindRecent(std::string name);
  // Asks the catalog, unless that was done a moment ago. If that fails it begins to ask the hosts.
  Task<> Refresh(std::shared_ptr<Route> route);
  void RefreshSoon(std::shared_ptr<Route> route) { scope_.Spawn(Refresh(std::move(route))); }
  // Until then the catalog counts as slow. What one of a host's loops finds goes for all.
  [[nodiscard]] Uptime slow_until() const { return slow_until_; }
  void NoteSlowUntil(Uptime time) { slow_until_ = std::max(slow_until_, time); }

 private:
  using Wanted = Search::Wanted;
  struct Answers {
    std::optional<catalog::Database> newest;
    std::size_t answered = 0;  // With any record, or with none.
    std::size_t holders = 0;   // Of a record that was wanted.
  };

  // This host's replica, unless its name is known to have gone to another database.
  [[nodiscard]] const replication::Replica* Own(const std::string& name) const;
  Task<Result<catalog::Database>> AskMember(std::string name);
  Task<Result<std::shared_ptr<Route>>> LookPastRewind(std::string name);
  Task<Result<std::shared_ptr<Route>>> Look(std::string name);
  Task<Result<std::shared_ptr<Route>>> FindNamesake(std::string name);
  Task<Result<catalog::Database>> Reread(std::shared_ptr<Route> route);
  Task<> Seek(std::shared_ptr<Route> route);
  [[nodiscard]] Result<std::shared_ptr<Route>> Remember(const catalog::Database& record,
                                                        bool from_catalog = false);
  void NoteAsked();
  // Sets `lacked` once all that is left is to show that the catalog can be believed.
  Task<Result<catalog::Database>> AskCatalog(std::string name, std::shared_ptr<bool> lacked);
  [[nodiscard]] Duration SearchPatience() const;
  [[nodiscard]] bool CatalogGivenUp() const;
  [[nodiscard]] bool CatalogOnlySlow() const;
  Task<Result<catalog::Database>> NoteIfLate(Task<Result<catalog::Database>> lookup);
  Task<Answers> AskHosts(std::vector<NodeName> hosts, std::string name, Wanted wanted);
  Task<std::optional<catalog::Database>> AskController(std::string name);
  Task<std::optional<catalog::Database>> AskAllHosts(std::string name, Wanted wanted);
  Task<std::optional<catalog::Database>> AskAround(std::string name);

  replication::Replicas& replicas_;
  replication::Context& context_;
  Relay relay_{context_, context_.catalog.consensus()};
  catalog::Catalog catalog_{context_.runtime, relay_};
  Absence absence_{replicas_, relay_};
  Search search_{replicas_};
  std::map<std::string, std::shared_ptr<Route>> routes_;
  std::set<DbId> superseded_;
  // After the catalog has failed one, requests do not wait for it for a while.
  Uptime look_after_{};
  Uptime refresh_after_{};
  Uptime ask_controller_after_{};
  Uptime slow_until_{};
  std::optional<Uptime> unanswered_since_;
  // Anyone can ask for a name that does not exist, and every host would then be asked.
  Semaphore searches_{4};
  Scope scope_;
};

}  // namespace neap::host
