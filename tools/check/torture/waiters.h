// tools/check/torture/waiters.h: clients that are blocked on lists while their database is split.
//
// Each must be served before the next command, and in its turn. A fault may cost a client its turn,
// so they are for a cluster that has settled.
#pragma once

#include <deque>

#include "redis/client.h"
#include "torture/cluster.h"

namespace neap::torture {

class Waiters {
 public:
  Waiters(Cluster& cluster, std::string database, std::string password)
      : cluster_(cluster), database_(std::move(database)), password_(std::move(password)) {}

  // Has a few clients wait at each of many lists, through any hosts.
  Task<Result<>> Block();
  // Pushes a job for each. It fails with kDamaged if one was passed.
  Task<Result<>> Push();

 private:
  struct Queue {
    std::string key;
    std::deque<redis::Client> clients;  // The producer, and then the workers in their order.
  };

  Task<Result<>> Block(Queue& queue);
  static Task<Result<>> Push(Queue& queue);

  Cluster& cluster_;
  std::string database_;
  std::string password_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  std::deque<Queue> queues_;
};

}  // namespace neap::torture
