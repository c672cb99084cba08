#include "purge/places.h"

#include <algorithm>

namespace neap::purge {

void Add(Places& places, Place place, std::optional<Instant> through) {
  if (through) places.push_back({place, *through});
}

std::optional<Instant> Least(const Places& places) {
  if (places.empty()) return std::nullopt;
  return std::ranges::min(places, {}, &Bound::through).through;
}

std::string_view NameOf(Place place) {
  switch (place) {
    case Place::kSlices:
      return "slices";
    case Place::kLooseFiles:
      return "old files";
    case Place::kLog:
      return "log";
    case Place::kSetAside:
      return "replica that was set aside";
    case Place::kFailedFolder:
      return "data folder that has failed";
    case Place::kLogSetAside:
      return "log that was set aside";
    case Place::kArchive:
      return "archive";
    case Place::kDisk:
      break;
  }
  return "disk";
}

}  // namespace neap::purge
