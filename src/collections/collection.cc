#include "collections/collection.h"

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "collections/field_expiry.h"
#include "collections/stored_members.h"

namespace neap::collections {
namespace {

constexpr int kSpareBits = 64 - (8 * kNumberBytes);

// Lua writes a number with 14 significant digits, and a hash may have 15.
constexpr std::uint64_t Rounded(std::uint64_t hash) { return hash - (hash % 10); }

constexpr std::size_t kStepCost = kOperationCost / 4;
constexpr std::size_t kPageKeys = 1024;
constexpr std::size_t kKeptBufferBytes = 16 * kKiB;

std::uint64_t HashOf(std::string_view member) { return Checksum(member) >> kSpareBits; }

ScratchString MemberKey(std::string_view prefix, char mark, std::uint64_t number,
                        std::string_view rest) {
  ScratchString key;
  key.reserve(prefix.size() + 1 + kNumberBytes + rest.size());
  key.append(prefix).append(1 + kNumberBytes, mark);
  boost::endian::store_big_u48(reinterpret_cast<unsigned char*>(&key[prefix.size() + 1]), number);
  return key.append(rest);
}

std::uint64_t NumberIn(std::string_view key, std::string_view prefix) {
  return boost::endian::load_big_u48(
      reinterpret_cast<const unsigned char*>(key.data() + prefix.size() + 1));
}

}  // namespace

Collection::Collection(engine::Transaction& transaction, Name name, Type type)
    : transaction_(transaction),
      arena_(transaction.meter()),
      name_(name),
      type_(type),
      written_before_(transaction.written_bytes()) {}

Result<> Collection::Load(std::optional<engine::Value> value) {
  if (!value) return {};
  if (!value->typed) return WrongType();
  Decoder decoder(value->bytes);
  const auto head = decoder.Take<engine::Head>();
  if (Type{head.type} != type_) return WrongType();
  decoder.Get(counter_);
  root_.Get(decoder);
  if (decoder.failed() || (root_.height > 0 && (!head.id || root_.items.empty()))) {
    return Incomplete();
  }
  id_ = head.id;
  if (id_) prefix_ = engine::PrefixOf(*id_);
  if (id_ && type_ == Type::kHash && !root_.items.empty()) {
    if (const auto expiring = ExpiringHead::Of(*value)) last_expiry_ = expiring->fields.last;
    value = WithKeysExpiry(*std::move(value));
    root_.items.clear();
  }
  expiry_ = value->own_expiry();
  renews_ = transaction_.Renews(name_.family, *value);
  existed_ = true;
  stored_head_ = value->bytes.view();
  arena_.Keep(std::move(value->bytes));
  if (!arena_.Pay(root_.items.size() * sizeof(Item))) return Meter::Starved();
  return {};
}

Collection::Paced Collection::Pace(std::size_t cost) {
  Meter& meter = transaction_.meter();
  meter.Spend(kStepCost + cost);
  if (meter.starved()) return {Meter::Starved()};
  if (transaction_.written_bytes() > written_before_ + kMaxWrittenBytes) return {WritesTooMuch()};
  if (meter.MustRest()) return {.rest = meter.Rest()};
  return {};
}

Result<> Collection::CheckSizes(const Item& item) {
  if (item.key.size() > kMaxMemberBytes) {
    return Fail(ErrorKind::kInvalid, "ERR field or member is too long: the limit is {} KiB",
                kMaxMemberBytes / kKiB);
  }
  if (item.value.size() <= kMaxElementBytes) return {};
  return Fail(ErrorKind::kInvalid, "ERR element is too large: the limit is {} MiB",
              kMaxElementBytes / kMiB);
}

Task<Result<>> Collection::CheckMended() {
  if (!large()) co_return {};
  NEAP_CO_LET(const auto unmended,
              co_await transaction_.Get(transaction_.hidden_family(), kUnmendedKey));
  if (!unmended) co_return {};
  transaction_.AskForMending();
  co_return Incomplete();
}

Task<Result<>> Collection::Enlarge() {
  if (id_) co_return {};
  NEAP_CO_LET(const engine::CollectionId id, co_await ClaimId(transaction_, name_));
  id_ = id;
  prefix_ = engine::PrefixOf(id);
  co_return {};
}

ScratchString Collection::PageKey(std::uint64_t page) const {
  return MemberKey(prefix_, kPageMark, page, {});
}

Task<Result<std::optional<engine::Value>>> Collection::ReadPage(std::uint64_t page) {
  const ScratchString key = PageKey(page);
  co_return co_await transaction_.Get(transaction_.hidden_family(), key);
}

void Collection::Write(FamilyIndex family, table::Entry entry, std::string_view prefix,
                       Node& node) {
  // Nothing here suspends, so all of a thread's commands can share these.
  thread_local std::string encoded;
  thread_local std::string scratch;
  bool patched = false;
  if (node.stored.size() >= engine::kLeastPatchedBytes) {
    engine::PatchBuilder builder(node.stored, encoded);
    node.Patch(builder, prefix, scratch);
    entry.value = builder.patch();
    patched = transaction_.Patch(family, entry, std::exchange(node.stored, {}));
  }
  if (!patched) {
    encoded.reserve(prefix.size() + node.size_bytes() + kNumberBytes);
    Encoder encoder(encoded.assign(prefix));
    node.Put(encoder);
    entry.value = encoded;
    transaction_.Put(family, entry);
  }
  for (std::string* buffer : {&encoded, &scratch}) {
    if (buffer->capacity() > kKeptBufferBytes) std::string().swap(*buffer);
  }
}

void Collection::WritePage(std::uint64_t page, Node& node) {
  Write(transaction_.hidden_family(), {.key = PageKey(page)}, {}, node);
}

void Collection::DeletePage(std::uint64_t page) {
  transaction_.Delete(transaction_.hidden_family(), PageKey(page));
}

Task<Result<std::vector<std::uint64_t>>> Collection::ListPages() {
  std::vector<std::uint64_t> pages;
  engine::KeyRange rest{{}, prefix_ + static_cast<char>(kPageMark + 1)};
  for (std::optional<std::string> next(PageKey(0)); next;) {
    rest.start = *std::move(next);
    NEAP_CO_LET(engine::Page found, co_await transaction_.Scan(transaction_.hidden_family(), rest,
                                                               kPageKeys, engine::Contents::kKeys));
    for (const auto& [key, unused] : found.items) {
      if (key.size() != prefix_.size() + 1 + kNumberBytes) co_return Incomplete();
      pages.push_back(NumberIn(key.view(), prefix_));
    }
    next = std::move(found.next);
  }
  co_return pages;
}

ScratchString Collection::IndexKey(std::uint64_t hash, std::string_view member) const {
  return MemberKey(prefix_, kIndexMark, hash, member);
}

ScratchString Collection::IndexKey(std::string_view member) const {
  return IndexKey(HashOf(member), member);
}

Task<Result<std::optional<Bytes>>> Collection::LookUp(std::string_view member) {
  if (member.size() > kMaxMemberBytes) co_return std::nullopt;
  const ScratchString key = IndexKey(member);
  NEAP_CO_LET(auto value, co_await transaction_.Get(transaction_.hidden_family(), key));
  co_return value ? std::optional(std::move(value->bytes)) : std::nullopt;
}

void Collection::Index(const Item& item) {
  transaction_.Put(transaction_.hidden_family(), IndexKey(item.key), item.value, std::nullopt);
}

void Collection::Unindex(std::string_view member) {
  transaction_.Delete(transaction_.hidden_family(), IndexKey(member));
}

Task<Result<std::uint64_t>> Collection::ScanIndex(std::uint64_t cursor, std::uint64_t count,
                                                  engine::Contents contents, Visitor visit) {
  if (cursor > (UINT64_MAX >> kSpareBits)) co_return 0;
  const std::size_t hash_at = prefix_.size() + 1;
  engine::KeyRange rest{{}, prefix_ + static_cast<char>(kIndexMark + 1)};
  for (std::optional<std::string> next(IndexKey(cursor, {})); next;) {
    rest.start = *std::move(next);
    NEAP_CO_LET(engine::Page page,
                co_await transaction_.Scan(transaction_.hidden_family(), rest,
                                           std::min(count, kPageKeys) + 1, contents));
    for (const auto& [key, value] : page.items) {
      if (key.size() < hash_at + kNumberBytes) co_return Incomplete();
      const std::uint64_t hash = NumberIn(key.view(), prefix_);
      // A cursor can't stand between two members with the same rounded hash.
      if (count == 0 && Rounded(hash) > cursor) co_return Rounded(hash);
      if (!visit({key.view().substr(hash_at + kNumberBytes), value.view()})) co_return 0;
      count -= std::min<std::uint64_t>(count, 1);
      cursor = hash;
    }
    next = std::move(page.next);
  }
  co_return 0;
}

std::uint64_t Collection::RandomCursor() { return transaction_.Draw() >> kSpareBits; }

Result<> Collection::SaveHead(bool empty) {
  if (!std::exchange(root_.changed, false)) return {};
  if (empty) {
    transaction_.Delete(name_.family, name_.key);
    if (large()) transaction_.Delete(transaction_.hidden_family(), prefix_);
    return {};
  }
  NEAP_TRY(CheckKey(name_.key));
  if (last_expiry_) {
    PutHead(transaction_, name_, {id(), counter_, {*last_expiry_}}, expiry_);
    return {};
  }
  std::string prefix = Encode(engine::Head{static_cast<std::uint8_t>(type_), id_});
  Encoder(prefix).Put(counter_);
  root_.stored = std::exchange(stored_head_, {});
  Write(name_.family, {.key = name_.key, .expiry = expiry_, .typed = true}, prefix, root_);
  return {};
}

}  // namespace neap::collections
