// As on one machine, where no clock outvotes a wrong one.
#pragma once

#include "tests/host/cluster.h"

namespace neap::host {

inline void SetEveryClocksError(Cluster& cluster, std::size_t hosts, Duration error) {
  cluster.world().consensus().SetOwnClock(false);
  cluster.worker().runtime().SetClockError(error);
  for (std::size_t host = 0; host < hosts; ++host)
    cluster.machine(host).runtime().SetClockError(error);
}

}  // namespace neap::host
