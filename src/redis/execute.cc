// Runs a batch's steps in one transaction, and holds the steps that WATCH and MULTI need.
#include "base/checksum.h"
#include "base/codec.h"
#include "base/rare.h"
#include "redis/backend.h"
#include "redis/data_commands.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

// Keys read cost about as much as this many bytes moved.
constexpr std::size_t kBytesPerVisit = 256;

Failure Malformed() { return Fail(ErrorKind::kInvalid, "a forwarded batch is malformed"); }

std::uint64_t Digest(const std::optional<engine::Value>& value) {
  if (!value) return 0;
  return Checksum(value->bytes.view(), Checksum(Encode(value->expiry)));
}

Task<Result<>> Mark(Call& call) {
  for (const std::string_view key : call.args.subspan(1)) {
    NEAP_CO_LET(const auto value, co_await call.Get(key));
    call.footer.watched.push_back(
        {call.family, std::string(key), call.transaction.Watch(call.family, key), Digest(value)});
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
  for (const auto& [family, key, mark, digest] : watched) {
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

Task<Result<>> RunSteps(const Batch& batch, const Header& header, Decoder& steps, Call& call) {
  const std::size_t start = call.reply.position();
  call.reply_limit = start + std::min(header.room_bytes, kMaxMessageBytes);
  for (Step step; !steps.rest().empty();) {
    steps.Get(step);
    const DataCommand* command = steps.failed() ? nullptr : Validate(step, batch);
    if (command == nullptr) co_return Malformed();
    call.family = step.family;
    call.args = step.args;
    call.reply_start = call.reply.position();
    NEAP_CO_TRY(co_await command->run(call));
    if (std::exchange(call.out_of_room, false)) {
      if (!header.block_steps && call.footer.steps_done > 0) {
        call.reply.Rewind(call.reply_start);
        break;
      }
      if (header.room_bytes < kMaxMessageBytes) co_return Fail(ErrorKind::kInvalid, kNeedsRoom);
    }
    ++call.footer.steps_done;

    // A short command can write a lot: APPEND and EXPIRE log the whole value.
    if (header.block_steps && call.written_bytes > kMaxMessageBytes) {
      co_return Fail(ErrorKind::kInvalid, "transaction writes too much: the limit is {} MiB",
                     kMaxMessageBytes / kMiB);
    }
    const std::size_t work =
        call.reply.position() - start + call.written_bytes + call.keys_visited * kBytesPerVisit;
    if (!header.block_steps && work >= kTurnBytes) break;
  }
  co_return {};
}

}  // namespace

const CommandTable<DataCommand>& InternalSteps() {
  static constexpr std::array kSteps{
      DataCommand{{kReplyStep, 2}, KnownReply},
      DataCommand{{kMarkStep, -2, Access::kRead, Keys::kAll}, Mark},
  };
  static const CommandTable<DataCommand> table{kSteps, RangeSteps()};
  return table;
}

Task<Result<>> Execute(const Batch& batch, engine::Transaction& transaction, std::string& out) {
  Decoder decoder(batch.commands);
  const auto header = decoder.Take<Header>();
  if (decoder.failed()) co_return Malformed();
  Call call{.transaction = transaction, .reply = Writer(out, header.protocol)};

  if (!header.watched.empty()) {
    NEAP_CO_LET(call.footer.aborted, co_await AnyChanged(header.watched, transaction));
  }
  if (call.footer.aborted) {
    call.reply.NullArray();
  } else {
    if (header.block_steps) call.reply.Array(*header.block_steps);
    NEAP_CO_TRY(co_await RunSteps(batch, header, decoder, call));
  }
  AppendFooter(call.footer, out);
  co_return {};
}

}  // namespace neap::redis
