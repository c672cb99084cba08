// host/routing/absence.h: whether a name that the catalog lacks is no database's.
//
// A client that is told that its password is wrong does not try again. So a name is called unknown
// only by a catalog that is whole, or by a blank one if every host says that it has nothing.
#pragma once

#include <string>

#include "replication/replicas.h"

namespace neap::host {

class Absence {
 public:
  Absence(replication::Replicas& replicas, io::Consensus& consensus)
      : replicas_(replicas), context_(replicas.context()), consensus_(consensus) {}

  // Begins a read that IsProved may need, so that a slow catalog is waited for once less.
  void Prepare();
  // For a name that the catalog has just been found to lack. It fails if that can't be read.
  Task<Result<bool>> IsProved(std::string name);

 private:
  Task<> FindProof();
  Task<bool> NoHostHasAnything();
  Task<Result<>> CheckHasNothing(NodeName host);

  replication::Replicas& replicas_;
  replication::Context& context_;
  io::Consensus& consensus_;
  std::string proof_;  // For catalog::ReadWholeness.
  Semaphore finding_{1};
  bool prepared_ = false;

  // Anyone can ask for a name that does not exist, so what the hosts have said stands for a moment.
  Semaphore asking_{1};
  Uptime ask_after_{};
  bool none_has_anything_ = false;
  Scope scope_;
};

}  // namespace neap::host
