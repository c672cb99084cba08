#include "collections/field_expiry.h"

#include <boost/endian/conversion.hpp>

#include "collections/node.h"

namespace neap::collections {
namespace {

using engine::Expiry;

constexpr char kCohortMark = 'x';
constexpr std::size_t kCohortsAtOnce = 1024;
// Flipping these bits makes later times sort first.
constexpr std::uint64_t kFlippedBits = INT64_MAX;

}  // namespace

std::optional<ExpiringHead> ExpiringHead::Of(const engine::Value& value) {
  if (!value.typed) return std::nullopt;
  Decoder decoder(value.bytes);
  const auto head = decoder.Take<engine::Head>();
  if (Type{head.type} != Type::kHash || !head.id) return std::nullopt;
  const auto lasting = decoder.Take<std::uint64_t>();
  Node node;
  node.Get(decoder);
  if (node.items.empty()) return std::nullopt;
  const Bytes item(nullptr, node.items.front().value);
  return ExpiringHead{*head.id, lasting, Decoder(item).Take<ExpiringFields>()};
}

std::string ExpiringHead::Encoded() const {
  std::string bytes = Encode(engine::Head{static_cast<std::uint8_t>(Type::kHash), id});
  Encoder encoder(bytes);
  encoder.Put(lasting);
  const std::string item = Encode(fields);
  Node{.items = {Item{{}, item}}}.Put(encoder);
  return bytes;
}

std::optional<Expiry> ExpiringHead::entry_expiry() const {
  if (lasting > 0) return fields.key_expiry;
  return std::min(fields.last, fields.key_expiry.value_or(Expiry::max()));
}

Failure FieldsCannotExpireYet() {
  return Fail(ErrorKind::kInvalid,
              "ERR a hash's fields can't expire until the cluster's upgrade is finished");
}

engine::Value WithKeysExpiry(engine::Value value) {
  if (const auto head = ExpiringHead::Of(value)) {
    value.expiry = head->fields.key_expiry;
    value.by_family = head->fields.by_family;
  }
  return value;
}

void PutHead(engine::Transaction& transaction, Name name, ExpiringHead head,
             std::optional<Expiry> own_expiry) {
  ExpiringFields& fields = head.fields;
  fields.key_expiry = transaction.BoundByFamily(name.family, own_expiry);
  fields.by_family = fields.key_expiry && !own_expiry;
  PutHeadAsItIs(transaction, name, head);
}

void PutHeadAsItIs(engine::Transaction& transaction, Name name, const ExpiringHead& head) {
  const ExpiringFields& fields = head.fields;
  // Both lie inside the value, where the engine could not put them off.
  transaction.NoteExpiry(fields.last, /*from_life_start=*/false);
  if (fields.key_expiry) transaction.NoteExpiry(*fields.key_expiry, /*from_life_start=*/false);
  transaction.Put(name.family, {name.key, head.Encoded(), head.entry_expiry(), false, true});
}

std::string CohortKey(engine::CollectionId id, Expiry expiry) {
  std::string key = engine::PrefixOf(id).append(1 + sizeof expiry, kCohortMark);
  boost::endian::store_big_u64(
      reinterpret_cast<unsigned char*>(&key[key.size() - sizeof expiry]),
      static_cast<std::uint64_t>(expiry.time_since_epoch().count()) ^ kFlippedBits);
  return key;
}

Task<Result<>> ForEachCohort(engine::Transaction& transaction, engine::CollectionId id,
                             Expiry latest, std::size_t at_once,
                             absl::FunctionRef<bool(Expiry, std::uint64_t)> visit) {
  engine::KeyRange rest{{}, engine::PrefixOf(id) + static_cast<char>(kCohortMark + 1)};
  for (engine::Page page{.next = CohortKey(id, latest)}; page.next;) {
    rest.start = *std::move(page.next);
    NEAP_CO_LET(page, co_await transaction.Scan(transaction.hidden_family(), rest, at_once,
                                                engine::Contents::kKeysAndValues));
    for (const auto& [key, count] : page.items) {
      const std::uint64_t bits = boost::endian::load_big_u64(
          reinterpret_cast<const unsigned char*>(key.data() + key.size() - sizeof bits));
      const Expiry expiry(std::chrono::milliseconds{bits ^ kFlippedBits});
      if (!visit(expiry, Decoder(count).Take<std::uint64_t>())) co_return {};
    }
  }
  co_return {};
}

Task<Result<std::uint64_t>> CountExpiring(engine::Transaction& transaction,
                                          engine::CollectionId id) {
  std::uint64_t sum = 0;
  const auto add = [&sum](Expiry /*expiry*/, std::uint64_t fields) {
    sum += fields;
    return true;
  };
  NEAP_CO_TRY(co_await ForEachCohort(transaction, id, Expiry::max(), kCohortsAtOnce, add));
  co_return sum;
}

}  // namespace neap::collections
