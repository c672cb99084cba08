// The commands that describe the server. None tells a tenant anything about another.
#include <absl/strings/ascii.h>

#include <map>

#include "base/version.h"
#include "redis/blocking.h"
#include "redis/data_commands.h"
#include "redis/glob.h"
#include "redis/info.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

using Fields = std::vector<std::pair<std::string_view, std::string>>;

bool Names(Args words, std::string_view name) {
  return std::ranges::any_of(words, [name](std::string_view word) { return IsWord(word, name); });
}

// The primary may be of version 0.4, which can count only one family at a time.
Task<> CountFamiliesInTurn(Session& session, std::string text) {
  if (session.block) {
    co_return session.reply().Error(
        "ERR INFO keyspace cannot be used inside MULTI until the cluster's upgrade is finished");
  }
  if (const Result<> fresh = co_await session.tenant->Refresh(); !fresh)
    co_return session.reply().Error(NotDone(fresh.error()));
  std::vector<std::uint64_t> counts;
  for (FamilyIndex family = 0; family < session.tenant->families(); ++family) {
    const auto keys = co_await CountKeys(session, family);
    if (!keys) co_return;
    counts.push_back(*keys);
  }
  session.reply().Text(text + KeyspaceLines(counts));
}

Task<> Info(Session& session, Args args) {
  const Args wanted = args.subspan(1);
  std::string text = InfoText(wanted, &session);
  // Counting takes time, so it has to be asked for.
  if (!Names(wanted, "keyspace")) co_return session.reply().Text(text);
  text += fmt::format("{}# Keyspace\r\n", text.empty() ? "" : "\r\n");
  if (session.commons.runtime.format() < Format::kV5) {
    co_return co_await CountFamiliesInTurn(session, std::move(text));
  }
  const std::vector<std::string_view> step{kKeyspaceStep, text};
  if (session.block) co_return session.batch.Add(Access::kRead, 0, step);
  co_await CountKeys(session, 0, step);
}

// A write is on every copy that is in sync before it is answered, so there is nothing to wait for.
Task<> Wait(Session& session, Args args) {
  const Result<Duration> timeout =
      ToInteger(args[1]).and_then([args](auto) { return ToTimeout(args[2], kMilliseconds); });
  if (!timeout) co_return session.reply().Error(timeout.error().message);
  // Only the primary knows at once that it has gone on without a backup.
  if (const Result<> fresh = co_await session.tenant->Refresh(); !fresh)
    co_return session.reply().Error(NotDone(fresh.error()));
  const auto where =
      co_await session.commons.backend.Locate(session.tenant->name(), session.tenant->id());
  where ? session.reply().Integer(where->backups.size())
        : session.reply().Error(NotDone(where.error()));
}

void Config(Session& session, Args args) {
  constexpr std::size_t kMaxPatterns = 64;
  if (!IsWord(args[1], "get") || args.size() < 3 || args.size() > 2 + kMaxPatterns) {
    return UnknownSubcommand(session, args, "CONFIG GET");
  }
  const Fields parameters{
      {"appendfsync", "always"},
      {"appendonly", "yes"},
      {"databases", std::to_string(session.tenant->families())},
      {"maxmemory", "0"},
      {"maxmemory-policy", "noeviction"},
      {"proto-max-bulk-len", std::to_string(engine::kMaxValueBytes)},
      {"save", ""},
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

std::map<std::string_view, const Signature*> AllSignatures() {
  std::map<std::string_view, const Signature*> all;
  for (const auto& [name, command] : DataCommands().by_name()) all[name] = &command->signature;
  for (const auto& [name, command] : SessionCommands().by_name()) all[name] = &command->signature;
  return all;
}

void Describe(const Signature* signature, Writer& reply) {
  if (signature == nullptr) return reply.Null();
  reply.Array(10);
  reply.Bulk(signature->name);
  reply.Integer(signature->arity);
  const Access access = signature->access;
  reply.Set(access == Access::kNone ? 0 : access == Access::kGrow ? 2 : 1);
  if (access != Access::kNone) reply.Status(access == Access::kRead ? "readonly" : "write");
  if (access == Access::kGrow) reply.Status("denyoom");
  const auto [first, last, step] = signature->key_positions();
  for (const int position : {first, last, step}) reply.Integer(position);
  // ACL categories, tips, key specifications and subcommands.
  for (int empty = 0; empty < 4; ++empty) reply.Set(0);
}

// There is no COMMAND DOCS: on an error, redis-cli shows the help that it has built in.
void Command(Session& session, Args args) {
  Writer reply = session.reply();
  const auto all = AllSignatures();
  if (args.size() == 1 || (args.size() == 2 && IsWord(args[1], "info"))) {
    reply.Array(all.size());
    for (const auto& [name, signature] : all) Describe(signature, reply);
  } else if (IsWord(args[1], "info")) {
    reply.Array(args.size() - 2);
    for (const std::string_view name : args.subspan(2)) Describe(FindSignature(name), reply);
  } else if (IsWord(args[1], "count") && args.size() == 2) {
    reply.Integer(all.size());
  } else if (IsWord(args[1], "list") && args.size() == 2) {
    reply.Array(all.size());
    for (const auto& [name, signature] : all) reply.Bulk(name);
  } else {
    UnknownSubcommand(session, args, "COMMAND, COMMAND INFO, COUNT and LIST");
  }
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

std::string KeyspaceLines(std::span<const std::uint64_t> keys) {
  std::string lines;
  for (std::size_t family = 0; family < keys.size(); ++family) {
    if (keys[family] > 0) lines += fmt::format("db{}:keys={}\r\n", family, keys[family]);
  }
  return lines;
}

std::string InfoText(Args wanted, const Session* session) {
  Fields server{{"redis_version", std::string(kRedisVersion)},
                {"redis_mode", "standalone"},
                {"neap_version", Version()}};
  Fields clients;
  if (session != nullptr) {
    server.emplace_back("neap_database", session->tenant->name());
    clients.emplace_back("connected_clients",
                         std::to_string(session->seat.presence().sessions.size()));
  }
  const std::vector<std::pair<std::string_view, Fields>> sections{
      {"Server", server},
      {"Clients", clients},
      {"Persistence", {{"loading", "0"}}},
      // Any host takes writes, and forwards them if it has to.
      {"Replication", {{"role", "master"}, {"connected_slaves", "0"}}},
      {"Cluster", {{"cluster_enabled", "0"}}},
  };
  const bool all = wanted.empty() || Names(wanted, "default") || Names(wanted, "all") ||
                   Names(wanted, "everything");
  std::string text;
  for (const auto& [title, fields] : sections) {
    if (!all && !Names(wanted, title)) continue;
    text += fmt::format("{}# {}\r\n", text.empty() ? "" : "\r\n", title);
    for (const auto& [name, value] : fields) text += fmt::format("{}:{}\r\n", name, value);
  }
  return text;
}

std::span<const SessionCommand> InfoCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"info", -1}, Info},
      {{"config", -2}, Config},
      {{"command", -1}, Command},
      {{"role", 1}, Role},
      {{"time", 1}, Time},
      {{"wait", 3}, Wait},
  });
  return kCommands;
}

}  // namespace neap::redis
