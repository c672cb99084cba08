#include "cli/dashboard/listings.h"

#include <algorithm>

namespace neap::cli::dashboard {

const Listing& Listings::Keep(std::vector<DbId> databases) {
  const auto same = std::ranges::find(kept_, databases, &Listing::databases);
  if (same != kept_.end()) return *Use(same->number);
  if (kept_.size() == kMostKept) kept_.pop_back();
  return kept_.emplace_front(++last_number_, std::move(databases));
}

const Listing* Listings::Use(std::uint64_t number) {
  const auto found = std::ranges::find(kept_, number, &Listing::number);
  if (found == kept_.end()) return nullptr;
  kept_.splice(kept_.begin(), kept_, found);
  return &*found;
}

}  // namespace neap::cli::dashboard
