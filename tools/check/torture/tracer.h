// tools/check/torture/tracer.h: prints the diagnostic log with the true time and the machine of
// each line.
#pragma once

#include "torture/cluster.h"

namespace neap::torture {

// Takes over spdlog's default logger while it lives.
class Tracer {
 public:
  Tracer(sim::World& world, bool on);
  Tracer(const Tracer&) = delete;
  Tracer& operator=(const Tracer&) = delete;
  ~Tracer();
};

// Logs the state of every replica.
void TraceReplicas(const Cluster& cluster);

}  // namespace neap::torture
