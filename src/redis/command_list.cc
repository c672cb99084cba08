// COMMAND, from which cluster clients learn where each command has its keys.
#include <map>

#include "redis/command_docs.h"
#include "redis/data_commands.h"
#include "redis/destination.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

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
  const std::string_view name = signature->name;
  std::vector<std::string_view> flags;
  if (access != Access::kNone) flags.emplace_back(access == Access::kRead ? "readonly" : "write");
  if (access == Access::kGrow) flags.emplace_back("denyoom");
  if (name.ends_with("publish") || name.ends_with("subscribe") || name == "pubsub")
    flags.emplace_back("pubsub");
  if (HasMovableKeys(*signature)) flags.emplace_back("movablekeys");
  reply.Set(flags.size());
  for (const std::string_view flag : flags) reply.Status(flag);
  const auto [first, last, step] = FixedKeys(*signature);
  for (const int position : {first, last, step}) reply.Integer(position);
  // ACL categories, tips, key specifications and subcommands.
  for (int empty = 0; empty < 4; ++empty) reply.Set(0);
}

void ListKeys(Args args, Writer& reply) {
  const Signature* const signature = FindSignature(args[0]);
  if (signature == nullptr) return reply.Error("ERR Invalid command specified");
  if (!signature->Accepts(args))
    return reply.Error("ERR Invalid number of arguments specified for command");
  std::vector<std::string_view> keys;
  const auto [first, last, step] = FixedKeys(*signature);
  const std::size_t end = std::min((last < 0 ? args.size() : 0) + last + 1, args.size());
  for (std::size_t i = first; first > 0 && i < end; i += step) keys.push_back(args[i]);
  std::ranges::copy(MovableKeys(*signature, args), std::back_inserter(keys));
  if (keys.empty() && !signature->name.starts_with("eval"))
    return reply.Error("ERR The command has no key arguments");
  reply.Bulks(keys);
}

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
  } else if (IsWord(args[1], "getkeys") && args.size() > 2) {
    ListKeys(args.subspan(2), reply);
  } else if (IsWord(args[1], "docs")) {
    ReplyDocs(args.subspan(2), reply);
  } else {
    UnknownSubcommand(session, args, "COMMAND, COMMAND INFO, COUNT, DOCS, LIST and GETKEYS");
  }
}

}  // namespace

std::span<const SessionCommand> CommandListCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({{{"command", -1}, Command}});
  return kCommands;
}

}  // namespace neap::redis
