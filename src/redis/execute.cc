// Runs a batch's steps in one transaction, and holds the steps that WATCH and MULTI need.
#include "base/codec.h"
#include "base/rare.h"
#include "redis/backend.h"
#include "redis/blocking.h"
#include "redis/buffer.h"
#include "redis/data_commands.h"
#include "redis/limits.h"
#include "redis/pubsub/board.h"

namespace neap::redis {
namespace {

constexpr std::size_t kStepCost = kOperationCost / 2;
// Short replies are written without asking for room.
constexpr std::size_t kSlackBytes = kKiB;

Failure Malformed() { return Fail(ErrorKind::kInvalid, "a forwarded batch is malformed"); }

Task<Result<>> Mark(Call& call) {
  const FamilyIndex number =
      call.family < call.transaction.hidden_family() ? call.family : call.family - 1;
  for (const std::string_view key : call.args.subspan(1)) {
    NEAP_CO_LET(const auto value, co_await call.Get(key));
    call.footer.watched.push_back(
        {number, std::string(key), call.transaction.Watch(call.family, key), Digest(value)});
    if (!call.meter.Take(2 * (sizeof(WatchedKey) + key.size()))) co_return Meter::Starved();
  }
  call.reply.Ok();
  co_return {};
}

Task<Result<>> KnownReply(Call& call) {
  call.reply.Raw(call.args[1]);
  co_return {};
}

// The digest sees a key that expired, or was there and went with a range.
Task<Result<bool>> AnyChanged(const std::vector<WatchedKey>& watched,
                              engine::Transaction& transaction) {
  for (const auto& [number, key, mark, digest] : watched) {
    NEAP_CO_LET(const FamilyIndex family, transaction.Selected(number));
    const std::optional<bool> written = transaction.WrittenSince(family, key, mark);
    if (!written) Rare<"redis: EXEC aborts because a watched key's past is forgotten">();
    if (written.value_or(true)) co_return true;
    NEAP_CO_LET(const auto value, co_await transaction.Get(family, key));
    if (Digest(value) != digest) co_return true;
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

// Every command that runs on the primary passes through here, where it is charged and made to rest.
Task<Result<>> RunSteps(const Batch& batch, const Header& header, Decoder& steps, Call& call) {
  Meter& meter = call.meter;
  Meter::Loan arguments(meter);
  call.may_wait = header.may_wait;
  call.reply_limit = call.reply.position() + std::min(header.room_bytes, kMaxMessageBytes);
  for (Step step; !steps.rest().empty();) {
    if (meter.MustRest()) co_await meter.Rest();
    steps.Get(step);
    const DataCommand* command = steps.failed() ? nullptr : Validate(step, batch);
    if (command == nullptr) co_return Malformed();
    NEAP_CO_LET(call.family, call.transaction.Selected(step.family));
    call.Begin(step.args);
    call.may_be_left = !header.block_steps && call.footer.steps_done > 0;
    meter.Spend(kStepCost);
    if (step.args.size() > kKiB)
      NEAP_CO_TRY(arguments.Resize(step.args.size() * sizeof(std::string_view)));
    NEAP_CO_TRY(call.Conclude(co_await command->run(call)));
    if (!call.PayForReply(0) || meter.starved()) co_return Meter::Starved();

    const bool out_of_room = std::exchange(call.out_of_room, false);
    if (out_of_room && call.may_be_left) {
      call.reply.Rewind(call.reply_start);
      break;
    }
    const bool overran = call.reply.position() > call.reply_limit + kSlackBytes;
    if ((out_of_room || (overran && !call.may_be_left)) && header.room_bytes < kMaxMessageBytes) {
      co_return Fail(ErrorKind::kInvalid, kNeedsRoom);
    }
    ++call.footer.steps_done;

    // A short command can write a lot: APPEND and EXPIRE log the whole value.
    if (header.block_steps && call.transaction.written_bytes() > kMaxMessageBytes) {
      co_return Fail(ErrorKind::kInvalid, "transaction writes too much: the limit is {} MiB",
                     kMaxMessageBytes / kMiB);
    }
    // A batch is logged in one turn, so beside other tenants it ends sooner.
    const std::size_t most_spent = meter.crowded() ? kTurnBytes / 4 : kTurnBytes;
    if (!header.block_steps && (overran || meter.spent() >= most_spent)) break;
  }
  co_return {};
}

}  // namespace

const CommandTable<DataCommand>& InternalSteps() {
  static constexpr std::array kSteps{
      DataCommand{{kReplyStep, 2}, KnownReply},
      DataCommand{{kMarkStep, -2, Access::kRead, Keys::kAll}, Mark},
      DataCommand{{kAwaitStep, 2, Access::kRead}, AwaitChange},
  };
  static const CommandTable<DataCommand> table{kSteps, RangeSteps(), pubsub::Steps()};
  return table;
}

bool HasScript(const Batch& batch) {
  Decoder decoder(batch.commands);
  std::ignore = decoder.Take<Header>();
  const CommandTable<DataCommand> scripts{ScriptCommands()};
  for (Step step; !decoder.failed() && !decoder.rest().empty();) {
    decoder.Get(step);
    if (!step.args.empty() && scripts.Find(step.args[0]) != nullptr) return true;
  }
  return false;
}

Task<Result<>> Execute(const Batch& batch, engine::Transaction& transaction, std::string& out,
                       Venue venue) {
  Decoder decoder(batch.commands);
  const auto header = decoder.Take<Header>();
  if (decoder.failed()) co_return Malformed();
  Call call{.transaction = transaction, .reply = Writer(out, header.protocol), .venue = venue};

  if (!header.watched.empty()) {
    const std::size_t header_bytes = batch.commands.size() - decoder.rest().size();
    if (!call.meter.Take(header_bytes + header.watched.size() * sizeof(WatchedKey)))
      co_return Meter::Starved();
    NEAP_CO_LET(call.footer.aborted, co_await AnyChanged(header.watched, transaction));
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
  AppendFooter(call.footer, out);
  co_return {};
}

}  // namespace neap::redis
