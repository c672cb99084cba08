#include "host/routing/client_lists.h"

#include "redis/limits.h"

namespace neap::host {
namespace {

constexpr std::size_t kHostsAtOnce = 32;
constexpr Duration kAskLimit = 1s;

// A host that does not answer may have connections. Even a refusal may be a firewall's.
Task<Result<>> AddClients(Task<Result<std::string>> call, std::string& lines, bool& incomplete) {
  const Result<std::string> more = co_await call;
  if (!more) {
    incomplete = true;
    co_return {};
  }
  if (lines.size() + more->size() > redis::kMaxMessageBytes) {
    co_return Fail(ErrorKind::kInvalid, "the list of connections is too large: the limit is {} MiB",
                   redis::kMaxMessageBytes / kMiB);
  }
  lines += *more;
  co_return {};
}

}  // namespace

Task<Result<std::string>> ListClientsElsewhere(replication::Context& context,
                                               Switchboard& switchboard, ListClients request) {
  if (!context.directory.ready()) co_return std::string(redis::kIncompleteListLine);
  std::string lines;
  bool incomplete = false;
  std::vector<NodeName> hosts;
  for (const auto& [name, node] : context.directory.nodes()) {
    if (node.role == catalog::Role::kHost && name != context.self) hosts.push_back(name);
  }
  for (Task<Result<std::string>>& call : switchboard.AskOthers(request, kAskLimit))
    NEAP_CO_TRY(co_await AddClients(std::move(call), lines, incomplete));
  NEAP_CO_TRY(co_await ForEach(hosts.size(), kHostsAtOnce, [&](std::size_t i) {
    return AddClients(context.Call(hosts[i], request, kAskLimit), lines, incomplete);
  }));
  if (incomplete) lines += redis::kIncompleteListLine;
  co_return lines;
}

}  // namespace neap::host
