// schedule/load.h: what a worker says about itself. It is all that an engine learns of the pool.
#pragma once

namespace neap::schedule {

// Sent with every refusal and with every finished job. Only Admission writes it, and only this
// part reads it.
struct Load {
  double busy = 0;  // The share of the recent past in which the worker had work, in [0, 1].

  bool operator==(const Load&) const = default;
};

}  // namespace neap::schedule
