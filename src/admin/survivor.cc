#include "admin/survivor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace neap::admin {
namespace {

using host::ReplicaReport;

bool HasLog(const ReplicaReport& replica) { return replica.last.index > 0; }

std::string Contents(const DatabaseView& view, const NodeName& host) {
  const auto found = view.replicas.find(host);
  if (found == view.replicas.end()) {
    return std::ranges::count(view.away, host) > 0 ? "does not answer" : "has nothing";
  }
  const ReplicaReport& replica = found->second;
  if (!HasLog(replica)) {
    if (replica.stored_files == 0) return "has nothing";
    return fmt::format("has {} files, but no log to say what they are", replica.stored_files);
  }
  return fmt::format(
      "has the log to entry {} of epoch {}, and {} of files, {} of them missing or damaged",
      replica.last.index, replica.last.epoch, FormatSize(replica.bytes),
      replica.missing_files == 0 ? "none" : std::to_string(replica.missing_files));
}

std::string_view Fate(const DatabaseView& view, const NodeName& host, const NodeName& survivor) {
  const ReplicaReport& kept = view.replicas.at(survivor);
  if (host == survivor) {
    return kept.missing_files == 0 ? ". It is kept"
                                   : ". It is kept, and their keys are lost unless a peer has them";
  }
  if (std::ranges::count(view.away, host) > 0) return ". Writes that only it has are lost";
  const auto other = view.replicas.find(host);
  if (other == view.replicas.end()) return "";
  if (!HasLog(kept) && (HasLog(other->second) || other->second.stored_files > 0)) {
    return ". ALL OF THAT IS ERASED";
  }
  return other->second.last > kept.last ? ". ITS LATER WRITES ARE ERASED" : "";
}

}  // namespace

Result<NodeName> ChooseSurvivor(const DatabaseView& view, const std::optional<NodeName>& chosen) {
  const catalog::Database& record = view.record;
  if (view.primary() != nullptr || record.config.in_sync.empty()) {
    return Fail(ErrorKind::kInvalid, "accepting loss would not help '{}': {}", record.name,
                view.serving() ? "it is serving" : view.WhyNotServing());
  }
  std::vector<NodeName> candidates = Members(record);
  std::erase_if(candidates, [&](const NodeName& host) {
    return !view.replicas.contains(host) || (chosen && host != *chosen);
  });
  if (candidates.empty()) {
    return Fail(ErrorKind::kInvalid, "no replica of '{}' answers{}", record.name,
                chosen ? " on " + *chosen : "");
  }
  if (chosen) return *chosen;

  NodeName latest = std::ranges::max(candidates, {}, [&](const NodeName& host) {
    const ReplicaReport& replica = view.replicas.at(host);
    return std::pair(replica.last, -static_cast<std::int64_t>(replica.missing_files));
  });
  const ReplicaReport& best = view.replicas.at(latest);
  // One that was still catching up has the latest log, and perhaps little else.
  const bool rivalled = std::ranges::any_of(candidates, [&](const NodeName& host) {
    const ReplicaReport& other = view.replicas.at(host);
    return HasLog(other) && other.missing_files < best.missing_files;
  });
  if (HasLog(best) && !rivalled) return latest;
  return Fail(
      ErrorKind::kInvalid,
      "no replica of '{}' is plainly the one to keep, so name one with --on. If it were {}:\n{}",
      record.name, latest, DescribeLoss(view, latest));
}

std::string DescribeLoss(const DatabaseView& view, const NodeName& survivor) {
  std::string text;
  for (const NodeName& host : Members(view.record)) {
    text += fmt::format("  {} {}{}.\n", host, Contents(view, host), Fate(view, host, survivor));
  }
  return text;
}

}  // namespace neap::admin
