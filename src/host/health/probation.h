// host/health/probation.h: keeps a host that dies again and again from leading, for longer each
// time.
//
// A file counts the host's starts. It is removed once the host has stayed up, or stops in order.
#pragma once

#include <cstdint>

#include "io/disk.h"
#include "replication/replicas.h"

namespace neap::host {

class Probation {
 public:
  explicit Probation(replication::Replicas& replicas) : replicas_(replicas) {}

  // Counts this start. Only databases' preferences rest on the count, so errors are ignored.
  Task<> Begin(io::Disk& disk);
  // For a host that is stopping in order.
  Task<> Forgive();

  // How many of its latest lives, one after the other, were cut short soon after they began.
  [[nodiscard]] std::uint64_t deaths() const { return deaths_; }

  // One death is an accident.
  static constexpr std::uint64_t kLeastDeaths = 2;

 private:
  Task<> Serve();
  Task<Result<>> Store(std::uint64_t starts);
  void SetUnproven(bool unproven);

  replication::Replicas& replicas_;
  io::Disk* disk_ = nullptr;
  std::uint64_t deaths_ = 0;
  Scope scope_;
};

}  // namespace neap::host
