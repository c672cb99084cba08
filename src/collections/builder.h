// collections/builder.h: lays out whole collections for a database that does not run yet, in memory
// for one page at each level. See docs/formats/collections.md.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "collections/keys.h"
#include "collections/node.h"

namespace neap::collections {

class Builder {
 public:
  // Gets the entries of the hidden family, in no order. It gets a key twice if a large collection
  // has a member twice.
  using PutHidden = std::function<void(const table::Entry&)>;

  explicit Builder(PutHidden put) : put_(std::move(put)) {}

  // The key must last until Finish.
  void Begin(Name name, Type type, std::optional<engine::Expiry> expiry = {});
  // Those of a list, a sorted set or a stream come in their order, and all are within their limits.
  void Add(const Item& item);
  // A hash's fields that expire come in the order of their expiries.
  void AddExpiring(const Item& item, engine::Expiry expiry);
  // Returns the head, which lasts until the next Begin. It is empty if nothing was added. Fails if
  // a small collection has a member twice.
  Result<std::string_view> Finish();
  // After Finish: what the head must be stored with.
  [[nodiscard]] std::optional<engine::Expiry> expiry() const { return expiry_; }

  // The key of a sorted set's item.
  [[nodiscard]] static std::string ScoredKey(double score, std::string_view member);

 private:
  // A node's items, already encoded.
  struct Level {
    std::string items;
    std::size_t size = 0;
    std::size_t size_bytes = 0;
    std::uint64_t count = 0;
  };

  [[nodiscard]] bool is_table() const { return type_ == Type::kHash || type_ == Type::kSet; }
  void Enlarge();
  void AddToLarge(const Item& item);
  void AddAt(std::size_t height, const Item& item);
  void EndPage(std::size_t height);
  void PutMember(char mark, std::uint64_t number, std::string_view rest, std::string_view value,
                 std::optional<engine::Expiry> expiry = {});
  void EndCohort();
  void PutLevel(std::size_t height, std::string& out) const;
  [[nodiscard]] bool HasTwins();

  PutHidden put_;
  std::uint64_t last_id_ = 0;
  Name name_;
  Type type_{};
  std::string prefix_;  // Empty while it is small.
  std::uint64_t counter_ = 0;
  std::optional<engine::Expiry> expiry_;
  engine::Expiry cohort_expiry_;
  std::uint64_t cohort_size_ = 0;
  Node small_;
  std::string small_bytes_;  // What those items point into. It never outgrows its capacity.
  std::deque<Level> levels_;
  std::vector<std::string_view> members_;
  std::string key_;
  std::string head_;
};

}  // namespace neap::collections
