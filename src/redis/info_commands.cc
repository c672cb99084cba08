// The commands that describe the server. None tells a tenant anything about another.
#include <absl/strings/ascii.h>

#include <map>

#include "redis/blocking.h"
#include "redis/data_commands.h"
#include "redis/glob.h"
#include "redis/info.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// A write is on the disk of every copy that is in sync before it is answered, so neither WAIT nor
// WAITAOF has anything to wait for.
Task<> Wait(Session& session, Args args) {
  for (const std::string_view copies : args.subspan(1, args.size() - 2)) {
    if (!ParseInteger(copies)) co_return session.reply().Error(kNotAnInteger);
  }
  const Result<Duration> timeout = ToTimeout(args.back(), kMilliseconds);
  if (!timeout) co_return session.reply().Error(timeout.error().message);
  const Result<std::size_t> followers = co_await session.tenant->CountFollowers();
  Writer reply = session.reply();
  if (!followers) co_return reply.Error(NotDone(followers.error()));
  if (IsWord(args[0], "waitaof")) {
    reply.Array(2);
    reply.Integer(1);
  }
  reply.Integer(*followers);
}

void Config(Session& session, Args args) {
  constexpr std::size_t kMaxPatterns = 64;
  if (!IsWord(args[1], "get") || args.size() < 3 || args.size() > 2 + kMaxPatterns) {
    return UnknownSubcommand(session, args, "CONFIG GET");
  }
  const std::vector<std::pair<std::string_view, std::string>> parameters{
      {"appendfsync", "always"},
      {"appendonly", "yes"},
      {"databases", std::to_string(session.tenant->families())},
      {"maxmemory", std::to_string(session.tenant->max_bytes())},
      {"maxmemory-policy", "noeviction"},
      {"proto-max-bulk-len", std::to_string(engine::kMaxValueBytes)},
      {"save", ""},
      {"slowlog-log-slower-than", std::to_string(kSlowBatch / 1us)},
      {"slowlog-max-len", std::to_string(kSlowBatchesKept)},
      {"timeout", "0"},
  };
  std::map<std::string_view, std::string> matches;
  for (const std::string_view pattern : args.subspan(2)) {
    const Result<Glob> glob = Glob::Compile(absl::AsciiStrToLower(std::string(Excerpt(pattern))));
    for (const auto& parameter : parameters) {
      if (glob && glob->Matches(parameter.first)) matches.insert(parameter);
    }
  }
  session.reply().Fields(matches);
}

void Role(Session& session, Args /*args*/) {
  Writer reply = session.reply();
  reply.Array(3);
  reply.Bulk("master");
  reply.Integer(0);
  reply.Array(0);
}

// This host's clock may be the one that is wrong.
void Time(Session& session, Args /*args*/) {
  const std::array words{kTimeStep};
  session.batch.Add(Access::kRead, 0, words);
}

}  // namespace

std::span<const SessionCommand> InfoCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"info", -1}, Info},
      {{"config", -2}, Config},
      {{"role", 1}, Role},
      {{"time", 1}, Time},
      {{"wait", 3}, Wait},
      {{"waitaof", 4}, Wait},
  });
  return kCommands;
}

}  // namespace neap::redis
