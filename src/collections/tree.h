// collections/tree.h: a sequence of items that can be reached by rank, and by key if they are in
// that order. Lists, sorted sets and streams are such trees.
//
// It is a B+tree whose root lies in the head, so a small collection is one entry. Each item above
// the leaves counts those beneath it. Pages are read by number and never scanned, so what has been
// deleted costs a reader nothing, and a queue does not slow with age.
//
// An item above the leaves has the whole key of the first beneath it, and changes with it. A
// shorter separator would outlive its member, and a purge would not reach it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "collections/collection.h"

namespace neap::collections {

// The end is excluded.
struct Ranks {
  [[nodiscard]] std::uint64_t size() const { return end > first ? end - first : 0; }

  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

enum class Direction : std::uint8_t { kUp, kDown };

class Tree : public Collection {
 public:
  struct Position {
    std::uint64_t rank = 0;
    // If the item there has that very key. It lasts as long as the tree.
    std::optional<std::string_view> value;
  };

  using Collection::Collection;

  [[nodiscard]] std::uint64_t size() const { return root_.count(); }

  // The first item whose key is not before this one.
  Task<Result<Position>> Find(std::string_view key);
  // It lasts as long as the tree.
  Task<Result<Item>> At(std::uint64_t rank);
  Task<Result<>> ForEach(Ranks ranks, Direction direction, Visitor visit);

  Task<Result<>> Insert(std::uint64_t rank, Item item);
  Task<Result<>> Replace(std::uint64_t rank, std::string_view value);
  Task<Result<>> Erase(Ranks ranks);
  Task<Result<>> Save();

  struct Mended {
    bool whole = true;                   // If not, it must be saved and mended again.
    std::vector<std::string_view> gaps;  // The first key of each lost page. They last as it does.
    std::uint64_t dropped_bytes = 0;     // Of sound pages that a list had to do without.
  };
  // For a large one, just loaded, after a salvage. It forgets the pages that have been lost. The
  // leaves beneath a lost page are put back by their keys, but a list's have none, and are deleted.
  Task<Result<Mended>> Mend();

 private:
  // The stored pages, and whether the tree leads to each.
  struct Census {
    std::vector<std::uint64_t> pages;
    std::vector<bool> reached;
  };
  struct Step {
    Node* node = nullptr;
    std::size_t at = 0;
  };
  // From the root down.
  struct Path {
    absl::InlinedVector<Step, 8> steps;
    std::uint64_t offset = 0;  // Of the rank, within the last step's item.
  };

  // The way to a rank, as far down as a node of that height. One past the last leads to the end.
  Task<Result<Path>> Descend(std::uint64_t rank, std::uint8_t height);
  // Null unless the page is in memory, and is what its parent says. It spares a call of Child.
  [[nodiscard]] Node* Loaded(const Node& parent, std::size_t at);
  // Into `spare`, if that is given and the page is not in memory. It is then not kept.
  Task<Result<Node*>> Child(const Node& parent, std::size_t at, Node* spare = nullptr,
                            Bytes* spare_bytes = nullptr);
  // Puts the tree in order after a change to the path's last node.
  Task<Result<>> Settle(Path path, bool shrunk);
  Task<Result<>> SettleRoot(bool shrunk);
  Task<Result<>> JoinIfSmall(Node& parent, std::size_t at);
  // Brings the parent's item up to date, splitting its page if that is too large.
  void Adopt(Node& parent, std::size_t at);
  void Drop(Node& parent, std::size_t at);
  [[nodiscard]] Item NewPage(Node node);
  // Returns whether the node changed.
  Task<Result<bool>> Prune(Node& node, Census& census, Mended& mended);
  // Of a page that nothing leads to. Returns about how many bytes that gives Save to write.
  Task<Result<std::size_t>> TakeBack(std::uint64_t page);

  // Those that it has read or made.
  std::map<std::uint64_t, Node, std::less<>, ScratchAllocator<std::pair<const std::uint64_t, Node>>>
      pages_;
  std::uint64_t pages_made_ = 0;
};

}  // namespace neap::collections
