#include "catalog/namesakes.h"

#include <algorithm>

namespace neap::catalog {

bool Succeeds(const Database& later, DbId earlier) {
  return std::ranges::count(later.predecessors, earlier) > 0;
}

bool Newer(const Database& one, const Database& other) {
  if (one.id == other.id) return one.version > other.version;
  // Format 1 lists no predecessors, and later ones only the last few.
  return !Succeeds(other, one.id) && (Succeeds(one, other.id) || one.created > other.created);
}

}  // namespace neap::catalog
