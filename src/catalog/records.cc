#include "catalog/records.h"

#include <algorithm>
#include <cctype>

namespace neap::catalog {

std::vector<NodeName> Members(const Database& database) {
  if (database.dropped) return {};
  std::vector<NodeName> members = database.wanted;
  const auto add = [&](const NodeName& host) {
    if (std::ranges::find(members, host) == members.end()) members.push_back(host);
  };
  std::ranges::for_each(database.config.in_sync, add);
  if (!database.config.primary.empty()) add(database.config.primary);
  return members;
}

bool IsMember(const Database& database, const NodeName& host) {
  return !database.dropped &&
         (std::ranges::count(database.wanted, host) > 0 ||
          std::ranges::count(database.config.in_sync, host) > 0 || database.config.primary == host);
}

bool Holds(const Database& database, const NodeName& host) {
  return std::ranges::find(database.holders, host, &Holder::host) != database.holders.end();
}

void EndOverride(Database& database) {
  database.accept_loss_on.reset();
  database.loss_terms.reset();
}

bool Settled(const Database& database) {
  return !database.wanted.empty() && database.config.primary == database.wanted.front() &&
         std::ranges::is_permutation(database.config.in_sync, database.wanted);
}

Result<> CheckName(std::string_view what, std::string_view name) {
  constexpr std::size_t kLongest = 128;
  // These need no quoting in a URL, a catalog key, a metric's label or a CSV cell.
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
  };
  if (name.empty() || name.size() > kLongest || name[0] == '-' || name[0] == '.' ||
      !std::ranges::all_of(name, allowed)) {
    return Fail(ErrorKind::kInvalid,
                "'{}' is not a valid {} name: use up to {} letters, digits, '_', '-' and '.', "
                "with no '-' or '.' at the start",
                name, what, kLongest);
  }
  return {};
}

Result<> CheckReadable(Format format) {
  if (format <= kNewestFormat) return {};
  return Fail(ErrorKind::kTooNew,
              "the cluster is at format {}, and this version of Neap reads only up to {}",
              NumberOf(format), NumberOf(kNewestFormat));
}

std::string MachineOf(const Node& node) { return node.peer.substr(0, node.peer.rfind(':')); }

bool OnOneMachine(const std::map<NodeName, Node>& nodes) {
  std::optional<std::string> machine;
  for (const auto& [name, node] : nodes) {
    if (node.role != Role::kHost) continue;
    if (machine && *machine != MachineOf(node)) return false;
    machine = MachineOf(node);
  }
  return true;
}

}  // namespace neap::catalog
