// purge/archived.h: what the archive may still have of a database, as reports and receipts tell it.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "purge/places.h"

namespace neap::purge {

struct Archived {
  DbId id{};
  std::string database;
  std::string url;
  Bound bound{Place::kArchive};  // By the database's time.
  // The rest are times of day. Whatever was deleted before this has left the hosts and the archive.
  Instant through = kUnknown;
  // When all that has left the hosts so far is due to have left the archive.
  std::optional<Instant> until;
  Duration late_by{};
  std::string trouble;

  [[nodiscard]] std::string Clause() const;
};

}  // namespace neap::purge
