#include "admin/lost_folders.h"

#include <algorithm>
#include <array>

#include "purge/former_folders.h"

namespace neap::admin {
namespace {

constexpr std::size_t kAtOnce = 64;

std::optional<Displacement> Judge(const NodeName& host, const catalog::Folders& noted,
                                  const Survey& survey) {
  if (std::ranges::count(noted.given_up, catalog::kUnnamedFolder) > 0) return std::nullopt;
  const auto superseded = [&](const DatabaseView& view) {
    return !view.in_catalog && purge::AnySuperseded(view.record, host, noted.used);
  };
  if (std::ranges::any_of(survey.databases, superseded)) return Displacement::kOnAnEarlierFolder;
  return noted.came_empty ? std::optional(Displacement::kCameEmpty) : std::nullopt;
}

}  // namespace

Task<Result<Displaced>> FindDisplacedHosts(Cluster& cluster, const Survey& survey) {
  Displaced displaced;
  NEAP_CO_TRY(co_await ForEach(survey.hosts.size(), kAtOnce, [&](std::size_t i) -> Task<Result<>> {
    const NodeName& host = survey.hosts[i].node.name;
    NEAP_CO_LET(const std::optional<catalog::Folders> noted, co_await cluster.Persevere([&] {
      return catalog::ReadFolders(cluster.catalog().consensus(), host);
    }));
    if (const auto how = noted ? Judge(host, *noted, survey) : std::nullopt) displaced[host] = *how;
    co_return {};
  }));
  co_return displaced;
}

void NoteLostFolders(catalog::Database& record, const DatabaseView& lost, const Displaced& hosts,
                     Instant now) {
  for (const auto& [host, how] : hosts) {
    const auto replica = lost.replicas.find(host);
    const bool has_it = replica != lost.replicas.end() && replica->second.record;
    if (how == Displacement::kCameEmpty && has_it) continue;
    purge::NoteLeft(record, host, std::array{catalog::kUnnamedFolder}, now);
  }
}

}  // namespace neap::admin
