// audit/queues.h: jobs that are pushed on lists and taken by blocked clients, and an account of
// them.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "audit/plan.h"
#include "redis/client.h"

namespace neap::audit {

// One queue is emptied by BRPOP, and the other by BLMOVE to a third list.
class Queues {
 public:
  Queues(io::Runtime& runtime, io::Network& network, std::vector<Address> hosts, Tenant tenant,
         Duration patience);

  void Start(Scope& scope);
  // Once the clients have stopped. Fails with kDamaged if a job was lost, made up, or given twice.
  Task<Result<>> Check();

 private:
  enum Kind : std::uint8_t { kPopped, kMoved };
  struct Queue {
    std::string key;
    std::map<std::string, Outcome> pushed;
    std::vector<std::string> taken;
    std::size_t unknown_takes = 0;
  };

  [[nodiscard]] const Address& AnyHost();
  Task<> RunClient(Kind kind, bool produces);
  Task<Result<>> Produce(redis::Client& client, Queue& queue);
  Task<Result<>> Consume(redis::Client& client, Kind kind);

  io::Runtime& runtime_;
  io::Network& network_;
  std::vector<Address> hosts_;
  std::size_t checks_ = 0;
  Tenant tenant_;
  Duration patience_;
  std::array<Queue, 2> queues_{{{"Popped"}, {"Moved"}}};
};

}  // namespace neap::audit
