#include "host/custody/better_copy.h"

#include <algorithm>

#include "base/rare.h"
#include "control/messages.h"
#include "host/api.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

using replication::Standing;

// A host that is replaced for its slow network may need seconds for one round trip. One that needs
// longer than a dial may take can't connect at all.
Duration AskLimit(const replication::Stake& stake) {
  const Duration unhurried = files::Unhurried(stake.record.settings.interval).copy;
  return std::clamp<Duration>(unhurried, 3s, rpc::kDialPatience);
}

template <class Message>
Task<Result<typename Message::Reply>> Call(replication::Context& context, NodeName host,
                                           Message message, Duration limit) {
  const catalog::Node* const node = context.directory.Find(host);
  if (node == nullptr) co_return Fail(ErrorKind::kUnavailable, "{} is not registered", host);
  co_return co_await context.commons.detouring.Call(rpc::Peer{node->peer, host}, std::move(message),
                                                    limit);
}

// Its own record must count it in, or it may be about to erase itself too. And a rebuild from an
// earlier record would take the empty place of the one that left for a drop.
bool IsBetter(const NodeName& host, const ReplicaReport& copy, std::uint64_t version,
              replication::Position last) {
  return copy.record && copy.HasStored(version) &&
         std::ranges::count(copy.record->config.in_sync, host) > 0 && !copy.InFailedFolder() &&
         copy.missing_files == 0 &&
         (copy.standing == Standing::kCurrent ||
          (copy.standing == Standing::kRestarted && copy.last >= last));
}

Task<bool> AskIfBetter(replication::Context& context, NodeName host,
                       const replication::Stake& stake) {
  const DescribeReplicas request{{stake.record.id}, true};
  const auto copies = co_await Call(context, host, request, AskLimit(stake));
  co_return copies && !copies->empty() &&
      IsBetter(host, copies->front(), stake.record.version, stake.last);
}

// A connection to a machine that has lost power shows that only once something is sent over it.
Task<Result<>> FailOnceSilent(replication::Context& context, NodeName host, Duration limit) {
  while (true) {
    co_await io::Sleep(context.runtime, replication::kSilence);
    NEAP_CO_TRY(co_await Call(context, host, control::Ping{}, limit));
  }
}

Task<Result<>> HaveItRead(replication::Context& context, NodeName host,
                          const replication::Stake& stake) {
  const Verify request{stake.record.id, stake.files};
  NEAP_CO_LET(const Verified verified, co_await Call(context, host, request, stake.reading_limit));
  if (verified.problems.empty()) co_return {};
  co_return Fail(ErrorKind::kDamaged, "{}", verified.problems.front());
}

}  // namespace

Task<bool> HasBetterCopy(const replication::Replica& leaver, NodeName host,
                         replication::Stake stake) {
  replication::Context& context = leaver.context();
  if (!co_await AskIfBetter(context, host, stake)) co_return false;
  if (stake.files.empty()) co_return true;
  // It knows only of the damage that it has met. To have fetched a file proves no more: that checks
  // the bytes that came, not those that the disk has kept.
  Rare<"host: a leaving replica had a member check its files">();
  const Duration silence = std::max(AskLimit(stake), replication::kCatchUp);
  co_return co_await WhenEither(HaveItRead(context, host, stake),
                                FailOnceSilent(context, host, silence)) &&
      co_await AskIfBetter(context, host, stake);
}

}  // namespace neap::host
