#include "os/environment.h"

#include <sys/resource.h>

#include "os/etcd.h"

namespace neap::os {
namespace {

// The usual soft limit of 1,024 is there only for programs that use select().
void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

Environment::Environment() = default;
Environment::~Environment() = default;

Result<std::unique_ptr<Environment>> Environment::Open(const Access& access) {
  RaiseOpenFileLimit();
  NEAP_LET(auto endpoints, ParseEndpoints(access.etcd));
  std::unique_ptr<Environment> made(new Environment);
  NEAP_LET(made->network_, Network::Open(made->runtime_, access));
  made->etcd_ = std::make_unique<Etcd>(made->runtime_, *made->network_, std::move(endpoints));
  return made;
}

io::Consensus& Environment::consensus() { return *etcd_; }

}  // namespace neap::os
