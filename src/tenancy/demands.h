// tenancy/demands.h: divides a database's limit on operations among its partitions, by demand.
#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace neap::tenancy {

class Demands {
 public:
  // A demand counts for this long, and so does the share that answered it.
  static constexpr Duration kLease = 2s;

  // Notes what the partition wants, and returns its share, which is at least 1. If all of them want
  // more than the limit, the largest demands are cut to one level.
  [[nodiscard]] std::uint64_t Share(std::uint64_t limit_per_s, DbId partition,
                                    std::uint64_t wanted_per_s, Uptime now);

 private:
  struct Demand {
    std::uint64_t per_s = 0;
    Uptime ends;
  };

  std::map<DbId, Demand> demands_;
};

}  // namespace neap::tenancy
