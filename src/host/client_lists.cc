#include "host/client_lists.h"

#include "redis/client_list.h"
#include "redis/limits.h"

namespace neap::host {
namespace {

constexpr std::size_t kHostsAtOnce = 32;
constexpr Duration kAskLimit = 1s;

class Probe final : public io::Stream::Receiver {
 public:
  void OnData(std::string_view /*bytes*/) override {}
  void OnClosed(const Error& /*why*/) override { closed.NotifyAll(); }

  Signal closed;
};

// Silence would prove nothing, since a host that is paused or cut off keeps its connections. Nor
// would a refusal at its port for peers, which a firewall may close by itself.
Task<bool> RefusesTenants(replication::Context& context, Address address) {
  Probe probe;
  const auto stream = context.network.Dial(address, io::Audience::kTenants);
  stream->Start(probe);
  co_await io::WaitAtMost(context.runtime, kAskLimit / 2, probe.closed);
  co_return stream->refused();
}

Task<Result<>> AddClientsOf(replication::Context& context, const catalog::Node& host, DbId id,
                            std::string& lines, bool& incomplete) {
  const Result<std::string> more = co_await context.Call(host.name, ListClients{id}, kAskLimit);
  if (!more) {
    if (!co_await RefusesTenants(context, host.client)) incomplete = true;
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

Task<Result<std::string>> ListClientsElsewhere(replication::Context& context, DbId id) {
  // Hosts of version 0.3 can't be asked.
  if (context.runtime.format() < Format::kV4 || !context.directory.ready())
    co_return std::string(redis::kIncompleteListLine);
  std::string lines;
  bool incomplete = false;
  std::vector<catalog::Node> hosts;
  for (const auto& [name, node] : context.directory.nodes()) {
    if (node.role == catalog::Role::kHost && name != context.self) hosts.push_back(node);
  }
  NEAP_CO_TRY(co_await ForEach(hosts.size(), kHostsAtOnce, [&](std::size_t i) {
    return AddClientsOf(context, hosts[i], id, lines, incomplete);
  }));
  if (incomplete) lines += redis::kIncompleteListLine;
  co_return lines;
}

}  // namespace neap::host
