#include "table/merging_cursor.h"

#include <algorithm>
#include <utility>

#include "table/keys.h"

namespace neap::table {

MergingCursor::MergingCursor(std::vector<Layer> layers) : layers_(std::move(layers)) {
  for (std::size_t i = 0; i < layers_.size(); ++i) {
    layers_[i].cursor->AllowPuttingOff();
    moved_.push_back(i);
    if (layers_[i].deleted != nullptr && !layers_[i].deleted->empty()) deleting_.push_back(i);
  }
  Settle();
}

void MergingCursor::Next() {
  layers_[layer()].cursor->Next();
  Resume();
}

void MergingCursor::Resume() {
  moved_.push_back(layer());
  order_.pop_back();
  Settle();
}

void MergingCursor::SkipTo(std::string_view target) {
  while (!order_.empty() && Before(key(layer()), target)) {
    layers_[layer()].cursor->SkipTo(target);
    moved_.push_back(layer());
    order_.pop_back();
  }
  Settle();
}

Task<Result<>> MergingCursor::Load() {
  while (blocked()) {
    NEAP_CO_TRY(co_await layers_[moved_.back()].cursor->Load());
    Settle();
  }
  co_return {};
}

std::optional<std::string_view> MergingCursor::limit() const {
  std::optional<std::string_view> limit;
  if (order_.size() > 1) limit = key(order_[order_.size() - 2]);
  const KeyRange* deleted = NextDeleted();
  if (deleted != nullptr && (!limit || deleted->start < *limit)) limit = deleted->start;
  return limit;
}

void MergingCursor::Settle() {
  do {
    if (!PlaceMoved()) {
      state_ = State::kBlocked;
      return;
    }
    if (order_.empty()) {
      state_ = State::kDone;
      return;
    }
  } while (DropHidden() || FetchLeader());
  state_ = State::kReady;
  entry_ = layers_[layer()].cursor->entry();
}

bool MergingCursor::FetchLeader() {
  Cursor& leader = *layers_[layer()].cursor;
  if (!leader.put_off()) return false;
  leader.Fetch();
  moved_.push_back(layer());
  order_.pop_back();
  return true;
}

bool MergingCursor::Precedes(std::size_t a, std::size_t b) const {
  return a < b ? !Before(key(b), key(a)) : Before(key(a), key(b));
}

// Puts moved layers back in order. Stops, returning false, at one that is blocked.
bool MergingCursor::PlaceMoved() {
  for (; !moved_.empty(); moved_.pop_back()) {
    const std::size_t moved = moved_.back();
    const Cursor& cursor = *layers_[moved].cursor;
    if (cursor.blocked()) return false;
    if (cursor.done()) continue;
    // A layer that led usually still does.
    if (order_.empty() || Precedes(moved, layer())) {
      order_.push_back(moved);
    } else {
      const auto later = [&](std::size_t other) { return Precedes(moved, other); };
      order_.insert(std::partition_point(order_.begin(), order_.end() - 1, later), moved);
    }
  }
  return true;
}

// Moves one layer past a hidden entry at the least key, if there is one.
bool MergingCursor::DropHidden() {
  const std::size_t leader = layer();
  const KeyRange* deleted = NextDeleted();
  if (deleted != nullptr && deleted->start <= key(leader)) {
    order_.pop_back();
    if (deleted->end) {
      layers_[leader].cursor->SkipTo(*deleted->end);
      moved_.push_back(leader);
    }
    return true;
  }
  if (order_.size() == 1) return false;
  std::size_t& second = order_[order_.size() - 2];
  if (Before(key(leader), key(second))) return false;
  layers_[second].cursor->Next();
  moved_.push_back(std::exchange(second, leader));
  order_.pop_back();
  return true;
}

// Of the ranges that hide the leading layer's present entry or later ones, the first to start.
const KeyRange* MergingCursor::NextDeleted() const {
  const KeyRange* first = nullptr;
  for (const std::size_t newer : deleting_) {
    if (newer >= layer()) break;
    const KeyRange* range = layers_[newer].deleted->From(key(layer()));
    if (range != nullptr && (first == nullptr || range->start < first->start)) first = range;
  }
  return first;
}

}  // namespace neap::table
