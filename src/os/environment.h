// os/environment.h: the real loop, network and etcd client of one process.
//
//   NEAP_LET(auto environment, os::Environment::Open(access));
//   return environment->runtime().Run(Work(environment->network(), environment->consensus()));
#pragma once

#include <memory>

#include "io/consensus.h"

#include "os/access.h"
#include "os/network.h"
#include "os/runtime.h"

namespace neap::os {

class Etcd;

class Environment {
 public:
  // Reads the credentials and raises the limit on open files. Nothing connects until it is used.
  static Result<std::unique_ptr<Environment>> Open(const Access& access);
  ~Environment();

  [[nodiscard]] Runtime& runtime() { return runtime_; }
  [[nodiscard]] Network& network() { return *network_; }
  [[nodiscard]] io::Consensus& consensus();
  [[nodiscard]] Etcd& etcd() { return *etcd_; }

 private:
  Environment();

  Runtime runtime_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Etcd> etcd_;
};

}  // namespace neap::os
