// cli/serve/spending_metrics.h: a host's or a worker's books of the pool's work, as metrics.
#pragma once

#include <string>

#include "cli/serve/metrics.h"
#include "pool/ledger.h"

namespace neap::cli {

inline void AddSpending(Metrics& metrics, const pool::Spending& spending) {
  for (const auto& [name, amount] : pool::kKindsOfWork) {
    const prometheus::Labels kind = {{"kind", std::string(name)}};
    metrics.Gauge("pool_load_bytes_per_second", "The input that its jobs have lately taken.",
                  spending.bytes_per_s.*amount, kind);
    metrics.Count("pool_input_bytes", "The same, since it started.", spending.bytes.*amount, kind);
  }
  metrics.Gauge("pool_load_seen_ratio", "How much of the load's window it has been running for.",
                spending.seen);
  metrics.Gauge("spared_load_bytes_per_second",
                "Periodic rewrites that other jobs or expiry spare.", spending.spared_bytes_per_s);
}

}  // namespace neap::cli
