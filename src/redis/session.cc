#include "redis/session.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/rare.h"
#include "collections/keys.h"
#include "engine/quota.h"
#include "redis/blocking.h"
#include "redis/buffer.h"
#include "redis/data_commands.h"
#include "redis/limits.h"
#include "redis/session_commands.h"
#include "redis/subcommands.h"

namespace neap::redis {
namespace {

// A block of this size needs no memory claimed for it.
constexpr std::size_t kShortBlockBytes = kGuaranteedBytes / 2;

bool MayWait(const DataCommand& command, Args args) {
  if ((command.flags & DataCommand::kWaits) == 0) return false;
  return !command.signature.name.starts_with("xread") ||
         std::ranges::any_of(args, [](std::string_view word) { return IsWord(word, "block"); });
}

// Of a well-formed data command that never waits.
const Signature* SignatureIfPlain(Args args) {
  const DataCommand* command = DataCommands().Find(args[0]);
  if (command == nullptr || MayWait(*command, args) || !command->signature.Accepts(args) ||
      !command->signature.KeysFit(args)) {
    return nullptr;
  }
  return &command->signature;
}

bool IsAmong(std::span<const DataCommand> commands, const Signature& signature) {
  return std::ranges::any_of(commands, [&signature](const DataCommand& command) {
    return &command.signature == &signature;
  });
}

// The option in it that the last version lacks, if there is one.
std::optional<std::string_view> FindNewOption(std::string_view command, Args args) {
  if (args.size() <= 3) return std::nullopt;
  if (command == "zrank" || command == "zrevrank") return "withscore";
  const bool scan = command == "hscan";  // Its other options each take a word.
  if (!scan && command != "set") return std::nullopt;
  const std::string_view option = scan ? "novalues" : "ifeq";
  for (std::size_t i = 3; i < args.size(); i += scan ? 2 : 1) {
    if (IsWord(args[i], option)) return option;
  }
  return std::nullopt;
}

// The refusal of what a primary of the last version lacks, since that may refuse all of its batch.
std::optional<std::string> AwaitsUpgrade(const Session& session, const Signature& signature,
                                         Args args) {
  if (session.commons.runtime.format() >= Format::kV6) return std::nullopt;
  if (const auto option = FindNewOption(signature.name, args))
    return NotUntilUpgrade(fmt::format("{} {}", signature.name, *option));
  constexpr auto kOthers =
      std::to_array<std::string_view>({"delifeq", "dump", "hgetdel", "memory", "psync", "replconf",
                                       "restore", "restore-asking", "spublish", "sync"});
  const bool is_new =
      IsAmong(ExpiringFieldCommands(), signature) || IsAmong(GeoCommands(), signature) ||
      IsAmong(HyperLogLogCommands(), signature) || std::ranges::count(kOthers, signature.name) > 0;
  return is_new ? std::optional(NotUntilUpgrade(signature.name)) : std::nullopt;
}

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
  if (auto refusal = AwaitsUpgrade(session, signature, args)) return refusal;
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
std::size_t SetRoomAside(Session& session) {
  Buffer& replies = session.seat.replies;
  const std::size_t room =
      std::clamp(session.expected_reply_bytes, kUsualRoomBytes, kMaxMessageBytes);
  // A guess must not take the room that others know they need.
  const std::size_t guess = session.unread_bytes() + room;
  return guess <= replies.most_bytes() / 2 && replies.TryHold(guess) ? room : kGuaranteedBytes / 2;
}

// Not inlined, or its temporaries would be in the frame of every request.
[[gnu::noinline]] void TakeOutcome(const Result<>& ran, std::string& out, std::size_t start,
                                   Result<Footer>& footer) {
  footer = ran ? TakeFooter(out, start) : Failure(ran.error());
}

Task<> RunRoutedInto(Session& session, Header& header, bool repeat, Result<Footer>& footer) {
  footer = co_await RunRouted(session, header, {repeat});
}

// Returns whether there is more room now. If not, `footer` has the reply.
Task<bool> WidenRoom(Session& session, Header& header, Result<Footer>& footer) {
  const Result<std::size_t> more = co_await AwaitMoreRoom(session, header.room_bytes);
  session.found_no_room = !more;
  if (more) {
    header.room_bytes = *more;
  } else {
    footer = Failure(more.error());
  }
  co_return more.has_value();
}

// Session::Submit. Its frame lasts until the commit, by when it has left the processor's cache. So
// it is kept small, and the footer is the caller's.
Task<> SubmitInto(Session& session, Header& header, bool repeat, Result<Footer>& footer) {
  header.protocol = session.profile.protocol;
  session.found_no_room = false;
  const Session::Load load{session.batch.access() >= Access::kShrink, session.batch.size_bytes(),
                           header.may_wait};
  if (session.MustWaitToSend(load)) co_await session.AwaitSending(load);
  const Uptime began = session.commons.runtime.Now();
  header.room_bytes = SetRoomAside(session);
  for (;; repeat = true) {
    ++session.commons.counters.batches;
    std::string& out = session.out.text();
    const std::size_t start = out.size();
    bool routed = session.routed();
    if (!routed) {
      const Result<> ran = co_await session.tenant->RunIn(
          0, session.Seal(session.batch, header, repeat), out, &session.pipe.attendance());
      TakeOutcome(ran, out, start, footer);
      if (footer && footer->must_resend()) [[unlikely]] {
        Rare<"redis: a database turns out to have partitions">();
        TakeBackLastStep(header, *footer, out);
        routed = repeat = footer->steps_done == 0;
      }
    }
    if (routed) co_await RunRoutedInto(session, header, repeat, footer);
    if (!footer) Truncate(out, start);
    session.seat.replies.Hold(session.unread_bytes());
    if (footer || footer.error().message != kNeedsRoom) {
      session.ExpectReplies(out.size() - start);
      break;
    }
    if (!co_await WidenRoom(session, header, footer)) break;
  }
  session.NoteSent(load, began, footer || session.found_no_room);
  if (footer) {
    for (Bookmark& bookmark : footer->bookmarks)
      session.commons.backend.cursors().Save(session.tenant->id(), std::move(bookmark));
  } else if (!session.found_no_room) {
    footer.error() = session.Explain(footer.error(), load.writes);
  }
}

// Those replies may bring a reset by the time that its write is late.
bool OwesEndedClient(const Session& session) {
  return !session.out.view().empty() && session.pipe.attendance().ended();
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

std::string NotUntilUpgrade(std::string_view command) {
  return fmt::format("ERR '{}' can't be used until the cluster's upgrade is finished", command);
}

Session::~Session() { LogOut(); }

const Signature* Session::Batchable(Args args) const {
  if (!tenant || block || in_short_block || only_listening() || lacks_family()) return nullptr;
  const Signature* const plain = SignatureIfPlain(args);
  return plain == nullptr || AwaitsUpgrade(*this, *plain, args) ? nullptr : plain;
}

bool Session::Defer(Args args) {
  if (!tenant || block || only_listening() || lacks_family() || tenant->dropped()) return false;
  if (!in_short_block) {
    in_short_block = args.size() == 1 && IsWord(args[0], "multi") && watches.keys.empty() &&
                     !watches.failed && failed_block.watches.keys.empty() &&
                     commons.runtime.format() >= Format::kV6;
    const bool taken =
        in_short_block || (args.size() > 1 && IsWord(args[0], "scan") && !cluster_client &&
                           SizeBytes(args) < kShortBlockBytes && AddScan(*this, args));
    if (taken) called.Add(SessionCommands().Find(args[0])->signature);
    return taken;
  }
  if (args.size() == 1 && IsWord(args[0], "exec")) {
    Rare<"redis: a transaction joins its pipeline">();
    batch.AddBlock(short_block);
    short_block.Clear();
    in_short_block = false;
    called.Add(SessionCommands().Find(args[0])->signature);
    return true;
  }
  const Signature* const plain = SignatureIfPlain(args);
  if (plain == nullptr || IsScript(args[0]) || SubcommandObjection(args) ||
      short_block.size_bytes() + SizeBytes(args) + args.size() > kShortBlockBytes)
    return false;
  short_block.Add(plain->access, profile.family, args);
  called.Add(*plain);
  return true;
}

void Session::OpenShortBlock() {
  if (!std::exchange(in_short_block, false)) return;
  NEAP_CHECK(!block && batch.empty());
  block = Block{.before = profile};
  std::swap(batch, short_block);
  reply().Ok();
  for (std::size_t i = 0; i < batch.size(); ++i) reply().Status("QUEUED");
}

Task<> Session::AddGradually(Access access, Args args) {
  co_await batch.AddGradually(access, profile.family, args,
                              [this](std::size_t bytes) { return seat.pace.Breathe(bytes); });
}

Task<> Session::TryBatch() {
  Header header;
  Result<Footer> footer;
  co_await SubmitInto(*this, header, /*repeat=*/false, footer);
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
  Result<Footer> footer;
  co_await SubmitInto(*this, header, repeat, footer);
  co_return footer;
}

bool Session::MustWaitToSend(Load load) const {
  return load.bulk() ||
         (load.writes && (OwesEndedClient(*this) || pipe.attendance().may_bring_reset()));
}

Task<> Session::AwaitSending(Load load) {
  if (load.writes && pipe.attendance().may_bring_reset()) {
    co_await pipe.AwaitReader(SIZE_MAX);
    co_await pipe.attendance().AwaitReset();
  } else if (load.writes && OwesEndedClient(*this)) {
    co_await pipe.AwaitReader(SIZE_MAX);
  }
  if (load.bulk()) co_await AwaitIntake(load.bytes);
}

// If a repeat counted against the tenant's rate, a batch could be refused for its own first try.
Batch Session::Seal(PendingBatch& steps, const Header& header, bool repeat) const {
  Batch sealed = steps.Seal(header);
  sealed.login = tenant->login();
  if (repeat) sealed.operations = 0;
  return sealed;
}

void Session::ExpectReplies(std::size_t last_bytes) {
  expected_reply_bytes = std::max(2 * last_bytes, expected_reply_bytes / 4 * 3);
}

void Session::NoteSent(Load load, Uptime began, bool answered) {
  const Duration took = commons.runtime.Now() - began;
  if (load.bulk()) {
    tenancy::Intake& shared = seat.presence().share->intake;
    answered ? shared.OnAnswered(load.bytes, began, began + took) : shared.OnRefused(began);
  }
  intake.reset();
  if (load.may_wait) return;
  (load.writes ? commons.counters.write_times : commons.counters.read_times).Add(took);
  (load.writes ? seat.traffic().write_times : seat.traffic().read_times).Add(took);
  batches_took += took;
  if (took >= kSlowBatch) NoteSlowBatch(*this, took);
}

Error Session::Explain(const Error& error, bool writes) const {
  if (error.kind == ErrorKind::kUnknown && writes) {
    Rare<"redis: a write's outcome is unknown">();
    ++commons.counters.unknown_batches;
    return {error.kind, fmt::format("{}: the write may or may not take effect: {}", kOutcomeUnknown,
                                    error.message)};
  }
  ++commons.counters.refused_batches;
  ++seat.traffic().refusals;
  return {error.kind, NotDone(error)};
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
  called.Add(*signature);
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
  ++seat.traffic().refusals;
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

void Session::ReportCalls() {
  if (tenant) seat.presence().statistics->commands.Add(called, batches_took);
  called.Clear();
  batches_took = {};
}

void Session::Discard() {
  if (block) profile = std::move(block->before);
  block.reset();
  batch.Clear();
  watches = {};
  failed_block = {};
}

void Session::LogOut() {
  ReportCalls();
  Discard();
  UnsubscribeFromAll(*this);
  tenant.reset();
  sent_scripts = {};
  partition = 0;
  intake.reset();
  seat.Leave();
}

}  // namespace neap::redis
