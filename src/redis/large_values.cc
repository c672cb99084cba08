#include "redis/large_values.h"

#include <fmt/format.h>

namespace neap::redis {

Task<> PutGradually(Call& call, std::string_view name, std::vector<std::string_view> pieces,
                    std::optional<engine::Expiry> expiry) {
  if (expiry && *expiry <= call.PeekTime()) co_return call.Put(name, {}, expiry);
  if (SizeBytes(pieces) < kGradualBytes) {
    co_return call.Put(name, fmt::to_string(fmt::join(pieces, "")), expiry);
  }
  co_await call.transaction.PutGradually(call.family, {name, {}, expiry}, pieces);
}

Task<> SetExpiryGradually(Call& call, std::string_view name, const engine::Value& old,
                          std::optional<engine::Expiry> expiry) {
  if (old.typed || !IsLarge(old.bytes.view())) co_return call.SetExpiry(name, old, expiry);
  co_await PutGradually(call, name, {old.bytes.view()}, expiry);
}

Task<bool> ReplyGradually(Call& call, std::string_view bytes) {
  if (bytes.size() > call.room_bytes()) co_return call.Fits(bytes.size());
  // Each step pays for its time as it is taken, so only the memory is paid for now.
  if (!call.PayForReply(0) || !call.meter.Take(bytes.size())) co_return false;
  call.paid_position += bytes.size();
  co_await call.reply.BulkGradually(bytes, call.meter.breather());
  co_return true;
}

}  // namespace neap::redis
