// collections/table.h: a hash, or a set, whose members have empty values.
//
// A small one is a list in its head. A large one has an entry for each member, so that one member
// costs the same among ten million as among ten.
#pragma once

#include <vector>

#include "collections/collection.h"

namespace neap::collections {

class Table : public Collection {
 public:
  using Collection::Collection;

  [[nodiscard]] std::uint64_t size() const { return large() ? counter_ : root_.items.size(); }

  // The value lasts no longer than the table.
  Task<Result<std::optional<Bytes>>> Find(std::string_view key);
  // These return whether the size changed.
  Task<Result<bool>> Put(Item item);
  Task<Result<bool>> Erase(std::string_view key);
  // For one that is known to be absent.
  Task<Result<>> Add(Item item);
  [[nodiscard]] Result<> Save() { return SaveHead(size() == 0); }

  // With kKeys, the values may be left out.
  Task<Result<>> ForEach(engine::Contents contents, Visitor visit);
  // As Collection::ScanIndex, but a small table gives all that it has.
  Task<Result<std::uint64_t>> Scan(std::uint64_t cursor, std::uint64_t count, Visitor visit);
  // Up to `count` different members, in random order. They last as long as the table.
  Task<Result<std::vector<Item>>> Sample(std::uint64_t count, engine::Contents contents);

  // For a large one, after a salvage. It reads all the members' names.
  Task<Result<>> Recount();

 private:
  Task<Result<>> Spill();
  // Both give that many keys of a large table.
  Task<Result<std::vector<Item>>> SampleFromAll(std::uint64_t count);
  Task<Result<std::vector<Item>>> SampleByCursors(std::uint64_t count);
};

}  // namespace neap::collections
