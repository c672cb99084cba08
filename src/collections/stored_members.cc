#include "collections/stored_members.h"

#include "collections/field_expiry.h"
#include "collections/node.h"

namespace neap::collections {
namespace {

Failure Unreadable() { return Fail(ErrorKind::kDamaged, "a collection can't be read"); }

Result<> VisitNode(Type type, Decoder& decoder, MemberVisitor visit) {
  Node node;
  node.Get(decoder);
  if (decoder.failed()) return Unreadable();
  if (node.height > 0) return {};
  for (const Item& item : node.items) {
    std::string_view name = type == Type::kList ? item.value : item.key;
    if (type == Type::kStream && !name.starts_with(kEntryMark)) continue;
    if (type == Type::kSortedSet) {
      if (name.size() < kScoreBytes) return Unreadable();
      name.remove_prefix(kScoreBytes);
    }
    visit(name, item.key.size() + item.value.size());
  }
  return {};
}

}  // namespace

Result<> VisitMembersInHead(std::string_view value, MemberVisitor visit) {
  const Bytes bytes(nullptr, value);
  // Its only item says when its fields expire.
  if (ExpiringHead::Of({.bytes = bytes, .typed = true})) return {};
  Decoder decoder(bytes);
  const Type type{decoder.Take<engine::Head>().type};
  std::ignore = decoder.Take<std::uint64_t>();  // The counter.
  return VisitNode(type, decoder, visit);
}

Result<> VisitMembersUnderId(Type type, std::string_view key, std::string_view value,
                             MemberVisitor visit) {
  if (key.starts_with(kIndexMark)) {
    if (key.size() < 1 + kNumberBytes) return Unreadable();
    key.remove_prefix(1 + kNumberBytes);
    visit(key, key.size() + value.size());
    return {};
  }
  // A sorted set's pages repeat its index.
  if (!key.starts_with(kPageMark) || type == Type::kSortedSet) return {};
  const Bytes bytes(nullptr, value);
  Decoder decoder(bytes);
  return VisitNode(type, decoder, visit);
}

}  // namespace neap::collections
