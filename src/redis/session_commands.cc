#include "redis/session_commands.h"

#include <absl/strings/ascii.h>

#include "redis/data_commands.h"

namespace neap::redis {
namespace {

// The best-known commands of the parts of Redis that Neap leaves out.
constexpr std::string_view kNotOffered = " function fcall fcall_ro module ";

bool IsNotOffered(std::string_view name) {
  const std::string word = absl::AsciiStrToLower(std::string(Excerpt(name)));
  return word.find(' ') == std::string::npos &&
         kNotOffered.find(" " + word + " ") != std::string_view::npos;
}

}  // namespace

const CommandTable<SessionCommand>& SessionCommands() {
  static const CommandTable<SessionCommand> table{
      HandshakeCommands(), InfoCommands(),         CommandListCommands(),
      SlowLogCommands(),   TransactionCommands(),  ScanCommands(),
      SentinelCommands(),  SubscriptionCommands(), ClusterCommands()};
  return table;
}

const Signature* FindSignature(std::string_view name) {
  if (const auto* command = DataCommands().Find(name)) return &command->signature;
  if (const auto* command = SessionCommands().Find(name)) return &command->signature;
  return nullptr;
}

std::string UnknownCommand(Args args) {
  if (IsNotOffered(args[0])) {
    return fmt::format("ERR unknown command '{}': Neap has no functions or modules",
                       Excerpt(args[0]));
  }
  constexpr std::size_t kQuotedBytes = 128;
  std::string quoted;
  for (std::size_t i = 1; i < args.size() && quoted.size() < kQuotedBytes; ++i) {
    quoted += fmt::format("'{}' ", Excerpt(args[i], kQuotedBytes - quoted.size()));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}", Excerpt(args[0]),
                     quoted);
}

void UnknownSubcommand(Session& session, Args args, std::string_view offered) {
  session.reply().Error(UnknownSubcommand(args, offered).value().message);
}

Task<std::optional<Footer>> RunAlone(Session& session, Header header, bool repeat) {
  Result<Footer> footer = co_await session.Submit(std::move(header), repeat);
  session.batch.Clear();
  if (footer) co_return std::move(*footer);
  session.reply().Error(footer.error().message);
  co_return std::nullopt;
}

std::array<std::string, 2> TimeWords(Instant time) {
  const Duration since = time.time_since_epoch();
  return {std::to_string(since / 1s), std::to_string((since % 1s).count())};
}

void AddRead(Session& session, std::vector<std::string_view> first, Args rest) {
  first.insert(first.end(), rest.begin(), rest.end());
  session.batch.Add(Access::kRead, session.profile.family, first);
}

}  // namespace neap::redis
