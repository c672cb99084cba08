// SLOWLOG and LATENCY. A pipeline is run as one batch, so an entry names its first command. It
// holds no value.
#include "base/codec.h"
#include "redis/arguments.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

std::vector<std::string> Summarize(const PendingBatch& batch) {
  const Bytes encoded(nullptr, PendingBatch::Reader(batch).Next().bytes);
  const Step step = Decoder(encoded).Take<Step>();
  const Signature* const signature = FindSignature(step.args[0]);
  std::vector<std::string> words;
  if (signature == nullptr) {
    const std::string_view name = step.args[0];
    words.emplace_back(name == kBlockStep   ? "multi"
                       : name == kCountStep ? "dbsize"
                       : name == kMarkStep  ? "watch"
                                            : name.substr(1));
  } else {
    words.emplace_back(signature->name);
    if (signature->keys != Keys::kNone) words.emplace_back(Excerpt(step.args[1]));
    if (const std::size_t more = step.args.size() - words.size(); more > 0)
      words.push_back(fmt::format("... ({} more arguments)", more));
  }
  if (batch.size() > 1) words.push_back(fmt::format("... ({} more commands)", batch.size() - 1));
  return words;
}

void ReplyLatest(Writer reply, const std::vector<SlowBatch>& log, std::size_t most) {
  most = std::min(most, log.size());
  reply.Array(most);
  for (auto slow = log.rbegin(); most > 0; ++slow, --most) {
    reply.Array(6);
    reply.Integer(slow->number);
    reply.Integer(slow->ended.time_since_epoch() / 1s);
    reply.Integer(slow->took / 1us);
    reply.Bulks(slow->words);
    reply.Bulk("?:0");
    reply.Bulk(slow->client_name);
  }
}

void SlowLog(Session& session, Args args) {
  std::vector<SlowBatch>& log = session.seat.presence().statistics->slow_log;
  Writer reply = session.reply();
  if (IsWord(args[1], "get") && args.size() <= 3) {
    const Result<std::int64_t> most = ToAtLeast(-1, args.size() == 3 ? args[2] : "10",
                                                "ERR count should be greater than or equal to -1");
    most ? ReplyLatest(reply, log, static_cast<std::size_t>(*most))
         : reply.Error(most.error().message);
  } else if (IsWord(args[1], "len") && args.size() == 2) {
    reply.Integer(log.size());
  } else if (IsWord(args[1], "reset") && args.size() == 2) {
    log.clear();
    reply.Ok();
  } else {
    UnknownSubcommand(session, args, "SLOWLOG GET, LEN and RESET");
  }
}

// Its one kind of event is what the slow log holds.
void Latency(Session& session, Args args) {
  if (!IsWord(args[1], "latest") || args.size() != 2)
    return UnknownSubcommand(session, args, "LATENCY LATEST");
  const std::vector<SlowBatch>& log = session.seat.presence().statistics->slow_log;
  Writer reply = session.reply();
  reply.Array(log.empty() ? 0 : 1);
  if (log.empty()) return;
  reply.Array(4);
  reply.Bulk("command");
  reply.Integer(log.back().ended.time_since_epoch() / 1s);
  reply.Integer(log.back().took / 1ms);
  reply.Integer(std::ranges::max_element(log, {}, &SlowBatch::took)->took / 1ms);
}

}  // namespace

void NoteSlowBatch(const Session& session, Duration took) {
  if (session.batch.empty()) return;
  Statistics& statistics = *session.seat.presence().statistics;
  std::vector<SlowBatch>& log = statistics.slow_log;
  if (log.size() == kSlowBatchesKept) log.erase(log.begin());
  log.push_back({statistics.slow_batches++, session.commons.runtime.WallTime(), took,
                 Summarize(session.batch), std::string(Excerpt(session.profile.name))});
}

std::span<const SessionCommand> SlowLogCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"slowlog", -2}, SlowLog},
      {{"latency", -2}, Latency},
  });
  return kCommands;
}

}  // namespace neap::redis
