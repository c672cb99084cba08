#include "redis/large_values.h"

#include <fmt/format.h>

#include "collections/field_expiry.h"
#include "engine/patch.h"

namespace neap::redis {
namespace {

// Returns false, having done nothing, if the whole value must be put. Of each piece, it logs from
// the first byte that changes to the last.
bool TryOverlay(Call& call, table::Entry entry, std::string_view text, std::size_t offset,
                std::string_view part, std::size_t piece_bytes = SIZE_MAX) {
  if (text.size() < engine::kLeastPatchedBytes) return false;
  if (call.transaction.HasPassed(entry.expiry)) return false;
  std::string patch;
  engine::PatchBuilder builder(text, patch);
  do {
    const std::string_view piece = part.substr(0, piece_bytes);
    builder.Replace(offset, piece.size(), piece);
    offset += piece.size();
    part.remove_prefix(piece.size());
  } while (!part.empty());
  entry.value = patch;
  return call.transaction.Patch(call.family, entry, text);
}

}  // namespace

Task<> PutGradually(Call& call, std::string_view name, std::vector<std::string_view> pieces,
                    std::optional<engine::Expiry> expiry) {
  if (call.transaction.HasPassed(expiry)) co_return call.Put(name, {}, expiry);
  if (SizeBytes(pieces) < kGradualBytes) {
    co_return call.Put(name, fmt::to_string(fmt::join(pieces, "")), expiry);
  }
  co_await call.transaction.PutGradually(call.family, {name, {}, expiry}, pieces);
}

Task<> Overlay(Call& call, std::string_view name, const Found& old, std::size_t offset,
               std::string_view part) {
  static std::array<char, engine::kMaxValueBytes> zeros;  // Never written, so it takes no memory.
  const std::string_view text = old ? old->bytes.view() : "";
  if (TryOverlay(call, {name, {}, KeptExpiry(old)}, text, offset, part)) co_return;
  const std::string_view before = text.substr(0, offset);
  const std::string_view after = text.substr(std::min(offset + part.size(), text.size()));
  co_await PutGradually(call, name, {before, {zeros.data(), offset - before.size()}, part, after},
                        KeptExpiry(old));
}

void Revise(Call& call, std::string_view name, const Found& old, std::string_view text) {
  constexpr std::size_t kPieceBytes = 128;
  const table::Entry entry{name, {}, KeptExpiry(old)};
  const std::string_view before = old ? old->bytes.view() : "";
  if (before.size() == text.size() && TryOverlay(call, entry, before, 0, text, kPieceBytes)) return;
  call.Put(name, text, entry.expiry);
}

Task<> SetExpiryGradually(Call& call, std::string_view name, const engine::Value& old,
                          std::optional<engine::Expiry> expiry) {
  if (collections::ExpiringHead::Of(old)) co_return call.SetExpiry(name, old, expiry);
  if (TryOverlay(call, {name, {}, expiry, false, old.typed}, old.bytes.view(), 0, {})) co_return;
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
