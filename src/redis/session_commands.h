// redis/session_commands.h: the commands that the host answers itself, or must take a hand in.
#pragma once

#include <cstdint>
#include <span>
#include <variant>

#include "redis/session.h"
#include "redis/signature.h"

namespace neap::redis {

struct SessionCommand {
  enum Flags : std::uint8_t {
    kNone = 0,
    kBeforeLogin = 1,
    kWhileSubscribed = 2,
    kNotQueued = 4,   // Inside MULTI it runs at once.
    kNotInBlock = 8,  // Inside MULTI it is an error.
  };

  Signature signature;
  std::variant<void (*)(Session&, Args), Task<> (*)(Session&, Args)> run;
  unsigned flags = kNone;
};

const CommandTable<SessionCommand>& SessionCommands();

std::span<const SessionCommand> HandshakeCommands();
std::span<const SessionCommand> InfoCommands();
std::span<const SessionCommand> CommandListCommands();
std::span<const SessionCommand> SlowLogCommands();
std::span<const SessionCommand> TransactionCommands();
std::span<const SessionCommand> ScanCommands();
std::span<const SessionCommand> SentinelCommands();
std::span<const SessionCommand> ClusterCommands();
std::span<const SessionCommand> SubscriptionCommands();

// The Redis whose replies these follow.
inline constexpr std::string_view kRedisVersion = "7.0.15";
inline constexpr int kRedisVersionNumber = 0x07000f;

// As TIME gives it.
[[nodiscard]] std::array<std::string, 2> TimeWords(Instant time);

// Null if there is no such command, here or on the primary.
[[nodiscard]] const Signature* FindSignature(std::string_view name);
[[nodiscard]] std::string UnknownCommand(Args args);
void UnknownSubcommand(Session& session, Args args, std::string_view offered);

// Runs the session's batch, which is one command's. Replies with the error if it fails.
Task<std::optional<Footer>> RunAlone(Session& session, Header header, bool repeat = false);
// Adds a step whose arguments are `first` and then `rest`.
void AddRead(Session& session, std::vector<std::string_view> first, Args rest = {});
// Adds the step for a SCAN. The error is a reply for the client.
Result<> AddScan(Session& session, Args args);

Task<> ListClients(Session& session);
Task<> KillClients(Session& session, Args args);
// Call it before the batch's steps are dropped.
void NoteSlowBatch(const Session& session, Duration took);

// The keys of a family, counted in batches of their own. Replies with the error if it fails.
Task<std::optional<std::uint64_t>> CountKeys(Session& session, FamilyIndex family);

// Gives a client that stays connected the messages that it was counted for. False if it can't, and
// the connection is closing. UnsubscribeFromAll must follow.
Task<bool> FinishListening(Session& session);
void UnsubscribeFromAll(Session& session);

}  // namespace neap::redis
