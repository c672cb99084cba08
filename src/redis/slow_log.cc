// SLOWLOG and LATENCY. A pipeline is run as one batch, so an entry names its first command. It
// holds no value.
#include "base/codec.h"
#include "redis/arguments.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

void Summarize(const PendingBatch& batch, SlowBatch& slow) {
  const Bytes encoded(nullptr, PendingBatch::Reader(batch).Next().bytes);
  const Step step = Decoder(encoded).Take<Step>();
  const std::string_view name = step.args[0];
  const Signature* const signature = FindSignature(name);
  slow.command = signature != nullptr ? signature->name
                 : name == kBlockStep ? "multi"
                 : name == kCountStep ? "dbsize"
                 : name == kMarkStep  ? "watch"
                                      : name.substr(1);
  if (signature != nullptr && signature->keys != Keys::kNone) {
    slow.key = Excerpt(step.args[1]);
  } else {
    slow.key.reset();
  }
  slow.more_arguments = signature != nullptr ? step.args.size() - (slow.key ? 2 : 1) : 0;
  slow.more_commands = batch.size() - 1;
}

std::vector<std::string> WordsOf(const SlowBatch& slow) {
  std::vector words{slow.command};
  if (slow.key) words.push_back(*slow.key);
  if (slow.more_arguments > 0)
    words.push_back(fmt::format("... ({} more arguments)", slow.more_arguments));
  if (slow.more_commands > 0)
    words.push_back(fmt::format("... ({} more commands)", slow.more_commands));
  return words;
}

void ReplyLatest(Writer reply, const SlowBatches& log, std::size_t most) {
  most = std::min(most, log.kept().size());
  reply.Array(most);
  for (std::uint64_t number = log.count(); most > 0; --most) {
    const SlowBatch& slow = log[--number];
    reply.Array(6);
    reply.Integer(number);
    reply.Integer(slow.ended.time_since_epoch() / 1s);
    reply.Integer(slow.took / 1us);
    reply.Bulks(WordsOf(slow));
    reply.Bulk("?:0");
    reply.Bulk(slow.client_name);
  }
}

void SlowLog(Session& session, Args args) {
  SlowBatches& log = session.seat.presence().statistics->slow_log;
  Writer reply = session.reply();
  if (IsWord(args[1], "get") && args.size() <= 3) {
    const Result<std::int64_t> most = ToAtLeast(-1, args.size() == 3 ? args[2] : "10",
                                                "ERR count should be greater than or equal to -1");
    most ? ReplyLatest(reply, log, static_cast<std::size_t>(*most))
         : reply.Error(most.error().message);
  } else if (IsWord(args[1], "len") && args.size() == 2) {
    reply.Integer(log.kept().size());
  } else if (IsWord(args[1], "reset") && args.size() == 2) {
    log.Clear();
    reply.Ok();
  } else {
    UnknownSubcommand(session, args, "SLOWLOG GET, LEN and RESET");
  }
}

// Its one kind of event is what the slow log holds.
void Latency(Session& session, Args args) {
  if (!IsWord(args[1], "latest") || args.size() != 2)
    return UnknownSubcommand(session, args, "LATENCY LATEST");
  const SlowBatches& log = session.seat.presence().statistics->slow_log;
  Writer reply = session.reply();
  reply.Array(log.kept().empty() ? 0 : 1);
  if (log.kept().empty()) return;
  const SlowBatch& latest = log[log.count() - 1];
  reply.Array(4);
  reply.Bulk("command");
  reply.Integer(latest.ended.time_since_epoch() / 1s);
  reply.Integer(latest.took / 1ms);
  reply.Integer(std::ranges::max_element(log.kept(), {}, &SlowBatch::took)->took / 1ms);
}

}  // namespace

void NoteSlowBatch(const Session& session, Duration took) {
  if (session.batch.empty()) return;
  SlowBatch& slow = session.seat.presence().statistics->slow_log.Add();
  slow.ended = session.commons.runtime.WallTime();
  slow.took = took;
  slow.client_name = Excerpt(session.profile.name);
  Summarize(session.batch, slow);
}

std::span<const SessionCommand> SlowLogCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"slowlog", -2}, SlowLog},
      {{"latency", -2}, Latency},
  });
  return kCommands;
}

}  // namespace neap::redis
