#include "engine/writes.h"

#include <cstdint>

#include "base/check.h"
#include "base/codec.h"

namespace neap::engine {
namespace {

// Stored: add kinds at the end.
enum class Kind : std::uint8_t {
  kPut,
  kPutExpiring,
  kDelete,
  kDeleteRange,
  kPutTyped,
  kPutTypedExpiring,
  kPutByFamily,
  kPutTypedByFamily,
  kPutByTenant,
  kPutTypedByTenant,
};

// The most that a write's numbers take.
constexpr std::size_t kOverheadBytes = 24;

Kind KindOfPut(const table::Entry& entry) {
  if (!entry.expiry) return entry.typed ? Kind::kPutTyped : Kind::kPut;
  if (entry.expiry_owner == table::ExpiryOwner::kFamily)
    return entry.typed ? Kind::kPutTypedByFamily : Kind::kPutByFamily;
  if (entry.expiry_owner == table::ExpiryOwner::kTenant)
    return entry.typed ? Kind::kPutTypedByTenant : Kind::kPutByTenant;
  return entry.typed ? Kind::kPutTypedExpiring : Kind::kPutExpiring;
}

table::ExpiryOwner OwnerIn(Kind kind) {
  if (kind < Kind::kPutByFamily) return table::ExpiryOwner::kUnsaid;
  return kind < Kind::kPutByTenant ? table::ExpiryOwner::kFamily : table::ExpiryOwner::kTenant;
}

Encoder Begin(std::string& out, Kind kind, FamilyIndex family, std::string_view key) {
  Encoder encoder(out);
  encoder.Put(kind);
  encoder.Put(family);
  encoder.Put(key);
  return encoder;
}

// Inlined, because every lookup in a memtable comes through here.
[[gnu::always_inline]] inline bool Parse(std::string_view& rest, Write& write) {
  const Bytes input(nullptr, rest);
  Decoder decoder(input);
  const auto kind = decoder.Take<Kind>();
  decoder.Get(write.family);
  decoder.Get(write.entry.key);
  if (kind == Kind::kPutExpiring || kind >= Kind::kPutTypedExpiring) {
    write.entry.expiry = decoder.Take<table::Expiry>();
  }
  write.entry.tombstone = kind == Kind::kDelete || kind == Kind::kDeleteRange;
  write.entry.typed =
      kind >= Kind::kPutTyped && kind != Kind::kPutByFamily && kind != Kind::kPutByTenant;
  write.entry.expiry_owner = OwnerIn(kind);
  if (!write.entry.tombstone) decoder.Get(write.entry.value);
  write.deletes_range = kind == Kind::kDeleteRange;
  if (write.deletes_range) decoder.Get(write.end);
  rest = decoder.rest();
  return kind <= Kind::kPutTypedByTenant && !decoder.failed();
}

bool WithinLimits(const Write& write) {
  if (write.deletes_range) return !write.end || write.entry.key < *write.end;
  return write.entry.key.size() <= table::kMaxKeyBytes &&
         write.entry.value.size() <= table::kMaxValueBytes;
}

}  // namespace

void AppendWrite(std::string& out, FamilyIndex family, const table::Entry& entry) {
  if (out.empty()) out.reserve(entry.key.size() + entry.value.size() + kOverheadBytes);
  if (entry.tombstone) {
    Begin(out, Kind::kDelete, family, entry.key);
    return;
  }
  Encoder encoder = Begin(out, KindOfPut(entry), family, entry.key);
  if (entry.expiry) encoder.Put(*entry.expiry);
  encoder.Put(entry.value);
}

void AppendWrite(std::string& out, FamilyIndex family, const table::KeyRange& deleted) {
  Begin(out, Kind::kDeleteRange, family, deleted.start).Put(deleted.end);
}

Task<> AppendWriteGradually(std::string& out, FamilyIndex family, table::Entry entry,
                            std::span<const std::string_view> pieces, const Breather& breathe) {
  const std::size_t value_bytes = neap::SizeBytes(pieces);
  co_await ReserveGradually(out, entry.key.size() + value_bytes + kOverheadBytes, breathe);
  entry.value = {};
  AppendWrite(out, family, entry);
  out.pop_back();  // The length of that empty value.
  Encoder(out).Put(value_bytes);
  for (const std::string_view piece : pieces) co_await AppendGradually(out, piece, breathe);
}

void PutOffExpiries(std::string& writes, std::chrono::milliseconds delay,
                    absl::FunctionRef<bool(table::Expiry)> chosen) {
  for (std::string_view rest = writes; !rest.empty();) {
    const table::Entry entry = TakeWrite(rest).entry;
    if (!entry.expiry || *entry.expiry > table::Expiry::max() - delay || !chosen(*entry.expiry)) {
      continue;
    }
    const std::string later = Encode(*entry.expiry + delay);
    if (later.size() != Encode(*entry.expiry).size()) continue;
    const std::size_t after_key = entry.key.data() + entry.key.size() - writes.data();
    later.copy(&writes[after_key], later.size());
  }
}

Result<> CheckWrites(std::string_view writes, std::size_t families) {
  while (!writes.empty()) {
    Write write;
    if (!Parse(writes, write)) return Fail(ErrorKind::kInvalid, "it has a malformed write");
    if (write.family >= families || !WithinLimits(write)) {
      return Fail(ErrorKind::kInvalid, "it has a write that no transaction could make");
    }
  }
  return {};
}

Write TakeWrite(std::string_view& rest) {
  Write write;
  NEAP_CHECK(Parse(rest, write));
  return write;
}

std::string_view TakeWrites(std::string_view& rest, std::size_t count) {
  constexpr std::size_t kLeastWriteBytes = 2;
  if (rest.size() <= count * kLeastWriteBytes) return std::exchange(rest, {});
  const std::string_view all = rest;
  for (; count > 0 && !rest.empty(); --count) std::ignore = TakeWrite(rest);
  return all.substr(0, all.size() - rest.size());
}

}  // namespace neap::engine
