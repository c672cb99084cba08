#include "collections/tree.h"

#include <algorithm>
#include <span>

namespace neap::collections {
namespace {

// A page's first change after a flush logs all of it. Smaller pages make that less, and a long read
// slower.
constexpr std::size_t kPageBytes = 768;
constexpr std::size_t kLoneLeafBytes = 2 * kPageBytes;
// Long keys would make a tree deep, and each level costs a write a lookup and a patch. So a page of
// nothing but keys may be larger while they are few. See journal/logged-edits.md.
constexpr std::size_t kFewKeys = 16;
constexpr std::size_t kPageOfKeysBytes = 2 * kKiB;
// A list has no keys, and a write goes through all the items of each page above its leaf.
constexpr std::size_t kMostChildren = 48;

std::size_t MostBytes(const Node& node) {
  const auto only_key = [](const Item& item) { return item.value.empty(); };
  const bool few_keys = node.items.size() <= kFewKeys && std::ranges::all_of(node.items, only_key);
  return few_keys ? kPageOfKeysBytes : kPageBytes;
}

// A large item has a leaf to itself. Above the leaves, each half must have two items.
bool MustSplit(const Node& node) {
  if (node.height > 0 && node.items.size() > kMostChildren) return true;
  return node.items.size() > (node.height == 0 ? 1 : 3) && node.size_bytes() > MostBytes(node);
}

bool IsChild(const Node& node, const Node& parent, std::size_t at) {
  return node.height + 1 == parent.height && !node.items.empty() &&
         node.count() == parent.items[at].count;
}

auto Nth(ScratchVector<Item>& items, std::size_t at) {
  return items.begin() + static_cast<std::ptrdiff_t>(at);
}

}  // namespace

Node* Tree::Loaded(const Node& parent, std::size_t at) {
  const auto found = pages_.find(parent.items[at].page);
  return found != pages_.end() && IsChild(found->second, parent, at) ? &found->second : nullptr;
}

Task<Result<Node*>> Tree::Child(const Node& parent, std::size_t at, Node* spare,
                                Bytes* spare_bytes) {
  const Item& item = parent.items[at];
  const auto found = pages_.find(item.page);
  Node* node = found != pages_.end() ? &found->second : spare;
  if (found == pages_.end()) {
    NEAP_CO_LET(auto stored, co_await ReadPage(item.page));
    if (!stored) co_return Incomplete();
    if (spare == nullptr) node = &pages_[item.page];
    Decoder decoder(stored->bytes);
    node->items.clear();
    node->Get(decoder);
    // A page that is newer than the head may name numbers that this command will give out.
    const auto too_new = [this](const Item& each) { return each.page > counter_ - pages_made_; };
    if (decoder.failed() || std::ranges::any_of(node->items, too_new)) co_return Incomplete();
    if (spare != nullptr) {
      *spare_bytes = std::move(stored->bytes);
    } else {
      node->stored = stored->bytes.view();
      arena_.Keep(std::move(stored->bytes));
      arena_.Pay(node->items.capacity() * sizeof(Item));
    }
  }
  if (!IsChild(*node, parent, at)) co_return Incomplete();
  co_return node;
}

Task<Result<Tree::Path>> Tree::Descend(std::uint64_t rank, std::uint8_t height) {
  NEAP_CO_TRY(co_await Pace());
  if (rank > size()) co_return Incomplete();
  Path path;
  for (Node* node = &root_;;) {
    std::size_t at = 0;
    if (node->height == 0) {
      at = std::exchange(rank, 0);
    } else {
      while (at + 1 < node->items.size() && rank >= node->items[at].count) {
        rank -= node->items[at++].count;
      }
    }
    path.steps.push_back({node, at});
    if (node->height <= height) break;
    Node* child = Loaded(*node, at);
    if (child == nullptr) {
      NEAP_CO_LET(child, co_await Child(*node, at));
    }
    node = child;
  }
  path.offset = rank;
  co_return path;
}

Task<Result<Tree::Position>> Tree::Find(std::string_view key) {
  NEAP_CO_TRY(co_await Pace());
  Position position;
  const Node* node = &root_;
  while (node->height > 0) {
    const auto later = std::span(node->items).subspan(1);
    const std::size_t at = std::ranges::upper_bound(later, key, {}, &Item::key) - later.begin();
    for (const Item& before : std::span(node->items).first(at)) position.rank += before.count;
    Node* child = Loaded(*node, at);
    if (child == nullptr) {
      NEAP_CO_LET(child, co_await Child(*node, at));
    }
    node = child;
  }
  const auto found = std::ranges::lower_bound(node->items, key, {}, &Item::key);
  position.rank += found - node->items.begin();
  if (found != node->items.end() && found->key == key) position.value = found->value;
  co_return position;
}

Task<Result<Item>> Tree::At(std::uint64_t rank) {
  if (rank >= size()) co_return Incomplete();
  NEAP_CO_LET(const Path path, co_await Descend(rank, 0));
  co_return path.steps.back().node->items[path.steps.back().at];
}

Task<Result<>> Tree::ForEach(Ranks ranks, Direction direction, Visitor visit) {
  if (ranks.size() > 0 && ranks.end > size()) co_return Incomplete();
  const bool up = direction == Direction::kUp;
  Node spare;
  Bytes spare_bytes;
  while (ranks.size() > 0) {
    NEAP_CO_LET(const Path path, co_await Descend(up ? ranks.first : ranks.end - 1, 1));
    auto [leaf, at] = path.steps.back();
    if (leaf->height > 0) {
      NEAP_CO_LET(leaf, co_await Child(*leaf, at, &spare, &spare_bytes));
      at = path.offset;
    }
    // Going down, `at` wraps past zero.
    for (; at < leaf->items.size() && ranks.size() > 0; up ? ++at : --at) {
      if (!visit(leaf->items[at])) co_return {};
      up ? ++ranks.first : --ranks.end;
    }
  }
  co_return {};
}

Task<Result<>> Tree::Insert(std::uint64_t rank, Item item) {
  NEAP_CO_TRY(CheckSizes({{}, item.value}));
  const bool at_an_end = rank == 0 || rank == size();
  NEAP_CO_LET(Path path, co_await Descend(rank, 0));
  const auto [leaf, at] = path.steps.back();
  item = Keep(item);
  // So a queue's pages are full, and a large neighbour is not written again.
  if (at_an_end && leaf != &root_ && leaf->size_bytes() + item.size_bytes() > MostBytes(*leaf)) {
    path.steps.pop_back();
    const auto [parent, place] = path.steps.back();
    parent->items.insert(Nth(parent->items, rank == 0 ? place : place + 1),
                         NewPage({.items = {item}}));
  } else {
    leaf->items.insert(Nth(leaf->items, at), item);
  }
  co_return co_await Settle(std::move(path), /*shrunk=*/false);
}

Task<Result<>> Tree::Replace(std::uint64_t rank, std::string_view value) {
  NEAP_CO_TRY(CheckSizes({{}, value}));
  if (rank >= size()) co_return Incomplete();
  NEAP_CO_LET(Path path, co_await Descend(rank, 0));
  path.steps.back().node->items[path.steps.back().at].value = arena_.Keep(value);
  co_return co_await Settle(std::move(path), /*shrunk=*/false);
}

Task<Result<>> Tree::Erase(Ranks ranks) {
  if (ranks.size() > 0 && ranks.end > size()) co_return Incomplete();
  while (ranks.size() > 0) {
    NEAP_CO_LET(Path path, co_await Descend(ranks.first, 1));
    auto [node, at] = path.steps.back();
    if (node->height > 0 && path.offset == 0 && node->items[at].count <= ranks.size()) {
      // Whole leaves go unread.
      while (at < node->items.size() && node->items[at].count <= ranks.size()) {
        ranks.end -= node->items[at].count;
        Drop(*node, at);
      }
    } else {
      if (node->height > 0) {
        NEAP_CO_LET(node, co_await Child(*node, at));
        at = path.offset;
        path.steps.push_back({node, at});
      }
      const std::size_t count = std::min(ranks.size(), node->items.size() - at);
      node->items.erase(Nth(node->items, at), Nth(node->items, at + count));
      ranks.end -= count;
    }
    NEAP_CO_TRY(co_await Settle(std::move(path), /*shrunk=*/true));
  }
  co_return {};
}

Task<Result<>> Tree::Settle(Path path, bool shrunk) {
  for (auto& steps = path.steps; steps.size() > 1; steps.pop_back()) {
    const auto [parent, at] = steps[steps.size() - 2];
    if (steps.back().node->items.empty()) {
      Drop(*parent, at);
      continue;
    }
    Adopt(*parent, at);
    if (shrunk) NEAP_CO_TRY(co_await JoinIfSmall(*parent, at));
  }
  co_return co_await SettleRoot(shrunk);
}

Task<Result<>> Tree::SettleRoot(bool shrunk) {
  if (root_.items.empty()) root_.height = 0;
  while (shrunk && root_.height > 0 && root_.items.size() == 1) {
    NEAP_CO_LET(Node* const child, co_await Child(root_, 0));
    if (child->height == 0 && child->size_bytes() > kPageBytes) break;
    Node only = std::move(*child);
    Drop(root_, 0);
    root_ = std::move(only);
  }
  while (root_.height == 0 ? root_.size_bytes() > kLoneLeafBytes : MustSplit(root_)) {
    NEAP_CO_TRY(co_await Enlarge());
    const auto height = static_cast<std::uint8_t>(root_.height + 1);
    root_ = {height, {NewPage(std::move(root_))}};
    Adopt(root_, 0);
  }
  root_.changed = true;
  co_return {};
}

// The pages at a parent's ends are left alone: in a queue they are about to fill up or to go.
Task<Result<>> Tree::JoinIfSmall(Node& parent, std::size_t at) {
  if (at == 0 || at + 1 >= parent.items.size()) co_return {};
  const Node& small = pages_.at(parent.items[at].page);
  if (small.size_bytes() > kPageBytes / 4) co_return {};
  NEAP_CO_LET(Node* const before, co_await Child(parent, at - 1));
  if (before == &small || before->size_bytes() + small.size_bytes() > kPageBytes) co_return {};
  before->items.insert(before->items.end(), small.items.begin(), small.items.end());
  Drop(parent, at);
  Adopt(parent, at - 1);
  co_return {};
}

void Tree::Adopt(Node& parent, std::size_t at) {
  for (std::size_t end = at + 1; at < end; ++at) {
    Node& node = pages_.at(parent.items[at].page);
    for (; MustSplit(node); ++end) {
      const auto middle = Nth(node.items, node.items.size() / 2);
      parent.items.insert(Nth(parent.items, at + 1),
                          NewPage({node.height, {middle, node.items.end()}}));
      node.items.erase(middle, node.items.end());
    }
    node.changed = true;
    parent.items[at].key = node.items.front().key;
    parent.items[at].count = node.count();
  }
}

void Tree::Drop(Node& parent, std::size_t at) {
  DeletePage(parent.items[at].page);
  pages_.erase(parent.items[at].page);
  parent.items.erase(Nth(parent.items, at));
}

Item Tree::NewPage(Node node) {
  const Item item{node.items.front().key, {}, ++counter_, node.count()};
  ++pages_made_;
  arena_.Pay(sizeof(Node) + (2 * node.items.size() * sizeof(Item)));
  node.changed = true;
  pages_[item.page] = std::move(node);
  return item;
}

Task<Result<Tree::Mended>> Tree::Mend() {
  // With one large leaf more, and the pages above, it is still within kMaxWrittenBytes.
  constexpr std::size_t kBytesAtOnce = 4 * kMiB;
  constexpr std::size_t kDeleteBytes = 32;
  Census census;
  NEAP_CO_LET(census.pages, co_await ListPages());
  census.reached.resize(census.pages.size());
  Mended mended;
  NEAP_CO_LET(const bool pruned, co_await Prune(root_, census, mended));
  if (pruned) NEAP_CO_TRY(co_await SettleRoot(/*shrunk=*/true));
  std::size_t bytes = 0;
  for (std::size_t at = 0; at < census.pages.size() && mended.whole; ++at) {
    if (census.reached[at]) continue;
    if (type() != Type::kList) {
      NEAP_CO_LET(const std::size_t more, co_await TakeBack(census.pages[at]));
      bytes += more;
    } else {
      NEAP_CO_LET(const auto dropped, co_await ReadPage(census.pages[at]));
      mended.dropped_bytes += dropped ? dropped->bytes.size() : 0;
    }
    DeletePage(census.pages[at]);
    NEAP_CO_TRY(co_await Pace());
    root_.changed = true;
    bytes += kDeleteBytes;
    mended.whole = bytes < kBytesAtOnce || size() == 0;
  }
  co_return mended;
}

// It goes backwards, and so never meets the pages that Adopt splits off.
Task<Result<bool>> Tree::Prune(Node& node, Census& census, Mended& mended) {
  NEAP_CO_TRY(co_await Pace(node.items.size() * kOperationCost / 8));
  bool changed = false;
  for (std::size_t at = node.height > 0 ? node.items.size() : 0; at-- > 0;) {
    const auto page = std::ranges::lower_bound(census.pages, node.items[at].page);
    if (page == census.pages.end() || *page != node.items[at].page) {
      mended.gaps.push_back(node.items[at].key);
      node.items.erase(Nth(node.items, at));
      changed = true;
      continue;
    }
    census.reached[page - census.pages.begin()] = true;
    if (node.height == 1) continue;
    NEAP_CO_LET(Node* const child, co_await Child(node, at));
    NEAP_CO_LET(const bool shrunk, co_await Prune(*child, census, mended));
    if (shrunk) child->items.empty() ? Drop(node, at) : Adopt(node, at);
    changed = changed || shrunk;
  }
  co_return changed;
}

Task<Result<std::size_t>> Tree::TakeBack(std::uint64_t page) {
  NEAP_CO_LET(const auto stored, co_await ReadPage(page));
  if (!stored) co_return Incomplete();
  Node leaf;
  Decoder decoder(stored->bytes);
  leaf.Get(decoder);
  if (decoder.failed()) co_return Incomplete();
  if (leaf.height > 0) co_return 0;
  std::size_t bytes = leaf.size_bytes();
  for (const Item& item : leaf.items) {
    NEAP_CO_LET(const Position position, co_await Find(item.key));
    if (position.value) continue;
    NEAP_CO_LET(const Path path, co_await Descend(position.rank, 0));
    if (const Node& into = *path.steps.back().node; !into.changed) bytes += into.size_bytes();
    NEAP_CO_TRY(co_await Insert(position.rank, item));
  }
  co_return bytes;
}

Task<Result<>> Tree::Save() {
  for (auto& [page, node] : pages_) {
    if (!std::exchange(node.changed, false)) continue;
    WritePage(page, node);
    NEAP_CO_TRY(co_await Pace());
  }
  pages_made_ = 0;
  co_return SaveHead(root_.items.empty());
}

}  // namespace neap::collections
