// The commands about whether keys exist, and for how long.
#include "collections/field_expiry.h"
#include "redis/data_commands.h"
#include "redis/expiry_options.h"
#include "redis/large_values.h"

namespace neap::redis {
namespace {

Task<Result<>> Del(Call& call) {
  std::size_t deleted = 0;
  for (const std::string_view key : call.args.subspan(1)) {
    NEAP_CO_LET(const auto value, co_await call.Get(key));
    if (!value) continue;
    call.Delete(key, *value);
    ++deleted;
  }
  co_return call.Answer(deleted);
}

Task<Result<>> Exists(Call& call) {
  std::size_t found = 0;
  for (const std::string_view key : call.args.subspan(1)) {
    NEAP_CO_LET(const auto value, co_await call.Get(key));
    if (value) ++found;
  }
  co_return call.Answer(found);
}

Task<Result<>> Type(Call& call) {
  NEAP_CO_LET(const auto value, co_await call.Get(call.key()));
  call.reply.Status(value ? collections::NameOf(collections::TypeOf(*value)) : "none");
  co_return {};
}

Result<Found> WithKeysExpiry(Result<Found> found) {
  if (found && *found) *found = collections::WithKeysExpiry(std::move(**found));
  return found;
}

template <const TimeUnit& Unit>
Task<Result<>> Expire(Call& call) {
  const auto conditions = ExpiryConditions::Parse(call.args.subspan(3));
  if (!conditions) co_return call.Refuse(conditions.error().message);
  const auto amount = ParseInteger(call.args[2]);
  if (!amount) co_return call.Refuse(kNotAnInteger);
  NEAP_CO_LET(const auto start,
              Unit.from_now && *amount > 0 ? call.MovableLifeStart() : call.PeekTime());
  const auto expiry = Unit.ToExpiry(*amount, start);
  if (!expiry) co_return call.Refuse(InvalidExpiry(call));

  NEAP_CO_LET(const auto value, WithKeysExpiry(co_await call.Get(call.key())));
  if (!value) co_return call.Answer(0);
  // Every key has its family's TTL, so NX asks whether it has one of its own.
  const auto old = conditions->has_none ? value->own_expiry() : value->expiry;
  // The comparison holds only for the expiry as it is now.
  if (old && (conditions->later || conditions->earlier)) {
    call.transaction.NoteExpiry(*expiry, /*from_life_start=*/false);
    call.transaction.NoteExpiry(*old, /*from_life_start=*/false);
  }
  if (!conditions->Allow(old, *expiry)) co_return call.Answer(0);
  call.transaction.NoteExpiry(*expiry, Unit.from_now);
  co_await SetExpiryGradually(call, call.key(), *value, expiry);
  co_return call.Answer(1);
}

template <const TimeUnit& Unit>
Task<Result<>> TimeToLive(Call& call) {
  NEAP_CO_LET(const auto value, WithKeysExpiry(co_await call.Get(call.key())));
  if (!value) co_return call.Answer(-2);
  if (!value->expiry) co_return call.Answer(-1);
  if (!Unit.from_now) call.transaction.NoteExpiry(*value->expiry, false);
  const auto time = *value->expiry - (Unit.from_now ? call.now() : engine::Expiry());
  // Unsigned, so that rounding the largest expiry can't overflow.
  const std::uint64_t milliseconds = std::max(time, 0ms).count();
  co_return call.Answer((milliseconds + Unit.milliseconds / 2) / Unit.milliseconds);
}

Task<Result<>> Persist(Call& call) {
  NEAP_CO_LET(const auto value, WithKeysExpiry(co_await call.Get(call.key())));
  if (value && (value->expiry || call.transaction.HasTtl(call.family))) {
    co_await SetExpiryGradually(call, call.key(), *value, std::nullopt);
  }
  co_return call.Answer(value && value->expiry ? 1 : 0);
}

}  // namespace

std::span<const DataCommand> KeyCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"del", -2, Access::kShrink, Keys::kAll}, Del},
      {{"unlink", -2, Access::kShrink, Keys::kAll}, Del},
      {{"exists", -2, Access::kRead, Keys::kAll}, Exists},
      {{"type", 2, Access::kRead, Keys::kFirst}, Type},
      {{"expire", -3, Access::kRestate, Keys::kFirst}, Expire<kSeconds>},
      {{"pexpire", -3, Access::kRestate, Keys::kFirst}, Expire<kMilliseconds>},
      {{"expireat", -3, Access::kRestate, Keys::kFirst}, Expire<kUnixSeconds>},
      {{"pexpireat", -3, Access::kRestate, Keys::kFirst}, Expire<kUnixMilliseconds>},
      {{"ttl", 2, Access::kRead, Keys::kFirst}, TimeToLive<kSeconds>},
      {{"pttl", 2, Access::kRead, Keys::kFirst}, TimeToLive<kMilliseconds>},
      {{"expiretime", 2, Access::kRead, Keys::kFirst}, TimeToLive<kUnixSeconds>},
      {{"pexpiretime", 2, Access::kRead, Keys::kFirst}, TimeToLive<kUnixMilliseconds>},
      {{"persist", 2, Access::kRestate, Keys::kFirst}, Persist},
  });
  return kCommands;
}

}  // namespace neap::redis
