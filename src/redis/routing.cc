#include "redis/routing.h"

#include "base/codec.h"
#include "base/rare.h"
#include "redis/destination.h"
#include "redis/endpoint.h"
#include "redis/reply_reader.h"
#include "redis/session.h"
#include "redis/spanning.h"

namespace neap::redis {
namespace {

// A split takes a fraction of this, unless something has failed.
constexpr Duration kMapPatience = 5s;

Destination DestinationOfBatch(const Header& header, const PendingBatch& batch) {
  if (!header.watched.empty()) return {Destination::Kind::kSlot, SlotOf(header.watched[0].key)};
  if (header.block_steps) return DestinationOfBlock(batch.encoded_steps());
  const Bytes encoded(nullptr, batch.encoded_steps());
  return DestinationOf(Decoder(encoded).Take<Step>().args);
}

// Before format 7. Returns the replies of a PUBLISH for each.
Task<Result<std::string>> PublishInFirst(Tenant& tenant, std::span<const Publication> messages) {
  PendingBatch steps;
  std::string replies;
  for (auto next = messages.begin(); next != messages.end() || !steps.empty();) {
    for (;
         next != messages.end() && steps.size() < kTurnCommands && steps.size_bytes() < kTurnBytes;
         ++next) {
      steps.Add(Access::kRestate, 0,
                std::array<std::string_view, 3>{next->command, next->channel, next->text});
    }
    Batch batch = steps.Seal({.room_bytes = kGuaranteedBytes});
    batch.operations = 0;
    const std::size_t start = replies.size();
    NEAP_CO_TRY(co_await tenant.Run(batch, replies, nullptr));
    NEAP_CO_LET(const Footer footer, TakeFooter(replies, start));
    steps.Drop(std::max<std::size_t>(footer.steps_done, 1));
  }
  co_return replies;
}

// Sees what a committed script or block has published to the first partition, and puts the numbers
// of subscribers into the replies, which begin at `start`.
Task<Result<>> FinishPublishing(Session& session, PartitionIndex partition,
                                std::vector<Publication> messages, std::string& out,
                                std::size_t start) {
  const auto unsent = [](std::string_view why) {
    return Fail(ErrorKind::kUnknown, "what it published may not have been sent: {}", why);
  };
  // It has both kinds if the format rose while it ran.
  const auto letters = std::ranges::find_if(messages, &Publication::number);
  Result<std::string> counts;
  if (letters != messages.begin()) {
    counts = co_await PublishInFirst(*session.tenant, {messages.begin(), letters});
    if (!counts) co_return unsent(counts.error().message);
  }
  if (letters != messages.end()) {
    Rare<"redis: a partition's messages are relayed">();
    counts->append(co_await session.receipts.Await(session.commons.runtime, *session.tenant,
                                                   partition, {letters, messages.end()}));
  }
  const std::string replies = out.substr(start);
  out.resize(start);
  std::string_view rest = *counts;
  std::size_t copied = 0;
  for (const Publication& message : messages) {
    const std::string_view count = TakeReply(rest);
    if (!count.starts_with(':')) co_return unsent(count.substr(0, count.find('\r')));
    if (!message.reply_at || *message.reply_at + kUncounted.size() > replies.size()) continue;
    out.append(replies, copied, *message.reply_at - copied).append(count);
    copied = *message.reply_at + kUncounted.size();
  }
  out.append(replies, copied);
  co_return {};
}

// EVAL leaves its script only in the partition where it ran.
Task<Result<>> FetchScript(Session& session, Header& header, std::string sha) {
  const std::optional<std::string> text = co_await FindScript(session, sha);
  if (!text) {
    header.absent_scripts.push_back(std::move(sha));
    co_return {};
  }
  Rare<"redis: a script is copied to another partition">();
  PendingBatch keep;
  keep.Add(Access::kRestate, 0, std::array<std::string_view, 2>{kKeepScriptStep, *text});
  const Header there{.room_bytes = kGuaranteedBytes, .partition = header.partition};
  std::string nothing;
  NEAP_CO_TRY(co_await RunInPartition(session, keep, there, {.repeat = true}, nothing));
  co_return {};
}

}  // namespace

MapWait::MapWait(Session& session)
    : session_(session), patience_(session.commons.runtime, 1ms, 20ms) {}

Result<> MapWait::CheckTime() {
  const Uptime now = session_.commons.runtime.Now();
  if (!began_) began_ = now;
  if (now - *began_ < kMapPatience) return {};
  return Fail(ErrorKind::kUnavailable, "its keys are on their way to another partition");
}

Task<Result<>> MapWait::Refresh() {
  Rare<"redis: a request waits for a newer map of partitions">();
  NEAP_CO_TRY(CheckTime());
  if (std::exchange(refreshed_, true)) co_await patience_.Pause();
  co_await session_.tenant->RefreshMap();
  co_return CheckTime();
}

Task<std::optional<Address>> FindRedirect(Session& session, PartitionIndex partition) {
  // On another connection, its transaction would run unguarded.
  const bool watching = !session.watches.keys.empty() || session.watches.failed;
  if (watching || session.tenant->LeadsHere(partition)) co_return std::nullopt;
  Result<Leader> leader = co_await session.tenant->FindLeader(partition);
  // In a failover, a forwarded request waits for the new primary.
  if (!leader || leader->here || !leader->confirmed) co_return std::nullopt;
  Rare<"redis: a cluster client is sent to another host">();
  co_return std::move(leader->address);
}

std::string MovedError(HashSlot slot, const Address& address) {
  const Endpoint endpoint(address);
  return fmt::format("-MOVED {} {}:{}\r\n", slot, endpoint.ip, endpoint.port);
}

void TakeBackLastStep(const Header& header, Footer& footer, std::string& out) {
  out.resize(std::min(out.rfind(fmt::format("-{}", kResendError)), out.size()));
  footer.steps_done = header.block_steps ? 0 : std::max<std::uint64_t>(footer.steps_done, 1) - 1;
}

Task<Result<Footer>> RunInPartition(Session& session, PendingBatch& steps, const Header& header,
                                    Sending sending, std::string& out) {
  Tenant& tenant = *session.tenant;
  const std::size_t start = out.size();
  if (session.receipts.has_overdue()) [[unlikely]] {
    NEAP_CO_TRY(co_await session.receipts.AwaitOverdue(session.commons.runtime, tenant,
                                                       header.partition, steps.Seal(header)));
  }
  NEAP_CO_TRY(co_await tenant.RunIn(header.partition, session.Seal(steps, header, sending.repeat),
                                    out, &session.pipe.attendance()));
  Result<Footer> footer = TakeFooter(out, start);
  if (footer && footer->must_resend()) TakeBackLastStep(header, *footer, out);
  if (footer && !footer->published.empty()) {
    NEAP_CO_TRY(co_await FinishPublishing(session, header.partition, std::move(footer->published),
                                          out, start));
  }
  co_return footer;
}

Task<Result<Footer>> RunRouted(Session& session, Header& header, Sending sending) {
  PendingBatch& batch = session.batch;
  if (!header.block_steps && !batch.confined()) batch.Confine(1);
  Destination to = DestinationOfBatch(header, batch);
  if (to.kind == Destination::Kind::kAll) co_return co_await RunSpanning(session, header, sending);

  const auto owner = [&] {
    return to.kind == Destination::Kind::kSlot ? session.tenant->map()->OwnerOf(to.slot) : 0;
  };
  if (session.cluster_client && to.kind == Destination::Kind::kSlot && !sending.repeat) {
    if (const std::optional<Address> address = co_await FindRedirect(session, owner())) {
      session.out.text() += MovedError(to.slot, *address);
      co_return Footer{.steps_done = 1, .aborted = header.block_steps.has_value()};
    }
  }
  for (MapWait wait(session);; sending.repeat = true) {
    session.partition = header.partition = owner();
    Result<Footer> footer =
        co_await RunInPartition(session, batch, header, sending, session.out.text());
    if (!footer || !footer->must_resend() || footer->steps_done > 0) co_return footer;

    if (!header.block_steps) batch.Confine(1);
    if (footer->foreign_slot) to = {Destination::Kind::kSlot, *footer->foreign_slot};
    if (footer->missing_script) {
      NEAP_CO_TRY(co_await FetchScript(session, header, *std::move(footer->missing_script)));
    } else if (owner() == header.partition) {
      NEAP_CO_TRY(co_await wait.Refresh());
    }
    NEAP_CO_TRY(wait.CheckTime());
  }
}

}  // namespace neap::redis
