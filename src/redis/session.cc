#include "redis/session.h"

#include "base/rare.h"
#include "redis/data_commands.h"
#include "redis/limits.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

constexpr Duration kRoomPause = 10ms;

// Why the command can't run, if it can't. The checks come in Redis's order.
std::optional<std::string> Objection(Session& session, const Signature& signature, unsigned flags,
                                     Args args) {
  if (!signature.Accepts(args)) {
    return fmt::format("ERR wrong number of arguments for '{}' command", signature.name);
  }
  if (!session.tenant && (flags & SessionCommand::kBeforeLogin) == 0) {
    return "NOAUTH Authentication required.";
  }
  if (session.block && (flags & SessionCommand::kNotInBlock) != 0) {
    return "ERR Command not allowed inside a transaction";
  }
  if (session.only_listening() && (flags & SessionCommand::kWhileSubscribed) == 0) {
    return fmt::format(
        "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are "
        "allowed in this context",
        signature.name);
  }
  if (!signature.KeysFit(args)) {
    ++session.commons.counters.limit_refusals;
    return fmt::format("ERR key is too long: the limit is {} KiB", engine::kMaxKeyBytes / kKiB);
  }
  return std::nullopt;
}

Task<> Run(Session& session, const SessionCommand& command, Args args) {
  if (const auto* at_once = std::get_if<0>(&command.run)) {
    (*at_once)(session, args);
  } else {
    co_await std::get<1>(command.run)(session, args);
  }
}

// If a repeat counted against the tenant's rate, a batch could be refused for its own first try.
Batch Seal(Session& session, const Header& header, bool repeat) {
  Batch batch = session.batch.Seal(header);
  batch.login = session.tenant->login();
  if (repeat) batch.operations = 0;
  return batch;
}

// Nobody knows a reply's size beforehand, and thousands of batches may be in flight. So each sets
// aside room for what it expects, and asks again with more if that was too little.
Task<Result<Footer>> RunWithRoom(Session& session, Header& header) {
  constexpr std::size_t kGrowth = 8;
  Seat& seat = session.seat;
  std::string& out = session.out.text();
  const std::size_t start = out.size();
  const std::size_t held = seat.held_bytes();
  std::size_t too_little = 0;
  for (Duration waited{}; waited < kRoomPatience;) {
    const std::size_t wanted = std::max(session.expected_reply_bytes, kGrowth * too_little);
    // Its own unread replies are no reason to refuse it. The connection waits for those.
    header.room_bytes =
        std::clamp(wanted, kGuaranteedBytes, std::min(seat.allowance(), kMaxMessageBytes));
    if (header.room_bytes <= too_little) {
      Rare<"redis: a large reply waits for room">();
      co_await io::Sleep(session.commons.runtime, kRoomPause);
      waited += kRoomPause;
      continue;
    }
    // The guaranteed part is not counted, or many small reads would crowd out a large one.
    seat.Hold(held + header.room_bytes - kGuaranteedBytes);
    ++session.commons.counters.batches;
    const Result<> ran = co_await session.tenant->Run(Seal(session, header, too_little > 0), out);
    Result<Footer> footer = ran ? TakeFooter(out, start) : Failure(ran.error());
    if (!footer) out.resize(start);
    session.expected_reply_bytes =
        std::max(2 * (out.size() - start), session.expected_reply_bytes / 4 * 3);
    seat.Hold(held + out.size() - start);
    if (footer || footer.error().message != kNeedsRoom) co_return footer;
    too_little = header.room_bytes;
  }
  co_return Fail(ErrorKind::kInvalid, kNeedsRoom);
}

// Answers a command that has just been added to the MULTI block.
void ConfirmQueued(Session& session) {
  const PendingBatch& batch = session.batch;
  const bool too_large =
      batch.size() > kMaxTransactionCommands || batch.size_bytes() > kMaxMessageBytes;
  if (!too_large && session.held_bytes() <= session.seat.allowance()) {
    return session.reply().Status("QUEUED");
  }
  ++session.commons.counters.limit_refusals;
  if (!too_large) return session.Reject(kOutOfBuffers);
  session.Reject(fmt::format("ERR transaction is too large: the limits are {} commands and {} MiB",
                             kMaxTransactionCommands, kMaxMessageBytes / kMiB));
}

}  // namespace

std::string NotDone(const Error& error) {
  const bool passing = error.kind == ErrorKind::kUnavailable || error.kind == ErrorKind::kUnknown;
  return fmt::format("{} {}", passing ? "TRYAGAIN" : "ERR", error.message);
}

Session::~Session() { LogOut(); }

bool Session::TryBatch(Args args) {
  if (!tenant || block || only_listening()) return false;
  const DataCommand* command = DataCommands().Find(args[0]);
  if (command == nullptr || !command->signature.Accepts(args) ||
      !command->signature.KeysFit(args)) {
    return false;
  }
  batch.Add(command->signature.access, profile.family, args);
  return true;
}

Task<> Session::RunBatch() {
  const Result<Footer> footer = co_await Submit({});
  if (footer) {
    batch.Drop(std::max<std::size_t>(footer->steps_done, 1));
  } else if (footer.error().message == kOutOfBuffers) {
    reply().Error(kOutOfBuffers);
    batch.Drop(1);
  } else if (footer.error().kind == ErrorKind::kUnknown) {
    // Its reads can't be tried again either: they might see writes that came after them.
    batch.Refuse(Access::kRead, footer.error().message, out.text());
  } else {
    // A quota or a stall refuses a batch for its most demanding steps. The rest may still work.
    batch.Refuse(batch.access(), footer.error().message, out.text());
    if (!batch.empty()) Rare<"redis: the rest of a refused batch is tried again">();
  }
}

Task<Result<Footer>> Session::Submit(Header header) {
  header.protocol = profile.protocol;
  const bool writes = batch.access() >= Access::kShrink;
  const Uptime began = commons.runtime.Now();
  Result<Footer> footer = co_await RunWithRoom(*this, header);
  Histogram& times = writes ? commons.counters.write_times : commons.counters.read_times;
  times.Add(commons.runtime.Now() - began);
  if (footer) {
    for (Bookmark& bookmark : footer->bookmarks) {
      commons.cursors.Save(tenant->name(), std::move(bookmark));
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
  if (error.message == kNeedsRoom) {
    ++commons.counters.limit_refusals;
    co_return Fail(error.kind, kOutOfBuffers);
  }
  ++commons.counters.refused_batches;
  co_return Fail(error.kind, "{}", NotDone(error));
}

Task<> Session::Handle(Args args) {
  const Signature* signature = FindSignature(args[0]);
  if (signature == nullptr) co_return Reject(UnknownCommand(args));
  const SessionCommand* command = SessionCommands().Find(args[0]);
  const unsigned flags = command != nullptr ? command->flags : 0;

  if (const auto objection = Objection(*this, *signature, flags, args)) {
    if (signature->name != "exec") co_return Reject(*objection);
    Discard();
    const std::string_view reason = *objection;
    co_return reply().Error("EXECABORT Transaction discarded because of: {}",
                            reason.substr(reason.starts_with("ERR ") ? 4 : 0));
  }
  const bool queues = block && (flags & SessionCommand::kNotQueued) == 0;
  if (queues && block->doomed) co_return reply().Status("QUEUED");

  if (queues) queued_reply.emplace();
  if (command != nullptr) {
    co_await Run(*this, *command, args);
  } else {
    batch.Add(signature->access, profile.family, args);
  }
  if (const auto known = std::exchange(queued_reply, std::nullopt)) {
    if (!known->empty()) batch.AddReply(*known);
    ConfirmQueued(*this);
  }
}

void Session::Reject(std::string_view error) {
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
}

void Session::LogOut() {
  Discard();
  UnsubscribeFromAll(*this);
  profile.family = 0;
  tenant.reset();
  seat.Leave();
}

}  // namespace neap::redis
