#include "redis/script/job.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "redis/buffer.h"
#include "redis/info.h"
#include "redis/limits.h"
#include "redis/precedence.h"
#include "redis/pubsub/board.h"
#include "redis/queue_work.h"
#include "redis/session_commands.h"
#include "redis/slot_check.h"

namespace neap::redis::script {
namespace {

constexpr std::size_t kCommandCost = kOperationCost;
// Lua writes a number with 14 digits at most.
constexpr std::uint64_t kMostCursors = 90'000'000'000'000;

// The commands that the client's host answers for a client, and the primary for a script.
Task<Result<>> RunAsHost(Job& job, Call& call) {
  const Args args = call.args;
  if (IsWord(args[0], "time")) {
    co_return co_await TellTime(call);
  } else if (IsWord(args[0], "ping") || IsWord(args[0], "echo")) {
    args.size() == 1 ? call.reply.Status("PONG") : call.reply.Bulk(args[1]);
  } else if (IsWord(args[0], "info")) {
    call.reply.Text(InfoText(args.subspan(1), nullptr));
  } else if (IsWord(args[0], "select")) {
    NEAP_CO_LET(job.family, call.ToFamily(args[1]));
    call.reply.Ok();
  } else if (IsWord(args[0], "dbsize")) {
    co_return co_await InternalSteps().Find("dbsize")->run(call);
  } else if (IsWord(args[0], "scan")) {
    if (job.first_cursor == 0) job.first_cursor = 1 + (call.transaction.Draw() % kMostCursors);
    const std::uint64_t cursor = ParseInteger(args[1]).value_or(-1);
    if (cursor != 0 && cursor - job.first_cursor >= job.bookmarks.size()) {
      co_return Refusal(
          "ERR invalid cursor: in a script, a cursor lasts only until the script ends");
    }
    const std::string next = std::to_string(job.first_cursor + job.bookmarks.size());
    std::vector<std::string_view> words{kScanStep, next, {}};
    if (cursor > 0) words[2] = job.bookmarks[cursor - job.first_cursor];
    words.insert(words.end(), args.begin() + 2, args.end());
    call.args = words;
    NEAP_CO_TRY(co_await InternalSteps().Find(kScanStep)->run(call));
    for (Bookmark& bookmark : call.footer.bookmarks) {
      if (!call.meter.Take(sizeof bookmark + bookmark.next_key.size())) co_return Meter::Starved();
      job.bookmarks.push_back(std::move(bookmark.next_key));
    }
  } else {
    co_return Refusal("ERR This Redis command is not allowed from script");
  }
  co_return {};
}

Task<Result<>> Dispatch(Job& job, Call& call) {
  const Signature* const signature = FindSignature(call.args[0]);
  if (signature == nullptr) co_return Refusal("ERR Unknown Redis command called from script");
  if (!signature->Accepts(call.args)) {
    co_return Refusal("ERR Wrong number of args calling Redis command from script");
  }
  if (MayGiveWay(call, *signature)) co_await GiveWayToBlocked(call, *signature);
  const DataCommand* const command = DataCommands().Find(call.args[0]);
  if (command == nullptr || (command->flags & DataCommand::kNotInScript) != 0) {
    co_return co_await RunAsHost(job, call);
  }
  if (job.read_only && signature->access > Access::kRead) {
    co_return Refusal("ERR Write commands are not allowed from read-only scripts.");
  }
  if (!signature->KeysFit(call.args)) co_return collections::KeyTooLong();
  call.transaction.NoteStep(signature->access == Access::kGrow);
  NEAP_CO_TRY(co_await (call.transaction.slot_use() != nullptr
                            ? RunInSlot(*command, call, Within::kScript)
                            : command->run(call)));
  NoteQueueWork(call, *signature);
  NoteUsedKeys(call, *signature);
  co_return {};
}

}  // namespace

Sha ShaOf(std::string_view text) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  Sha sha{};
  absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()})
      .copy(sha.data(), sha.size());
  return sha;
}

Failure Job::Stop(std::string_view error) {
  call.past_limit = true;
  return Refusal(error);
}

Task<Result<>> Job::RunCommand() {
  Meter& meter = call.meter;
  meter.Spend(kCommandCost);
  meter.Give(std::exchange(paid_bytes, 0));
  Recycle(answer);
  Call inner{.transaction = call.transaction,
             .reply = Writer(answer, protocol),
             .family = family,
             .venue = {.used = call.venue.used},
             .header = call.header,
             .reply_limit = kMaxMessageBytes,
             .in_script = true};
  inner.Begin(words);
  NEAP_CO_TRY(inner.Conclude(co_await Dispatch(*this, inner)));
  if (!inner.PayForReply(0) || meter.starved()) co_return Meter::Starved();
  paid_bytes = inner.paid_position;
  // Raising the error would keep the writes so far, and Redis would have gone on to the rest.
  if (inner.past_limit || inner.too_long) {
    co_return Stop(std::string_view(answer).substr(1, answer.find('\r') - 1));
  }
  for (Publication& message : inner.footer.published) {
    if (!pubsub::LeaveToHost(call, std::move(message))) co_return Stop(ReplyTooLarge());
  }
  const std::size_t most_bytes = call.written_before + collections::kMaxWrittenBytes;
  if (call.transaction.written_bytes() <= most_bytes) co_return {};
  co_await call.transaction.DropSuperseded(call.written_before);
  if (meter.starved()) co_return Meter::Starved();
  if (call.transaction.written_bytes() > most_bytes) co_return collections::WritesTooMuch();
  co_return {};
}

}  // namespace neap::redis::script
