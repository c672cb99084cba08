// collections/collection.h: one collection, while one command has it open. See
// docs/formats/collections.md.
//
// A transaction has no snapshot. One that a write overtakes may read parts that do not fit each
// other, and is then run again. So nothing here asserts on what it has read.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "collections/arena.h"
#include "collections/keys.h"
#include "collections/node.h"

namespace neap::collections {

// The item lasts only during the call. Returns whether to go on.
using Visitor = absl::FunctionRef<bool(const Item&)>;

// In the hidden family, from before a salvage gives up any member until MendAll has finished.
inline constexpr std::string_view kUnmendedKey = "u";

// What every type has: a head, and once it is large, members in the hidden family.
class Collection {
 public:
  // It starts empty, and would replace whatever the key holds. The key must outlive it.
  Collection(engine::Transaction& transaction, Name name, Type type);

  // Makes it the one that the key holds, if any.
  [[nodiscard]] Result<> Load(std::optional<engine::Value> value);

  [[nodiscard]] Type type() const { return type_; }
  [[nodiscard]] bool existed() const { return existed_; }
  [[nodiscard]] bool large() const { return id_.has_value(); }
  // For a write that finds nothing to change. Its family's TTL starts again all the same.
  void Touch() { root_.changed = root_.changed || renews_; }
  // Fails if mending may yet change its counts, or bring back a member that this command takes to
  // be absent or removes.
  Task<Result<>> CheckMended();

 protected:
  // It is awaited as a Task<Result<>> is, but needs no coroutine unless there is a rest to take.
  struct [[nodiscard]] Paced {
    [[nodiscard]] bool await_ready() const { return !rest; }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
      return rest ? rest->await_suspend(caller) : caller;
    }
    Result<> await_resume() { return std::move(result); }

    Result<> result;
    std::optional<Task<>> rest;
  };

  // Counts one step of work, and rests if it is time to.
  Paced Pace(std::size_t cost = 0);
  [[nodiscard]] static Result<> CheckSizes(const Item& item);
  [[nodiscard]] Item Keep(const Item& item) {
    return {arena_.Keep(item.key), arena_.Keep(item.value)};
  }

  // Gives it an id, which all that follows needs.
  Task<Result<>> Enlarge();
  [[nodiscard]] engine::CollectionId id() const { return id_.value_or(engine::CollectionId{}); }
  Task<Result<std::optional<engine::Value>>> ReadPage(std::uint64_t page);
  void WritePage(std::uint64_t page, Node& node);
  void DeletePage(std::uint64_t page);
  // The numbers of all that are stored, in order.
  Task<Result<std::vector<std::uint64_t>>> ListPages();

  // The index finds a member by its name. It is in the order of the names' hashes, so a hash is a
  // cursor that works anywhere, and a random one leads to a random member.
  Task<Result<std::optional<Bytes>>> LookUp(std::string_view member);
  [[nodiscard]] ScratchString IndexKey(std::string_view member) const;
  void Index(const Item& item);
  void Unindex(std::string_view member);
  // Visits `count` members or more from the cursor on, and returns the next. Zero begins and ends.
  Task<Result<std::uint64_t>> ScanIndex(std::uint64_t cursor, std::uint64_t count,
                                        engine::Contents contents, Visitor visit);
  [[nodiscard]] std::uint64_t RandomCursor();

  // Writes the head if anything has changed. An empty collection, with no members left, is deleted.
  [[nodiscard]] Result<> SaveHead(bool empty);

  engine::Transaction& transaction_;
  Arena arena_;
  Node root_;
  // Stored in the head: the last page number that a tree has used, or how many of a large table's
  // members have no expiry.
  std::uint64_t counter_ = 0;
  // For a hash that may have fields that expire: none does so later. See field_expiry.h.
  std::optional<engine::Expiry> last_expiry_;

 private:
  // The entry's value is `prefix` and then the node. Only what has changed is logged, if it can be.
  void Write(FamilyIndex family, table::Entry entry, std::string_view prefix, Node& node);
  [[nodiscard]] ScratchString PageKey(std::uint64_t page) const;
  [[nodiscard]] ScratchString IndexKey(std::uint64_t hash, std::string_view member) const;

  Name name_;
  Type type_;
  std::size_t written_before_;
  std::optional<engine::CollectionId> id_;
  std::string prefix_;  // Of its members' keys.
  std::optional<engine::Expiry> expiry_;
  std::string_view stored_head_;  // The root may have been a page since.
  bool renews_ = false;
  bool existed_ = false;
};

}  // namespace neap::collections
