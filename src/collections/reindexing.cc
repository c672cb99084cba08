#include "collections/reindexing.h"

#include <utility>

#include "collections/sorted_set.h"
#include "engine/chore_meter.h"

namespace neap::collections {
namespace {

constexpr std::size_t kPageKeys = 256;

// A string may look like one too.
bool MayBeLargeSortedSet(const Bytes& bytes) {
  const engine::Value value{.bytes = bytes, .typed = true};
  return TypeOf(value) == Type::kSortedSet && IdOf(value);
}

Task<Result<>> Reindex(engine::Engine& engine, Meter& meter, Name name) {
  SortedSet::Progress progress;
  for (bool done = false; !done;) {
    SortedSet::Progress next;
    const auto step = [&](engine::Transaction& transaction) -> Task<Result<>> {
      next = progress;
      done = true;
      NEAP_CO_LET(auto value, co_await transaction.Get(name.family, name.key));
      SortedSet set(transaction, name, Type::kSortedSet);
      if (!set.Load(std::move(value)) || !set.large()) co_return {};
      const Result<bool> ended = co_await set.Reindex(next);
      // It has lost pages too, and tells whoever lists it so.
      if (!ended && ended.error().kind == ErrorKind::kInvalid) {
        transaction.Undo(0);
        co_return {};
      }
      NEAP_CO_LET(done, ended);
      co_return co_await set.Save();
    };
    NEAP_CO_TRY(co_await engine.Transact({.writes = true, .meter = &meter}, step));
    progress = std::move(next);
  }
  co_return {};
}

}  // namespace

Task<Result<>> ReindexSortedSets(io::Runtime& runtime, engine::Engine& engine) {
  engine::ChoreMeter meter(runtime);
  for (std::size_t family = 0, families = 1; family < families; ++family) {
    const auto index = static_cast<FamilyIndex>(family);
    for (engine::Page page{.next = ""}; page.next;) {
      const engine::KeyRange rest{*std::move(page.next)};
      const auto scan = [&](engine::Transaction& transaction) -> Task<Result<>> {
        families = transaction.all_families();
        page = {};
        if (index == transaction.hidden_family()) co_return {};
        NEAP_CO_LET(page, co_await transaction.Scan(index, rest, kPageKeys,
                                                    engine::Contents::kKeysAndValues));
        co_return {};
      };
      NEAP_CO_TRY(co_await engine.Transact({.meter = &meter}, scan));
      for (const engine::Page::Item& item : page.items) {
        if (!MayBeLargeSortedSet(item.value)) continue;
        NEAP_CO_TRY(co_await Reindex(engine, meter, {index, item.key.view()}));
      }
    }
  }
  co_return co_await engine.Flush();
}

}  // namespace neap::collections
