#include "purge/archived.h"

#include "base/units.h"

namespace neap::purge {

std::string Archived::Clause() const {
  const std::string why = trouble.empty() ? "" : ": " + trouble;
  if (bound.through == kUnknown)
    return fmt::format("what the archive at {} has of {} is unknown{}", url, database, why);
  std::string clause = fmt::format("the archive at {} has {}", url, database);
  if (through != kUnknown) clause += ", but nothing deleted before " + FormatTime(through);
  if (late_by > 0s) {
    clause += fmt::format(", and is {} late in erasing", FormatDuration(late_by));
  } else if (until) {
    clause += ", and is due to erase what has left the hosts by " + FormatTime(*until);
  }
  return clause + why;
}

}  // namespace neap::purge
