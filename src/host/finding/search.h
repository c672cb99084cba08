// host/finding/search.h: asks every host for a database by its name, and dials only a few of them.
//
// If each host dialled all the others, a large fleet would do nothing but shake hands. So the hosts
// stand in rows. A host asks its own row itself, and has a scout in each other row ask that. Any
// host can scout, and none keeps anything, so a search depends on no host but those that it seeks.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/namesakes.h"
#include "replication/replicas.h"

namespace neap::host {

struct Sightings {
  std::vector<catalog::Database> records;
  std::vector<NodeName> unheard;
};

// The host answers for itself, and asks `others` in turn.
struct Scout {
  static constexpr rpc::Type kType = 78;
  using Reply = Sightings;
  std::vector<std::string> names;
  std::vector<NodeName> others;
};

class Search {
 public:
  using Wanted = std::function<bool(const catalog::Database&)>;
  struct Outcome {
    std::optional<catalog::Database> newest;
    // If there is none: the hosts that may have it, and that only a scout has tried, if anyone.
    std::vector<NodeName> untried;
  };

  explicit Search(replication::Replicas& replicas)
      : replicas_(replicas), context_(replicas.context()) {}

  void Serve(rpc::Handlers& handlers);

  Task<Outcome> Find(std::string name, Wanted wanted);

 private:
  // One pass over the fleet, for all the names that were waiting when it set out.
  struct Sweep {
    std::set<std::string> names;
    Sightings seen;
    bool over = false;
    Signal advanced;
  };
  struct Row {
    std::vector<NodeName> hosts;  // In the order in which they are asked to scout.
    std::size_t asked = 0;
    bool done = false;
  };

  Task<> SetOutInTurn();
  Task<> Run(std::shared_ptr<Sweep> sweep);
  [[nodiscard]] std::vector<Row> Rows() const;
  Task<Result<Sightings>> Cover(Row& row, std::vector<std::string> names, std::size_t scouts);
  Task<Result<Sightings>> SendScouts(Row& row, std::vector<std::string> names);
  Task<Result<Sightings>> Answer(Scout request);

  replication::Replicas& replicas_;
  replication::Context& context_;
  // Anyone can ask for a name that does not exist.
  Semaphore seats_{1024};
  std::shared_ptr<Sweep> next_;
  Scope sweeps_;
  Scope pacing_;
};

}  // namespace neap::host
