// redis/script/sandboxes.h: a host's idle sandboxes. Each has compiled some of one database's
// scripts, and runs no other's.
#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "base/ids.h"

namespace neap::redis::script {

class Sandbox;

class Sandboxes {
 public:
  Sandboxes();
  ~Sandboxes();

  [[nodiscard]] std::unique_ptr<Sandbox> Take(DbId db);
  void Keep(DbId db, std::unique_ptr<Sandbox> sandbox);

 private:
  std::deque<std::pair<DbId, std::unique_ptr<Sandbox>>> idle_;  // The last used comes first.
  std::size_t memory_bytes_ = 0;
};

}  // namespace neap::redis::script
