#include "engine/view.h"

#include <algorithm>
#include <utility>

#include "table/merging_cursor.h"

namespace neap::engine {

View::View(FamilyIndex family, KeyRange range, const Tree& tree, const Place& place,
           std::initializer_list<std::shared_ptr<Memtable>> memtables, FamilyKeys::Limits limits,
           const SlotSet* visible)
    : View(family, std::move(range), place.slice ? tree.Layers(*place.slice) : Runs{},
           place.slice ? place.slice->state.purged_through : Instant{}, place.bounds.end, memtables,
           limits, visible) {}

View::View(FamilyIndex family, KeyRange range, Runs runs, Instant purged_through,
           const std::optional<std::string>& end,
           std::initializer_list<std::shared_ptr<Memtable>> memtables, FamilyKeys::Limits limits,
           const SlotSet* visible)
    : family_(family),
      start_(range.start),
      rest_(std::move(range)),
      visits_left_(limits.visits),
      wanted_values_(limits.values),
      runs_(std::move(runs)),
      purged_through_(purged_through),
      visible_(visible) {
  StopAt(end);
  for (const std::shared_ptr<Memtable>& memtable : memtables) {
    FamilyKeys* keys = memtable ? memtable->keys(family) : nullptr;
    if (keys == nullptr) continue;
    Excerpt excerpt = keys->Cut(rest_, limits, memtable);
    StopAt(excerpt.stop);
    if (excerpt.empty()) continue;
    table::RangeSet deleted = excerpt.DeletedRanges();
    unflushed_.push_back({std::move(excerpt), std::move(deleted)});
  }
}

void View::StopAt(const std::optional<std::string>& key) {
  if (!key || !rest_.EndsAfter(*key)) return;
  rest_.end = key;
  cut_short_ = true;
}

LogIndex View::newest_index() const {
  LogIndex newest = 0;
  for (const Unflushed& each : unflushed_) newest = std::max(newest, each.excerpt.newest_index());
  return newest;
}

std::size_t View::memory_bytes() const {
  std::size_t bytes = 0;
  for (const Unflushed& each : unflushed_) {
    bytes += each.excerpt.items.size() * sizeof(Excerpt::Item);
    bytes += 2 * each.deleted.memory_bytes();
  }
  return bytes;
}

std::optional<std::string> View::Beyond() const { return cut_short_ ? rest_.end : std::nullopt; }

Task<Result<std::optional<std::string>>> View::Walk(Contents contents, Meter& meter,
                                                    Visitor visit) {
  NEAP_CO_TRY(co_await OpenAll(runs_));
  Result<bool> ended = co_await Advance(contents, meter, visit);
  if (!ended && ended.error().kind == ErrorKind::kDamaged) {
    NEAP_CO_TRY(co_await AwaitRepairs(runs_));
    ended = co_await Advance(contents, meter, visit);
  }
  NEAP_CO_TRY(ended);
  if (*ended || rest_.empty()) co_return Beyond();
  co_return rest_.start;
}

Task<Result<bool>> View::Advance(Contents contents, Meter& meter, Visitor visit) {
  std::vector<table::MergingCursor::Layer> layers;
  for (const Unflushed& each : unflushed_) {
    auto& layer = layers.emplace_back(each.excerpt.Scan(), &each.deleted);
    if (layer.cursor->ready() && layer.cursor->entry().key < rest_.start) {
      layer.cursor->SkipTo(rest_.start);
    }
  }
  AddLayers(layers, runs_, rest_.start, contents, meter, {rest_.end, wanted_values_});
  for (table::MergingCursor cursor(std::move(layers));; cursor.Next()) {
    if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
    if (cursor.done() || !rest_.EndsAfter(cursor.entry().key)) co_return true;
    const table::Entry& entry = cursor.entry();
    rest_.start.assign(entry.key).push_back('\0');
    --visits_left_;
    const bool shown =
        !entry.tombstone && (visible_ == nullptr || visible_->Contains(SlotOf(entry.key)));
    if ((shown && !visit(entry)) || visits_left_ == 0) co_return false;
  }
}

const table::Counts* View::WholeRun(const Context& context) const {
  if (visible_ != nullptr && context.MayHoldForeignKeys(purged_through_)) return nullptr;
  if (!unflushed_.empty() || runs_.size() != 1 || !runs_.front()->is_open()) return nullptr;
  const table::Summary& summary = runs_.front()->summary();
  const bool whole = rest_.Contains(summary.first_key) && rest_.Contains(summary.last_key);
  return whole ? &summary.counts : nullptr;
}

}  // namespace neap::engine
