// Runs a batch's steps in one transaction, and holds the steps that WATCH and MULTI need.
#include "base/codec.h"
#include "base/rare.h"
#include "collections/field_expiry.h"
#include "redis/backend.h"
#include "redis/blocking.h"
#include "redis/buffer.h"
#include "redis/data_commands.h"
#include "redis/limits.h"
#include "redis/lookahead.h"
#include "redis/precedence.h"
#include "redis/pubsub/board.h"
#include "redis/pubsub/inbox.h"
#include "redis/queue_work.h"
#include "redis/session_commands.h"
#include "redis/slot_check.h"

namespace neap::redis {
namespace {

constexpr std::size_t kStepCost = kOperationCost / 2;
// Short replies are written without asking for room.
constexpr std::size_t kSlackBytes = kKiB;
constexpr std::size_t kUsualArguments = 8;

Failure Malformed() { return Fail(ErrorKind::kInvalid, "a forwarded batch is malformed"); }

// A hash's field expires with no write to its head.
Task<Result<std::uint64_t>> WatchedDigest(engine::Transaction& transaction,
                                          collections::Name name) {
  NEAP_CO_LET(const Found value, co_await transaction.Get(name.family, name.key));
  const auto head = value ? collections::ExpiringHead::Of(*value) : std::nullopt;
  if (!head) co_return Digest(value);
  NEAP_CO_LET(const std::uint64_t fields,
              co_await collections::CountExpiring(transaction, head->id));
  co_return Digest(value) + fields;
}

Task<Result<>> Mark(Call& call) {
  for (const std::string_view key : call.args.subspan(1)) {
    NEAP_CO_LET(const std::uint64_t digest,
                co_await WatchedDigest(call.transaction, {call.family, key}));
    call.footer.watched.push_back(
        {call.family_number(), std::string(key), call.transaction.Watch(call.family, key), digest});
    if (!call.meter.Take(2 * (sizeof(WatchedKey) + key.size()))) co_return Meter::Starved();
  }
  call.reply.Ok();
  co_return {};
}

Task<Result<>> KnownReply(Call& call) {
  call.reply.Raw(call.args[1]);
  co_return {};
}

// It is run as a batch of its own would be, but in its pipeline's transaction.
Task<Result<>> ShortBlock(Call& call) {
  // It may take what a blocked client is owed, who can be served only between transactions.
  call.out_of_room = call.may_be_left && call.transaction.has_waiters() &&
                     call.transaction.MakesReady(call.family, {});
  if (call.out_of_room) co_return {};
  NEAP_CO_LET(const std::int64_t count, ToInteger(call.args[1]));
  std::string commands = Encode(Header{.protocol = call.reply.protocol(),
                                       .room_bytes = call.room_bytes(),
                                       .block_steps = count,
                                       .partition = call.header.partition});
  commands.append(call.args[2]);
  const Batch block{.commands = Bytes(nullptr, commands), .writes = call.may_write};
  std::string out;
  if (Result<> ran = co_await Execute(block, call.transaction, out, call.venue); !ran) {
    if (ran.error().kind != ErrorKind::kInvalid) co_return ran;
    if (ran.error().message != kNeedsRoom) co_return Refusal(NotDone(ran.error()));
    call.out_of_room = true;
    co_return {};
  }
  NoteShortBlock(call);
  NEAP_CO_LET(Footer footer, TakeFooter(out, 0));
  for (Publication& message : footer.published) {
    if (message.reply_at) *message.reply_at += call.reply.position();
    pubsub::LeaveToHost(call, std::move(message));
  }
  call.reply.Raw(out);
  co_return {};
}

// The digest sees a key that expired, or was there and went with a range.
Task<Result<bool>> AnyChanged(const std::vector<WatchedKey>& watched,
                              engine::Transaction& transaction) {
  for (const auto& [number, key, mark, digest] : watched) {
    NEAP_CO_LET(const FamilyIndex family, transaction.Selected(number));
    if (transaction.has_ready_keys() && transaction.Awaited(family, key)) {
      co_await transaction.GiveWay(family, key, {.writes = false});
    }
    const std::optional<bool> written = transaction.WrittenSince(family, key, mark);
    if (!written) Rare<"redis: EXEC aborts because a watched key's past is forgotten">();
    if (written.value_or(true)) co_return true;
    NEAP_CO_LET(const std::uint64_t present, co_await WatchedDigest(transaction, {family, key}));
    if (present != digest) co_return true;
  }
  co_return false;
}

// Null unless the step is one that this batch may hold. It may have come from another host.
const DataCommand* Validate(const Step& step, const Batch& batch) {
  if (step.args.empty()) return nullptr;
  const DataCommand* command = DataCommands().Find(step.args[0]);
  if (command == nullptr) command = InternalSteps().Find(step.args[0]);
  if (command == nullptr) return nullptr;
  const Signature& signature = command->signature;
  const bool allowed = batch.writes || signature.access <= Access::kRead;
  return allowed && signature.Accepts(step.args) && signature.KeysFit(step.args) ? command
                                                                                 : nullptr;
}

// A subscription is stored too, by a step that its session makes up.
bool IsTenantsWrite(const DataCommand& command) {
  return command.signature.access > Access::kRead && !command.signature.name.starts_with(':');
}

// After each step of a MULTI block. A write that Redis would have done must not be left out of it.
Result<> CheckWhole(const Signature& signature, const Call& call) {
  // A short command can write a lot: APPEND and EXPIRE log the whole value.
  if (call.transaction.written_bytes() > kMaxMessageBytes) {
    return Fail(ErrorKind::kInvalid, "transaction writes too much: the limit is {} MiB",
                kMaxMessageBytes / kMiB);
  }
  std::string_view reply = call.reply.From(call.reply_start);
  if (!call.past_limit || signature.access <= Access::kRead || !reply.starts_with('-')) return {};
  reply = reply.substr(0, reply.find('\r')).substr(reply.starts_with("-ERR ") ? 5 : 1);
  return Fail(ErrorKind::kInvalid, "transaction changed nothing: {}", reply);
}

// Every command that runs on the primary passes through here, where it is charged and made to rest.
Task<Result<>> RunSteps(const Batch& batch, const Header& header, Decoder& steps, Call& call) {
  Meter& meter = call.meter;
  Meter::Loan arguments(meter);
  call.may_write = batch.writes;
  call.may_wait = header.may_wait;
  call.resumed = call.venue.stayed ? call.venue.stayed : header.resumed;
  call.looked = header.looked;
  Culprit* const culprit = header.block_steps ? nullptr : call.venue.culprit;
  call.reply_limit = call.reply.position() + std::min(header.room_bytes, kMaxMessageBytes);
  const bool partition = call.transaction.slots() != nullptr;
  const Within within = header.block_steps ? Within::kBlock : Within::kPipeline;
  // A short block follows the writes of its pipeline, and must leave those where they are.
  const std::size_t written_before = call.transaction.written_bytes();
  Step step;
  step.args.reserve(kUsualArguments);
  Lookahead lookahead(call.transaction, step, steps);
  while (!steps.rest().empty()) {
    if (meter.MustRest()) co_await meter.Rest();
    steps.Get(step);
    const DataCommand* command = steps.failed() ? nullptr : Validate(step, batch);
    if (command == nullptr) co_return Malformed();
    const std::uint64_t number = call.footer.steps_done;
    if (culprit != nullptr && culprit->error && culprit->step == number) {
      Rare<"redis: one step of a pipeline is refused alone">();
      call.reply.Error(NotDone(*culprit->error));
      ++call.footer.steps_done;
      break;
    }
    // A known reply may stand for several commands, and one error could not take its place.
    if (culprit != nullptr && !culprit->error && (number > 0 || !steps.rest().empty()) &&
        step.args[0] != kReplyStep) {
      culprit->step = number;
    }
    const Result<FamilyIndex> family = call.transaction.Selected(step.family);
    // INFO counts every family, and one that is still being added has no keys.
    if (!family && step.args[0] == kCountStep) {
      ++call.footer.steps_done;
      continue;
    }
    NEAP_CO_LET(call.family, family);
    if (call.venue.importing && IsTenantsWrite(*command)) {
      call.reply.Error(
          "READONLY this database is being imported, and takes no writes until that is finished");
      ++call.footer.steps_done;
      continue;
    }
    call.Begin(step.args);
    call.may_be_left = !header.block_steps && call.footer.steps_done > 0;
    meter.Spend(kStepCost);
    if (step.args.size() > kKiB)
      NEAP_CO_TRY(arguments.Resize(step.args.size() * sizeof(std::string_view)));
    if (MayGiveWay(call, command->signature) &&
        !co_await GiveWayToBlocked(call, command->signature)) {
      break;
    }
    // A script is judged by the commands that it calls.
    if (command->signature.access == Access::kGrow) {
      call.transaction.NoteStep((command->flags & DataCommand::kNotInScript) == 0);
    }
    Result<> ran = co_await (partition ? RunInSlot(*command, call, within) : command->run(call));
    NEAP_CO_TRY(call.Conclude(std::move(ran)));
    NoteForBlocked(call, command->signature);
    if (!call.PayForReply(0) || meter.starved()) co_return Meter::Starved();

    const bool out_of_room = std::exchange(call.out_of_room, false);
    meter.EndCommand(/*sent_again=*/out_of_room);
    if (out_of_room && call.may_be_left) {
      call.reply.Rewind(call.reply_start);
      break;
    }
    const bool overran = call.reply.position() > call.reply_limit + kSlackBytes;
    if ((out_of_room || (overran && !call.may_be_left)) && header.room_bytes < kMaxMessageBytes) {
      co_return Fail(ErrorKind::kInvalid, kNeedsRoom);
    }
    ++call.footer.steps_done;
    if (partition &&
        (call.footer.must_resend() || (header.block_steps && !CheckSlotsOfBlock(call))))
      break;
    NoteQueueWork(call, command->signature);
    NoteUsedKeys(call, command->signature);
    if (header.block_steps && call.transaction.written_bytes() > kMaxMessageBytes)
      co_await call.transaction.DropSuperseded(written_before);
    if (meter.starved()) co_return Meter::Starved();
    if (header.block_steps) NEAP_CO_TRY(CheckWhole(command->signature, call));

    // A batch is logged in one turn, so beside other tenants it ends sooner.
    const std::size_t most_spent = meter.crowded() ? kTurnBytes / 4 : kTurnBytes;
    if (!header.block_steps && (overran || meter.spent() >= most_spent)) break;
  }
  if (culprit != nullptr && !culprit->error) culprit->step.reset();
  co_return {};
}

}  // namespace

Task<Result<>> TellTime(Call& call) {
  const Duration lag = call.transaction.Lag();
  if (call.transaction.LagsTooFar()) co_return engine::ClocksDiffer("tell the time", lag);
  call.reply.Bulks(TimeWords(call.transaction.TellTime()));
  co_return {};
}

const CommandTable<DataCommand>& InternalSteps() {
  static constexpr std::array kSteps{
      DataCommand{{kReplyStep, 2}, KnownReply},
      DataCommand{{kMarkStep, -2, Access::kRead, Keys::kAll}, Mark},
      DataCommand{{kAwaitStep, 2, Access::kRead}, AwaitChange},
      DataCommand{{kBlockStep, 3, Access::kRead}, ShortBlock},
      DataCommand{{kTimeStep, 1, Access::kRead}, TellTime},
  };
  static const CommandTable<DataCommand> table{kSteps, RangeSteps(), ScriptSteps(), pubsub::Steps(),
                                               pubsub::InboxSteps()};
  return table;
}

bool IsScript(std::string_view command) {
  static const CommandTable<DataCommand> scripts{ScriptCommands()};
  return scripts.Find(command) != nullptr;
}

// A short block has none.
bool HasScript(const Batch& batch) {
  Decoder decoder(batch.commands);
  std::ignore = decoder.Take<Header>();
  for (Step step; !decoder.failed() && !decoder.rest().empty();) {
    decoder.Get(step);
    if (!step.args.empty() && IsScript(step.args[0])) return true;
  }
  return false;
}

Task<Result<>> Execute(const Batch& batch, engine::Transaction& transaction, std::string& out,
                       Venue venue) {
  Decoder decoder(batch.commands);
  const auto header = decoder.Take<Header>();
  if (decoder.failed()) co_return Malformed();
  const std::size_t replies_start = out.size();
  Call call{.transaction = transaction,
            .reply = Writer(out, header.protocol),
            .venue = venue,
            .header = header};
  std::optional<BlockInSlot> block;
  if (header.block_steps && transaction.slots() != nullptr) block.emplace(call, header);

  if (!header.watched.empty()) {
    const std::size_t header_bytes = batch.commands.size() - decoder.rest().size();
    if (!call.meter.Take(header_bytes + header.watched.size() * sizeof(WatchedKey)))
      co_return Meter::Starved();
    NEAP_CO_LET(call.footer.aborted, header.watched_in == header.partition
                                         ? co_await AnyChanged(header.watched, transaction)
                                         : true);
  }
  if (call.footer.aborted) {
    call.reply.NullArray();
  } else {
    if (header.block_steps) call.reply.Array(*header.block_steps);
    const std::size_t start = out.size();
    if (const Result<> ran = co_await RunSteps(batch, header, decoder, call); !ran) {
      Truncate(out, start);
      co_return ran;
    }
  }
  if (block) block->End();
  for (Publication& message : call.footer.published) {
    if (message.reply_at) *message.reply_at -= replies_start;
  }
  AppendFooter(call.footer, out);
  co_return {};
}

}  // namespace neap::redis
