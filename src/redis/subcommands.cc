#include "redis/subcommands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "redis/arguments.h"
#include "redis/signature.h"

namespace neap::redis {
namespace {

struct Subcommand {
  std::string_view of;
  Signature signature;
};

// clang-format off
constexpr auto kSubcommands = std::to_array<Subcommand>({
    {"client", {"id", 2}}, {"client", {"getname", 2}}, {"client", {"setname", 3}},
    {"client", {"setinfo", 4}}, {"client", {"info", 2}}, {"client", {"list", -2}},
    {"cluster", {"slots", 2}}, {"cluster", {"shards", 2}}, {"cluster", {"nodes", 2}},
    {"cluster", {"info", 2}}, {"cluster", {"keyslot", 3}},
    {"command", {"info", -2}}, {"command", {"count", 2}}, {"command", {"list", -2}},
    {"client", {"kill", -3}}, {"command", {"getkeys", -3}}, {"command", {"docs", -2}},
    {"memory", {"usage", -3}}, {"latency", {"latest", 2}},
    {"slowlog", {"get", -2}}, {"slowlog", {"len", 2}}, {"slowlog", {"reset", 2}},
    {"config", {"get", -3}},
    {"object", {"encoding", 3}},
    {"pubsub", {"channels", -2}}, {"pubsub", {"numsub", -2}}, {"pubsub", {"numpat", 2}},
    {"pubsub", {"shardchannels", -2}}, {"pubsub", {"shardnumsub", -2}},
    {"script", {"load", 3}}, {"script", {"exists", -3}}, {"script", {"flush", -2}},
    {"script", {"kill", 2}},
    {"sentinel", {"get-master-addr-by-name", 3}}, {"sentinel", {"master", 3}},
    {"sentinel", {"masters", 2}}, {"sentinel", {"replicas", 3}}, {"sentinel", {"slaves", 3}},
    {"sentinel", {"sentinels", 3}},
    {"xgroup", {"create", -5}}, {"xgroup", {"setid", -5}}, {"xgroup", {"destroy", 4}},
    {"xgroup", {"createconsumer", 5}}, {"xgroup", {"delconsumer", 5}},
    {"xinfo", {"stream", -3}}, {"xinfo", {"groups", 3}}, {"xinfo", {"consumers", 4}},
});
// clang-format on

}  // namespace

std::optional<std::string> SubcommandObjection(Args args) {
  if (args.size() < 2) return std::nullopt;
  std::string offered;
  for (const auto& [of, signature] : kSubcommands) {
    if (!IsWord(args[0], of)) continue;
    if (!IsWord(args[1], signature.name)) {
      offered += fmt::format("{} {}", offered.empty() ? of : ",", signature.name);
    } else if (signature.Accepts(args)) {
      return std::nullopt;
    } else {
      return fmt::format("ERR wrong number of arguments for '{}|{}' command", of, signature.name);
    }
  }
  if (offered.empty()) return std::nullopt;
  return UnknownSubcommand(args, absl::AsciiStrToUpper(offered)).value().message;
}

}  // namespace neap::redis
