#include "replication/override.h"

#include <algorithm>

namespace neap::replication {

bool Covers(const catalog::LossTerms& terms, const NodeName& survivor, std::uint64_t missing_files,
            const LogEnds& logs) {
  const auto shown = [&](const NodeName& host) {
    const auto log = std::ranges::find(terms.logs, host, &catalog::LossTerms::Log::host);
    return log == terms.logs.end() ? Position{} : Position{log->epoch, log->index};
  };
  const auto kept = logs.find(survivor);
  return kept != logs.end() && kept->second == shown(survivor) &&
         missing_files <= terms.missing_files && std::ranges::all_of(logs, [&](const auto& log) {
           return log.second <= std::max(kept->second, shown(log.first));
         });
}

}  // namespace neap::replication
