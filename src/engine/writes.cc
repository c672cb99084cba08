#include "engine/writes.h"

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/check.h"
#include "base/codec.h"
#include "engine/patch.h"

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

// Added to the kind of a put.
constexpr std::uint8_t kPatchBit = 16;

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

// Numbers as Encoder has them, without a string's check of its room at each byte.
class Numbers {
 public:
  void Put(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7) bytes_[size_++] = static_cast<char>(number | 0x80);
    bytes_[size_++] = static_cast<char>(number);
  }
  void Put(table::Expiry expiry) {
    const std::int64_t count = expiry.time_since_epoch().count();
    const auto bits = static_cast<std::uint64_t>(count) << 1;
    Put(count < 0 ? ~bits : bits);
  }
  [[nodiscard]] std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, kWriteOverheadBytes> bytes_{};
  std::size_t size_ = 0;
};

// What a put has before its key, and between that and its value.
struct PutNumbers {
  PutNumbers(FamilyIndex family, const table::Entry& entry, std::uint8_t more_bits) {
    before_key.Put(static_cast<std::uint8_t>(KindOfPut(entry)) | more_bits);
    before_key.Put(family);
    before_key.Put(entry.key.size());
    if (entry.expiry) before_value.Put(*entry.expiry);
    before_value.Put(entry.value.size());
  }

  Numbers before_key;
  Numbers before_value;
};

void AppendPut(std::string& out, FamilyIndex family, const table::Entry& entry,
               std::uint8_t more_bits) {
  const PutNumbers numbers(family, entry, more_bits);
  out.reserve(out.size() + entry.key.size() + entry.value.size() + kWriteOverheadBytes);
  out.append(numbers.before_key.view()).append(entry.key);
  out.append(numbers.before_value.view()).append(entry.value);
}

// Inlined, because every lookup in a memtable comes through here.
[[gnu::always_inline]] inline bool Parse(std::string_view& rest, Write& write) {
  const Bytes input(nullptr, rest);
  Decoder decoder(input);
  const auto bits = decoder.Take<std::uint8_t>();
  const auto kind = static_cast<Kind>(bits & ~kPatchBit);
  write.patches = (bits & kPatchBit) != 0;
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
  if (write.patches && !Measure(write.entry.value)) return false;
  if (write.deletes_range) return !write.end || write.entry.key < *write.end;
  return write.entry.key.size() <= table::kMaxKeyBytes &&
         write.entry.value.size() <= table::kMaxValueBytes;
}

}  // namespace

void AppendWrite(std::string& out, FamilyIndex family, const table::Entry& entry) {
  if (out.empty()) out.reserve(entry.key.size() + entry.value.size() + kWriteOverheadBytes);
  if (entry.tombstone) {
    Begin(out, Kind::kDelete, family, entry.key);
    return;
  }
  AppendPut(out, family, entry, 0);
}

void AppendPatch(std::string& out, FamilyIndex family, const table::Entry& entry) {
  AppendPut(out, family, entry, kPatchBit);
}

std::string_view EncodeAround(char* value, FamilyIndex family, const table::Entry& entry) {
  const PutNumbers numbers(family, entry, 0);
  char* start = value;
  for (const std::string_view part :
       {numbers.before_value.view(), entry.key, numbers.before_key.view()}) {
    start = std::ranges::copy_backward(part, start).out;
  }
  return {start, value + entry.value.size()};
}

void AppendWrite(std::string& out, FamilyIndex family, const table::KeyRange& deleted) {
  Begin(out, Kind::kDeleteRange, family, deleted.start).Put(deleted.end);
}

Task<> AppendWriteGradually(std::string& out, FamilyIndex family, table::Entry entry,
                            std::span<const std::string_view> pieces, const Breather& breathe) {
  const std::size_t value_bytes = neap::SizeBytes(pieces);
  co_await ReserveGradually(out, entry.key.size() + value_bytes + kWriteOverheadBytes, breathe);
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

std::string_view KeyOf(std::string_view write) {
  // Mostly its family and its key's length take a byte each.
  if (((write[1] | write[2]) & 0x80) != 0) return EntryOf(write).key;
  return {write.data() + 3, static_cast<std::size_t>(write[2])};
}

std::string_view TakeWrites(std::string_view& rest, std::size_t count) {
  constexpr std::size_t kLeastWriteBytes = 2;
  if (rest.size() <= count * kLeastWriteBytes) return std::exchange(rest, {});
  const std::string_view all = rest;
  for (; count > 0 && !rest.empty(); --count) std::ignore = TakeWrite(rest);
  return all.substr(0, all.size() - rest.size());
}

}  // namespace neap::engine
