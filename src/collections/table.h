// collections/table.h: a hash, or a set, whose members have empty values.
//
// A small one is a list in its head. A large one has an entry for each member, so that one member
// costs the same among ten million as among ten. A hash whose fields expire is always large.
#pragma once

#include <vector>

#include "base/check.h"
#include "collections/collection.h"

namespace neap::collections {

class Table : public Collection {
 public:
  using ExpiryVisitor = absl::FunctionRef<bool(const Item&, std::optional<engine::Expiry>)>;

  using Collection::Collection;

  // A hash whose fields expire must be counted before it is asked its size, and after each change.
  [[nodiscard]] bool counted() const { return !last_expiry_ || expiring_count_; }
  Task<Result<>> Count();
  [[nodiscard]] std::uint64_t size() const { return lasting_size() + expiring_size(); }
  [[nodiscard]] std::uint64_t expiring_size() const {
    NEAP_CHECK(counted());
    return expiring_count_.value_or(0);
  }

  // The value lasts no longer than the table.
  Task<Result<std::optional<Bytes>>> Find(std::string_view key);
  Task<Result<std::optional<engine::Value>>> FindWithExpiry(std::string_view key);
  // Returns whether it was absent. An expiry that has passed erases it.
  Task<Result<bool>> Put(Item item, std::optional<engine::Expiry> expiry = {}) {
    return expiry || last_expiry_ ? PutWithExpiry(item, expiry) : PutLasting(item);
  }
  // The same, but a field keeps the expiry that it has.
  Task<Result<bool>> Update(Item item) {
    return last_expiry_ ? PutKeepingExpiry(item) : PutLasting(item);
  }
  // Returns whether it was there.
  Task<Result<bool>> Erase(std::string_view key) {
    return last_expiry_ ? EraseWithExpiry(key) : EraseLasting(key);
  }
  // For one that is known to be absent.
  Task<Result<>> Add(Item item);
  [[nodiscard]] Result<> Save() { return SaveHead(lasting_size() == 0 && !last_expiry_); }

  // With kKeys, the values may be left out.
  Task<Result<>> ForEach(engine::Contents contents, Visitor visit);
  // For a large one. It costs a lookup for each member.
  Task<Result<>> ForEachWithExpiry(ExpiryVisitor visit);
  // As Collection::ScanIndex, but a small table gives all that it has.
  Task<Result<std::uint64_t>> Scan(std::uint64_t cursor, std::uint64_t count, Visitor visit);
  // Up to `count` different members, in random order. They last as long as the table.
  Task<Result<std::vector<Item>>> Sample(std::uint64_t count, engine::Contents contents);

  // For a large one, after a salvage. It reads all the members' names.
  Task<Result<>> Recount();

 private:
  [[nodiscard]] std::uint64_t lasting_size() const {
    return large() ? counter_ : root_.items.size();
  }
  Task<Result<bool>> PutLasting(Item item);
  Task<Result<bool>> EraseLasting(std::string_view key);
  Task<Result<>> Spill();
  // Both give that many keys of a large table.
  Task<Result<std::vector<Item>>> SampleFromAll(std::uint64_t count);
  Task<Result<std::vector<Item>>> SampleByCursors(std::uint64_t count);

  // For fields that expire, in table_expiry.cc.
  Task<Result<bool>> PutWithExpiry(Item item, std::optional<engine::Expiry> expiry);
  Task<Result<bool>> PutKeepingExpiry(Item item);
  Task<Result<bool>> EraseWithExpiry(std::string_view key);
  // To the number of fields that have that expiry, or none.
  Task<Result<>> AddToCount(std::optional<engine::Expiry> expiry, int change);
  Task<Result<std::uint64_t>> ReadCohort(engine::Expiry expiry);
  void WriteCohort(engine::Expiry expiry, std::uint64_t fields);
  // Makes `last_expiry_` exact, as it must be whenever the head is saved.
  Task<Result<>> FindLastCohort();
  Task<Result<>> RecountCohorts();

  std::optional<std::uint64_t> expiring_count_;
};

}  // namespace neap::collections
