#include "catalog/machines.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace neap::catalog {
namespace {

constexpr std::size_t kMachinesNamed = 3;

std::set<std::string> MachinesOf(const std::map<NodeName, Node>& nodes,
                                 const std::vector<Address>& etcd) {
  std::set<std::string> machines;
  for (const Address& member : etcd) machines.insert(MachineOf({.peer = member}));
  for (const auto& [name, node] : nodes) {
    if (node.role == Role::kHost || !node.draining) machines.insert(MachineOf(node));
  }
  return machines;
}

}  // namespace

bool WhollyOnOneMachine(const std::map<NodeName, Node>& nodes, const io::Consensus& etcd,
                        Format format) {
  return OnOneMachine(nodes) &&
         (format < Format::kV6 || MachinesOf(nodes, etcd.Addresses()).size() <= 1);
}

Result<> CheckNotMixed(const std::map<NodeName, Node>& nodes, const std::vector<Address>& etcd) {
  const auto host = std::ranges::find_if(
      nodes, [](const auto& named) { return named.second.role == Role::kHost; });
  if (host == nodes.end() || !OnOneMachine(nodes)) return {};
  std::set<std::string> others = MachinesOf(nodes, etcd);
  others.erase(MachineOf(host->second));
  if (others.empty()) return {};
  while (others.size() > kMachinesNamed) others.erase(std::prev(others.end()));
  return Fail(ErrorKind::kInvalid,
              "all hosts are on one machine, {}, and a worker or etcd is on another. Keys expire "
              "by two machines' clocks, so add a host on a second machine, such as {}",
              MachineOf(host->second), fmt::join(others, " or "));
}

}  // namespace neap::catalog
