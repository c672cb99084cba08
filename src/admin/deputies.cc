#include "admin/deputies.h"

#include <cmath>

#include "base/checksum.h"
#include "base/rare.h"

namespace neap::admin {
namespace {

// So many handshakes take about half a second.
constexpr std::size_t kMostAskedDirectly = 128;
constexpr std::size_t kCallsPerDirectCall = 4;
// Its deputy, and the host after that, which is most likely in another zone.
constexpr std::size_t kTriesForEachNode = 2;
// For the deputy's own handshakes, and the way there and back.
constexpr Duration kDetour = 1s;

}  // namespace

// The root of their number leaves the command and each deputy as many handshakes.
void Deputies::Appoint(std::size_t nodes_to_ask) {
  if (use_ == Use::kNever) return;
  if (nodes_to_ask <= kMostAskedDirectly || cluster_.directory().format() < Format::kV7) return;
  hosts_ = cluster_.Names(catalog::Role::kHost);
  count_ = std::min(static_cast<std::size_t>(std::sqrt(cluster_.nodes().size())), hosts_.size());
}

std::size_t Deputies::AtOnce(std::size_t direct) const {
  return hosts_.empty() ? direct : kCallsPerDirectCall * direct;
}

// A node always has the same deputy, whose connection may still be open from the last command.
Task<host::AskForMe::Reply> Deputies::Ask(host::AskForMe request) {
  const std::size_t first = Checksum(request.node) % count_ * hosts_.size() / count_;
  for (std::size_t tries = 0; tries < kTriesForEachNode; ++tries) {
    const NodeName& deputy = hosts_[(first + tries) % hosts_.size()];
    if (failed_.contains(deputy)) continue;
    Result<host::AskForMe::Reply> answer =
        co_await cluster_.Call(deputy, request, request.limit + kDetour);
    if (answer) co_return *std::move(answer);
    Rare<"admin: a deputy did not answer">();
    failed_.insert(deputy);
  }
  co_return std::nullopt;
}

}  // namespace neap::admin
