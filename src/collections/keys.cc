#include "collections/keys.h"

#include <array>

#include "base/codec.h"
#include "collections/field_expiry.h"

namespace neap::collections {
namespace {

constexpr std::size_t kPageKeys = 1024;
// Below an id's time, so that few are tried in vain. New collections' members then come last.
constexpr int kRandomIdBits = 20;

void PutOwner(engine::Transaction& transaction, engine::CollectionId id, Name name) {
  transaction.Put(transaction.hidden_family(), engine::PrefixOf(id),
                  Encode(engine::Owner{name.family, name.key}), std::nullopt);
}

// A TTL that came from its family stays unless its new family has one to give it.
void PutValue(engine::Transaction& transaction, Name name, const engine::Value& value) {
  if (const auto head = ExpiringHead::Of(value)) {
    const engine::Value key = WithKeysExpiry(value);
    if (!key.by_family || transaction.HasTtl(name.family))
      return PutHead(transaction, name, *head, key.own_expiry());
    return PutHeadAsItIs(transaction, name, *head);
  }
  table::Entry entry{name.key, value.bytes.view(), value.own_expiry(), false, value.typed};
  if (value.by_family && !transaction.HasTtl(name.family)) {
    entry.expiry = value.expiry;
    entry.expiry_owner = table::ExpiryOwner::kFamily;
  }
  transaction.Put(name.family, entry);
}

}  // namespace

Failure WrongType() {
  return Fail(ErrorKind::kInvalid,
              "WRONGTYPE Operation against a key holding the wrong kind of value");
}

Failure Incomplete() {
  return Fail(ErrorKind::kInvalid,
              "ERR some of the key's members may have been given up with a damaged file, and the "
              "operator's `neap db salvage` has yet to finish");
}

Failure WritesTooMuch() {
  return Fail(ErrorKind::kInvalid, "ERR command writes too much: the limit is {} MiB",
              kMaxWrittenBytes / kMiB);
}

Result<> CheckKey(std::string_view key) {
  if (key.size() > engine::kMaxKeyBytes) return KeyTooLong();
  return {};
}

Failure KeyTooLong() {
  return Fail(ErrorKind::kInvalid, "ERR key is too long: the limit is {} KiB",
              engine::kMaxKeyBytes / kKiB);
}

Type TypeOf(const engine::Value& value) {
  return value.typed ? Type{Decoder(value.bytes).Take<engine::Head>().type} : Type::kString;
}

std::string_view NameOf(Type type) {
  constexpr std::array kNames{"string", "hash", "set", "list", "zset", "stream"};
  const auto index = static_cast<std::size_t>(type);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::optional<engine::CollectionId> IdOf(const engine::Value& value) {
  return value.typed ? Decoder(value.bytes).Take<engine::Head>().id : std::nullopt;
}

Task<Result<engine::CollectionId>> ClaimId(engine::Transaction& transaction, Name name) {
  NEAP_CO_TRY(CheckKey(name.key));
  const auto now_ms = static_cast<std::uint64_t>(transaction.log_time().time_since_epoch() / 1ms);
  for (;;) {
    const engine::CollectionId id{(now_ms << kRandomIdBits) +
                                  (transaction.Draw() >> (64 - kRandomIdBits))};
    const std::string prefix = engine::PrefixOf(id);
    NEAP_CO_LET(const auto taken, co_await transaction.Get(transaction.hidden_family(), prefix));
    if (taken) continue;
    PutOwner(transaction, id, name);
    co_return id;
  }
}

void Remove(engine::Transaction& transaction, Name name, const engine::Value& value) {
  transaction.Delete(name.family, name.key);
  if (const auto id = IdOf(value)) {
    transaction.DeleteRange(transaction.hidden_family(), engine::MembersOf(*id));
  }
}

void Move(engine::Transaction& transaction, Name from, const engine::Value& value, Name to) {
  transaction.Delete(from.family, from.key);
  PutValue(transaction, to, value);
  if (const auto id = IdOf(value)) PutOwner(transaction, *id, to);
}

Task<Result<>> Copy(engine::Transaction& transaction, const engine::Value& value, Name to) {
  const std::optional<engine::CollectionId> source = IdOf(value);
  if (!source) {
    PutValue(transaction, to, value);
    co_return {};
  }
  const std::size_t written_before = transaction.written_bytes();
  const FamilyIndex hidden = transaction.hidden_family();
  Decoder decoder(value.bytes);
  auto head = decoder.Take<engine::Head>();
  NEAP_CO_LET(const engine::CollectionId id, co_await ClaimId(transaction, to));
  head.id = id;
  PutValue(transaction, to,
           {Bytes(Encode(head).append(decoder.rest())), value.expiry, true, value.by_family});

  const std::string prefix = engine::PrefixOf(id);
  const bool members_expire = ExpiringHead::Of(value).has_value();
  engine::KeyRange rest = engine::MembersOf(*source);
  for (std::optional<std::string> next = rest.start + '\0'; next;) {
    rest.start = *std::move(next);
    NEAP_CO_LET(engine::Page page, co_await transaction.Scan(hidden, rest, kPageKeys,
                                                             engine::Contents::kKeysAndValues));
    for (const auto& [key, member] : page.items) {
      std::optional<engine::Expiry> expiry;
      if (members_expire) {
        NEAP_CO_LET(const auto whole, co_await transaction.Get(hidden, key.view()));
        if (!whole) co_return Incomplete();
        expiry = whole->expiry;
      }
      transaction.Put(hidden, prefix + std::string(key.view().substr(prefix.size())), member.view(),
                      expiry);
    }
    if (transaction.written_bytes() - written_before > kMaxWrittenBytes) co_return WritesTooMuch();
    next = std::move(page.next);
  }
  co_return {};
}

}  // namespace neap::collections
