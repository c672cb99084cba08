#include "catalog/registration.h"

#include <spdlog/spdlog.h>

#include "catalog/machines.h"

namespace neap::catalog {

Task<Result<>> Registration::Register() {
  const io::Consensus& etcd = catalog_.consensus();
  // A fleet's etcd is on several machines, so its workers need not list the nodes.
  if (runtime_.format() >= Format::kV6 && WhollyOnOneMachine({}, etcd, runtime_.format())) {
    NEAP_CO_LET(auto nodes, co_await catalog_.ListNodes());
    if (WhollyOnOneMachine(nodes, etcd, runtime_.format())) {
      nodes[self_.name] = self_;
      NEAP_CO_TRY(CheckNotMixed(nodes, etcd.Addresses()));
    }
  }
  co_return co_await catalog_.Register(self_);
}

Task<> Registration::Keep(Directory& directory) {
  // The last process's withdrawal may land after this one has registered.
  const auto withdrawn = [&] {
    const Node* const listed = directory.Find(self_.name);
    return listed != nullptr && listed->draining;
  };
  co_await directory.WaitReady();
  while (true) {
    const std::uint64_t listings = directory.listings();
    for (std::set<ErrorKind> warned;;) {
      const Result<> registered = co_await Register();
      if (registered) break;
      if (warned.insert(registered.error().kind).second) {
        spdlog::warn("cannot register yet: {}", registered.error().message);
      }
      co_await io::Sleep(runtime_, runtime_.random().Between(200ms, 1s));
    }
    done_ = true;
    if (withdrawn()) co_await io::WaitAtMost(runtime_, 1s, directory.changed());
    while (!withdrawn() && (directory.listings() == listings || directory.Removed(self_.name))) {
      co_await directory.changed().Wait();
    }
  }
}

Task<> Registration::Withdraw() {
  scope_.Cancel();
  std::ignore = co_await io::WithTimeout(runtime_, 1s, catalog_.SetDraining(self_.name, true));
}

}  // namespace neap::catalog
