#include "redis/session.h"

#include "base/checksum.h"
#include "base/rare.h"
#include "engine/quota.h"
#include "redis/blocking.h"
#include "redis/buffer.h"
#include "redis/data_commands.h"
#include "redis/limits.h"
#include "redis/session_commands.h"
#include "redis/subcommands.h"

namespace neap::redis {
namespace {

// Room for replies that a batch sets aside unasked, if its tenant has it.
constexpr std::size_t kUsualRoomBytes = 64 * kKiB;

// Why the command can't run, if it can't. The checks come in Redis's order.
std::optional<std::string> Objection(Session& session, const Signature& signature, unsigned flags,
                                     Args args) {
  if (!signature.Accepts(args)) {
    return fmt::format("ERR wrong number of arguments for '{}' command", signature.name);
  }
  if (!session.tenant && (flags & SessionCommand::kBeforeLogin) == 0) {
    return "NOAUTH Authentication required.";
  }
  // Even for what needs no primary, or a pool's health checks would keep the connection.
  if (session.tenant && session.tenant->dropped() && (flags & SessionCommand::kBeforeLogin) == 0) {
    return "ERR the database was dropped";
  }
  if (session.block && (flags & SessionCommand::kNotInBlock) != 0) {
    return "ERR Command not allowed inside a transaction";
  }
  if (auto objection = session.block ? SubcommandObjection(args) : std::nullopt) return objection;
  if (session.only_listening() && (flags & SessionCommand::kWhileSubscribed) == 0) {
    return fmt::format(
        "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are "
        "allowed in this context",
        signature.name);
  }
  if (session.lacks_family() &&
      (signature.access != Access::kNone || signature.keys != Keys::kNone)) {
    return NoSuchFamily().value().message;
  }
  if (!signature.KeysFit(args)) {
    ++session.commons.counters.limit_refusals;
    return collections::KeyTooLong().value().message;
  }
  return std::nullopt;
}

// A command that the host answers at once may have a large reply only if it can be run twice.
Task<> Run(Session& session, const SessionCommand& command, Args args) {
  const auto* at_once = std::get_if<0>(&command.run);
  if (at_once == nullptr) co_return co_await std::get<1>(command.run)(session, args);
  const std::size_t start = session.out.text().size();
  (*at_once)(session, args);
  const std::size_t size = session.out.text().size() - start;
  Buffer& replies = session.seat.replies;
  if (size <= kGuaranteedBytes || replies.TryHold(session.unread_bytes())) co_return;

  Truncate(session.out.text(), start);
  if (!co_await session.pipe.AwaitReader(0)) co_return;
  const Result<> room = co_await replies.AwaitHold(session.unread_bytes() + size);
  room ? (*at_once)(session, args) : session.reply().Error(session.OutOfMemory(room.error()));
}

// If a repeat counted against the tenant's rate, a batch could be refused for its own first try.
Batch Seal(Session& session, const Header& header, bool repeat) {
  Batch batch = session.batch.Seal(header);
  batch.login = session.tenant->login();
  if (repeat) batch.operations = 0;
  return batch;
}

// Claims room for more than `too_little`, waiting if need be. The error is a reply for the client.
Task<Result<std::size_t>> AwaitMoreRoom(Session& session, std::size_t too_little) {
  constexpr std::size_t kGrowth = 8;
  Buffer& replies = session.seat.replies;
  const std::size_t wanted =
      std::min(std::max(kGrowth * too_little, session.expected_reply_bytes), kMaxMessageBytes);
  if (replies.TryHold(session.unread_bytes() + wanted)) co_return wanted;

  Rare<"redis: a large reply waits for room">();
  // Its own unread replies are no reason to refuse it.
  if (!co_await session.pipe.AwaitReader(0)) co_return Fail(ErrorKind::kInvalid, "ERR closed");
  const std::size_t limit =
      session.seat.presence().share->account->limit_bytes(tenancy::Use::kReplies);
  std::size_t room = std::min(wanted, std::max(limit / 4, 2 * too_little));
  if (room > limit && limit > too_little) room = limit;
  const Result<> held = co_await replies.AwaitHold(room);
  if (held) co_return room;
  co_return Fail(ErrorKind::kInvalid, "{}", session.OutOfMemory(held.error()));
}

// Nobody knows a reply's size beforehand, and thousands of batches may be in flight. So each sets
// aside room for what it expects, and asks again with more if that was too little.
Task<Result<Footer>> RunWithRoom(Session& session, Header& header, bool repeat) {
  Buffer& replies = session.seat.replies;
  header.room_bytes = std::clamp(session.expected_reply_bytes, kUsualRoomBytes, kMaxMessageBytes);
  // A guess must not take the room that others know they need.
  const std::size_t guess = session.unread_bytes() + header.room_bytes;
  if (guess > replies.most_bytes() / 2 || !replies.TryHold(guess)) {
    header.room_bytes = kGuaranteedBytes / 2;
  }
  for (;; repeat = true) {
    ++session.commons.counters.batches;
    std::string& out = session.out.text();
    const std::size_t start = out.size();
    const Result<> ran = co_await session.tenant->Run(Seal(session, header, repeat), out,
                                                      &session.pipe.attendance());
    Result<Footer> footer = ran ? TakeFooter(out, start) : Failure(ran.error());
    if (!footer) Truncate(out, start);
    replies.Hold(session.unread_bytes());
    if (footer || footer.error().message != kNeedsRoom) {
      session.expected_reply_bytes =
          std::max(2 * (out.size() - start), session.expected_reply_bytes / 4 * 3);
      co_return footer;
    }
    Result<std::size_t> more = co_await AwaitMoreRoom(session, header.room_bytes);
    session.found_no_room = !more;
    NEAP_CO_LET(header.room_bytes, std::move(more));
  }
}

// Of only so much that it holds up nobody.
std::uint64_t Fingerprint(Args args, std::uint64_t seed) {
  for (const std::string_view word : args.first(std::min<std::size_t>(args.size(), 256))) {
    seed = Checksum(word.substr(0, kKiB), seed + word.size());
  }
  return seed;
}

// Answers a command that has just been added to the MULTI block.
void ConfirmQueued(Session& session) {
  const PendingBatch& batch = session.batch;
  const bool too_large =
      batch.size() > kMaxTransactionCommands || batch.size_bytes() > kMaxMessageBytes;
  if (!too_large) {
    const Result<> held = session.TryHold();
    return held ? session.reply().Status("QUEUED") : session.Reject(held.error().message);
  }
  ++session.commons.counters.limit_refusals;
  session.Reject(fmt::format("ERR transaction is too large: the limits are {} commands and {} MiB",
                             kMaxTransactionCommands, kMaxMessageBytes / kMiB));
}

}  // namespace

std::string NotDone(const Error& error) {
  const bool passing = error.kind == ErrorKind::kUnavailable || error.kind == ErrorKind::kUnknown;
  return fmt::format("{} {}", passing ? "TRYAGAIN" : "ERR", error.message);
}

Session::~Session() { LogOut(); }

std::optional<Access> Session::Batchable(Args args) const {
  if (!tenant || block || only_listening() || lacks_family()) return std::nullopt;
  const DataCommand* command = DataCommands().Find(args[0]);
  if (command == nullptr || (command->flags & DataCommand::kWaits) != 0 ||
      !command->signature.Accepts(args) || !command->signature.KeysFit(args)) {
    return std::nullopt;
  }
  return command->signature.access;
}

Task<> Session::AddGradually(Access access, Args args) {
  co_await batch.AddGradually(access, profile.family, args,
                              [this](std::size_t bytes) { return seat.pace.Breathe(bytes); });
}

Task<> Session::RunBatch() {
  const Result<Footer> footer = co_await Submit({});
  if (footer) {
    batch.Drop(std::max<std::size_t>(footer->steps_done, 1));
  } else if (found_no_room) {
    reply().Error(footer.error().message);
    batch.Drop(1);
  } else if (footer.error().kind == ErrorKind::kUnknown) {
    // Its reads can't be tried again either: they might see writes that came after them.
    batch.Refuse(Access::kRead, footer.error().message, out.text());
  } else if (engine::IsRefusalForSpace(footer.error())) {
    // Each write is judged by what it does, and not by what it was sent with.
    if (!batch.isolated() && batch.size() > 1) co_return batch.Isolate();
    reply().Error(footer.error().message);
    batch.Drop(1);
  } else {
    // A stall refuses a batch for its most demanding steps. The rest may still work.
    batch.Refuse(batch.access(), footer.error().message, out.text());
    if (!batch.empty()) Rare<"redis: the rest of a refused batch is tried again">();
  }
}

Task<Result<Footer>> Session::Submit(Header header, bool repeat) {
  header.protocol = profile.protocol;
  found_no_room = false;
  const bool writes = batch.access() >= Access::kShrink;
  const std::size_t bytes = batch.size_bytes();
  const bool bulk = writes && bytes >= tenancy::Intake::kBulkBytes;
  if (writes && pipe.attendance().doubtful()) {
    co_await pipe.AwaitReader(SIZE_MAX);
    co_await pipe.attendance().AwaitEcho();
  }
  if (bulk) co_await AwaitIntake(bytes);
  const Uptime began = commons.runtime.Now();
  Result<Footer> footer = co_await RunWithRoom(*this, header, repeat);
  const Duration took = commons.runtime.Now() - began;
  if (bulk) {
    tenancy::Intake& shared = seat.presence().share->intake;
    footer || found_no_room ? shared.OnAnswered(bytes, began, began + took)
                            : shared.OnRefused(began);
  }
  intake.reset();
  Histogram& times = writes ? commons.counters.write_times : commons.counters.read_times;
  if (!header.may_wait) times.Add(took);  // It may have stayed at its primary to wait.
  if (footer) {
    for (Bookmark& bookmark : footer->bookmarks) {
      commons.cursors.Save(tenant->name(), std::move(bookmark), tenant->id());
    }
    co_return footer;
  }
  const Error& error = footer.error();
  if (error.kind == ErrorKind::kUnknown && writes) {
    Rare<"redis: a write's outcome is unknown">();
    ++commons.counters.unknown_batches;
    co_return Fail(error.kind, "{}: the write may or may not take effect: {}", kOutcomeUnknown,
                   error.message);
  }
  if (found_no_room) co_return footer;
  ++commons.counters.refused_batches;
  co_return Fail(error.kind, "{}", NotDone(error));
}

Task<> Session::AwaitIntake(std::size_t bytes) {
  tenancy::Intake& shared = seat.presence().share->intake;
  Semaphore::Permit first;
  if (!intake && !shared.open()) {
    Rare<"redis: a bulk writer is slowed">();
    first = co_await shared.AwaitOpen();
  }
  intake.emplace(shared.window(), bytes);
}

Task<> Session::Handle(Args args) {
  const Signature* signature = FindSignature(args[0]);
  if (signature == nullptr) co_return Reject(UnknownCommand(args));
  const SessionCommand* command = SessionCommands().Find(args[0]);
  const unsigned flags = command != nullptr ? command->flags : 0;

  if (const auto objection = Objection(*this, *signature, flags, args)) {
    if (signature->name != "exec") co_return Reject(*objection, args[0]);
    Discard();
    const std::string_view reason = *objection;
    co_return reply().Error("EXECABORT Transaction discarded because of: {}",
                            reason.substr(reason.starts_with("ERR ") ? 4 : 0));
  }
  const bool queues = block && (flags & SessionCommand::kNotQueued) == 0;
  if (queues && block->doomed) co_return reply().Status("QUEUED");

  if (queues && !(watches.keys.empty() && failed_block.watches.keys.empty())) {
    block->digest = Fingerprint(args, block->digest);
  }
  if (queues) queued_reply.emplace();
  if (command != nullptr) {
    co_await Run(*this, *command, args);
  } else if (!block && (DataCommands().Find(args[0])->flags & DataCommand::kWaits) != 0) {
    co_await RunBlocking(*this, signature->access, args);
  } else if (block && signature->name == "evalsha") {
    co_await QueueScriptCall(*this, args);
  } else if (SizeBytes(args) >= kGradualBytes) {
    co_await AddGradually(signature->access, args);
  } else {
    batch.Add(signature->access, profile.family, args);
  }
  if (const auto known = std::exchange(queued_reply, std::nullopt)) {
    if (!known->empty()) batch.AddReply(*known);
    ConfirmQueued(*this);
  }
}

Result<> Session::TryHold(std::size_t more_bytes) {
  const std::size_t kept = held_bytes() + more_bytes;
  const std::size_t bytes = kept + pipe.input_bytes();
  if (kept <= kGuaranteedBytes / 2 || seat.requests.TryHold(bytes)) return {};
  return Fail(ErrorKind::kInvalid, "{}", OutOfMemory(seat.requests.Refusal(bytes)));
}

std::string Session::OutOfMemory(const Error& refusal) const {
  ++commons.counters.limit_refusals;
  return "OOM " + refusal.message;
}

void Session::Reject(std::string_view error, std::string_view name) {
  if (IsWord(name, "watch")) watches.failed = true;
  if (block) {
    block->doomed = true;
    batch.Clear();
  }
  reply().Error(error);
}

void Session::Discard() {
  if (block) profile = std::move(block->before);
  block.reset();
  batch.Clear();
  watches = {};
  failed_block = {};
}

void Session::LogOut() {
  Discard();
  UnsubscribeFromAll(*this);
  tenant.reset();
  sent_scripts = {};
  intake.reset();
  seat.Leave();
}

}  // namespace neap::redis
