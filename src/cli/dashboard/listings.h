// cli/dashboard/listings.h: the results of recent searches, in the order in which they were shown.
//
// That order goes by sizes and states, which keep changing. So later pages are cut from the listing
// that the first page was, and a walk through them meets each database once.
#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "base/ids.h"

namespace neap::cli::dashboard {

struct Listing {
  std::uint64_t number = 0;  // Never 0.
  std::vector<DbId> databases;
};

// What these return is good until the next call.
class Listings {
 public:
  static constexpr std::size_t kMostKept = 32;  // Those that were used last.

  const Listing& Keep(std::vector<DbId> databases);
  // Null if it is no longer kept.
  const Listing* Use(std::uint64_t number);

 private:
  std::list<Listing> kept_;
  std::uint64_t last_number_ = 0;
};

}  // namespace neap::cli::dashboard
