// redis/data_commands.h: the commands that run on the primary, inside a transaction.
//
// A command that replies with an error has changed nothing. It either checks before it writes, or
// fails with kInvalid, whose message is then its reply and whose writes are undone. Any other
// failure is the transaction's.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "collections/keys.h"
#include "engine/transaction.h"
#include "redis/arguments.h"
#include "redis/backend.h"
#include "redis/batch_format.h"
#include "redis/signature.h"
#include "redis/writer.h"

namespace neap::redis {

// A command's arguments, and its way to the data and to the client.
struct Call {
  [[nodiscard]] std::string_view key() const { return args[1]; }
  [[nodiscard]] engine::Expiry now() const {
    return std::chrono::floor<std::chrono::milliseconds>(transaction.now());
  }
  [[nodiscard]] engine::Expiry PeekTime() const {
    return std::chrono::floor<std::chrono::milliseconds>(transaction.PeekTime());
  }

  // The family that SELECT would pick. The error is a reply for the client.
  [[nodiscard]] Result<FamilyIndex> ToFamily(std::string_view number) const;
  [[nodiscard]] std::optional<FamilyIndex> FamilyNumbered(std::int64_t number) const;

  // What SELECT calls `family`. A client's host knows a family only by this.
  [[nodiscard]] FamilyIndex family_number() const;

  // See Transaction for these two.
  [[nodiscard]] Result<engine::Expiry> LifeStart() const;
  [[nodiscard]] Result<engine::Expiry> MovableLifeStart() const;

  Task<Result<std::optional<engine::Value>>> Get(std::string_view name) {
    return transaction.Get(family, name);
  }
  // Deletes the key if `expiry` has passed.
  void Put(std::string_view name, std::string_view value, std::optional<engine::Expiry> expiry);
  // In these two, `old` is what the key holds, of any type.
  void SetExpiry(std::string_view name, const engine::Value& old,
                 std::optional<engine::Expiry> expiry);
  void Delete(std::string_view name, const engine::Value& old) {
    collections::Remove(transaction, {family, name}, old);
  }

  // These return false if the reply would grow too large. The command should then stop.
  [[nodiscard]] bool Fits(std::size_t more_bytes);
  bool ReplyBytes(std::string_view bytes);
  bool ReplyText(std::optional<std::string_view> text);
  bool ReplyValue(const std::optional<engine::Value>& value);

  [[nodiscard]] std::size_t room_bytes() const {
    return reply_limit - std::min(reply_limit, reply.position() + footer_bytes);
  }
  // Pays for the reply so far, and for `more_bytes` of it.
  bool PayForReply(std::size_t more_bytes);

  // Around each command. Conclude undoes one that was refused, or whose reply did not fit.
  void Begin(Args words);
  [[nodiscard]] Result<> Conclude(Result<> ran);

  // These end a command: `co_return call.Refuse(...)`.
  Result<> Refuse(std::string_view error) {
    reply.Error(error);
    return {};
  }
  // It needs a string of that size. Past Redis's own default limit, that is an error like any
  // other.
  Failure TooLong(std::string_view error, std::uint64_t size_bytes = 0) {
    too_long = size_bytes <= 512 * kMiB;
    return Refusal(error);
  }
  Result<> Answer(std::integral auto number) {
    reply.Integer(number);
    return {};
  }

  engine::Transaction& transaction;
  Meter& meter = transaction.meter();
  Writer reply;
  FamilyIndex family = 0;
  Args args;
  Venue venue;
  const Header& header;

  std::size_t reply_start = 0;
  std::size_t reply_limit = 0;  // Both are positions in `reply`.
  std::size_t written_before = 0;
  std::size_t published_before = 0;
  std::optional<Instant> resumed;         // See Header.
  std::optional<Instant> looked;          // Likewise.
  std::optional<std::string_view> group;  // For which it blocks.
  bool in_script = false;
  bool may_write = false;    // As its batch says.
  bool may_wait = false;     // See redis/blocking.h.
  bool past_limit = false;   // The command met a limit that Redis lacks.
  bool too_long = false;     // It met the limit on a string, which in Redis is a setting.
  bool may_be_left = false;  // For the next batch: this one is a pipeline, and has got somewhere.
  bool out_of_room = false;  // Then it is left, if it may be.

  // For the whole batch.
  std::size_t keys_visited = 0;
  Footer footer;
  std::size_t footer_bytes = 0;
  std::size_t paid_position = reply.position();
};

struct DataCommand {
  enum Flags : std::uint8_t { kNone = 0, kWaits = 1, kNotInScript = 2 };

  Signature signature;
  Task<Result<>> (*run)(Call&) = nullptr;
  unsigned flags = kNone;
};

using Found = std::optional<engine::Value>;

// For a write that keeps the key's TTL.
[[nodiscard]] inline std::optional<engine::Expiry> KeptExpiry(const Found& old) {
  return old ? old->own_expiry() : std::nullopt;
}

// Refuses a collection.
[[nodiscard]] inline Result<Found> AsString(Result<Found> found) {
  if (found && *found && (*found)->typed) return collections::WrongType();
  return found;
}

[[nodiscard]] std::string ReplyTooLarge();

// It tells one value, with its expiry, from another.
[[nodiscard]] std::uint64_t Digest(const Found& value);

// Those that a session passes on as they come, and those that it makes up.
const CommandTable<DataCommand>& DataCommands();
const CommandTable<DataCommand>& InternalSteps();
[[nodiscard]] bool IsScript(std::string_view command);

std::span<const DataCommand> SetCommands();
std::span<const DataCommand> StringCommands();
std::span<const DataCommand> KeyCommands();
std::span<const DataCommand> RangeCommands();
std::span<const DataCommand> RangeSteps();
std::span<const DataCommand> TableCommands();
std::span<const DataCommand> ExpiringFieldCommands();
std::span<const DataCommand> ListCommands();
std::span<const DataCommand> SortedSetCommands();
std::span<const DataCommand> SortedRangeCommands();
std::span<const DataCommand> AlgebraCommands();
std::span<const DataCommand> GeoCommands();
std::span<const DataCommand> HyperLogLogCommands();
std::span<const DataCommand> MovingCommands();
std::span<const DataCommand> DumpCommands();
std::span<const DataCommand> SortCommands();
std::span<const DataCommand> BitCommands();
std::span<const DataCommand> SubsequenceCommands();
std::span<const DataCommand> ScriptCommands();
std::span<const DataCommand> ScriptSteps();
std::span<const DataCommand> StreamCommands();
std::span<const DataCommand> StreamReadCommands();
std::span<const DataCommand> StreamGroupCommands();
std::span<const DataCommand> StreamClaimCommands();

Task<Result<>> RandomKey(Call& call);
Task<Result<>> MemoryUsage(Call& call);
// The latest that the database's time may be. Keys expire by that.
Task<Result<>> TellTime(Call& call);

// How a command gives a time.
struct TimeUnit {
  // Absent if that overflows.
  [[nodiscard]] std::optional<engine::Expiry> ToExpiry(std::int64_t amount,
                                                       engine::Expiry now) const;

  std::int64_t milliseconds = 1;
  bool from_now = true;

  bool operator==(const TimeUnit&) const = default;
};

inline constexpr TimeUnit kSeconds{1000, true};
inline constexpr TimeUnit kMilliseconds{1, true};
inline constexpr TimeUnit kUnixSeconds{1000, false};
inline constexpr TimeUnit kUnixMilliseconds{1, false};

// The error for a time that is out of range.
[[nodiscard]] std::string InvalidExpiry(const Call& call);

}  // namespace neap::redis
