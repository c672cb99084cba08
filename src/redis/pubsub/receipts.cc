#include "redis/pubsub/receipts.h"

#include "base/codec.h"
#include "base/rare.h"
#include "redis/blocking.h"
#include "redis/pubsub/inbox.h"

namespace neap::redis::pubsub {
namespace {

// Longer than a failover, and shorter than the timeout of most clients.
constexpr Duration kPatience = 3s;
constexpr Duration kPause = 50ms;
// For a letter that was on its way as it expired.
constexpr Duration kLastTry = 15s;

Task<Result<Receipt>> KeepAsking(io::Runtime& runtime, Tenant& tenant, const Inquiry& inquiry) {
  for (bool again = false;; again = true) {
    const Uptime asked = runtime.Now();
    const Result<Aside> answer =
        co_await RunAside(tenant, Access::kRead, kInquireStep, Encode(inquiry));
    Result<Receipt> receipt = answer ? Decode<Receipt>(answer->reply) : Failure(answer.error());
    if (receipt && receipt->accepted) co_return receipt;
    if (!receipt) {
      co_await io::Sleep(runtime, kPause);
    } else if (again && runtime.Now() - asked < kLeastWait) {
      co_await io::Sleep(runtime, kLeastWait);
    }
  }
}

Task<Result<Receipt>> Ask(io::Runtime& runtime, Tenant& tenant, Inquiry inquiry) {
  co_return co_await io::WithTimeout(runtime, kPatience, KeepAsking(runtime, tenant, inquiry));
}

bool MayPublish(Decoder& steps) {
  for (Step step; !steps.failed() && !steps.rest().empty();) {
    steps.Get(step);
    if (step.args.empty()) continue;
    const std::string_view name = step.args[0];
    if (IsWord(name, "publish") || IsWord(name, "spublish") || IsScript(name)) return true;
    if (name != kBlockStep) continue;
    const Bytes block(nullptr, step.args.back());
    if (Decoder inner(block); MayPublish(inner)) return true;
  }
  return false;
}

bool MayPublish(const Batch& batch) {
  Decoder decoder(batch.commands);
  std::ignore = decoder.Take<Header>();
  return batch.writes && MayPublish(decoder);
}

}  // namespace

Task<std::string> Receipts::Await(io::Runtime& runtime, Tenant& tenant, PartitionIndex partition,
                                  std::span<const Publication> letters) {
  Inquiry inquiry{partition, letters.back().number};
  for (const Publication& letter : letters) {
    if (letter.reply_at) inquiry.counted.push_back(letter.number);
  }
  const Receipt receipt = (co_await Ask(runtime, tenant, std::move(inquiry))).value_or(Receipt{});
  if (receipt.accepted) {
    overdue_.erase(partition);
  } else {
    Rare<"redis: a block is answered before its messages have gone on">();
    overdue_[partition] = {tenant.id(), letters.back().number,
                           runtime.Now() + kLetterLife + kLastTry};
  }
  std::string replies;
  for (std::size_t next = 0; const Publication& letter : letters) {
    const bool known = letter.reply_at && next < receipt.subscribers.size();
    Writer(replies, Protocol::kResp2).Integer(known ? receipt.subscribers[next++] : 0);
  }
  co_return replies;
}

Task<Result<>> Receipts::AwaitOverdue(io::Runtime& runtime, Tenant& tenant,
                                      PartitionIndex partition, const Batch& batch) {
  std::erase_if(overdue_, [&](const auto& each) {
    return each.second.db != tenant.id() || each.second.expired <= runtime.Now();
  });
  if (!MayPublish(batch)) co_return {};
  // The other lanes of its pipeline may change it meanwhile.
  for (const auto& [source, overdue] : std::map(overdue_)) {
    if (source == partition) continue;
    if (!co_await Ask(runtime, tenant, {source, overdue.last})) {
      co_return Fail(ErrorKind::kUnavailable,
                     "this connection's earlier messages have yet to reach the first partition");
    }
    const auto present = overdue_.find(source);
    if (present != overdue_.end() && present->second.last == overdue.last) overdue_.erase(present);
  }
  co_return {};
}

}  // namespace neap::redis::pubsub
