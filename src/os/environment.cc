#include "os/environment.h"

#include "os/limits.h"

#include "os/etcd.h"

namespace neap::os {

Environment::Environment() = default;
Environment::~Environment() = default;

Result<std::unique_ptr<Environment>> Environment::Open(const Access& access) {
  RaiseOpenFileLimit();
  NEAP_LET(auto endpoints, ParseEndpoints(access.etcd));
  std::unique_ptr<Environment> made(new Environment);
  made->runtime_.set_format(kOldestLiveFormat);  // Until it learns that the cluster is further on.
  NEAP_LET(made->network_, Network::Open(made->runtime_, access));
  made->etcd_ = std::make_unique<Etcd>(made->runtime_, *made->network_, std::move(endpoints));
  return made;
}

io::Consensus& Environment::consensus() { return *etcd_; }

}  // namespace neap::os
