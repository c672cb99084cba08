// table/run.h: reads one run file (docs/formats/run.md). Any damage gives kDamaged.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "table/cache.h"
#include "table/cursor.h"
#include "table/lookup.h"
#include "table/outline.h"
#include "table/source.h"
#include "table/summary.h"

namespace neap::table {

class Block;
class Index;

// One block, as its index tells of it.
struct BlockSpan {
  std::string first_key;
  std::string last_key;
  // Zero if its index page is damaged. The span is then that of all the page's blocks.
  std::uint32_t entries = 0;
  std::uint64_t end = 0;  // The offset at which to ask for the next.
};

// Holds only its summary; all else is paged through the cache. Used only on the loop, but for
// Glance.
class Run : public std::enable_shared_from_this<Run> {
 public:
  static Task<Result<std::shared_ptr<Run>>> Open(std::shared_ptr<Source> source, Cache& cache);

  Run(std::shared_ptr<Source> source, Cache& cache, Outline outline);
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run();

  [[nodiscard]] const Summary& summary() const { return outline_.summary; }
  [[nodiscard]] const Style& style() const { return outline_.style; }

  [[nodiscard]] std::size_t root_bytes() const { return outline_.root.size_bytes; }
  // A job holds a few times as much, as it goes through the file.
  Task<Result<std::uint64_t>> LargestSectionBytes();

  // The answer, if it can be had without waiting. Otherwise, and on any failure, call Get.
  [[nodiscard]] std::optional<Found> GetCached(const Probe& probe);
  // Likewise, but it caches nothing, so other threads may call it while the loop stands still. The
  // value is good until the loop goes on. While the cache has room, misses are left to fill it.
  [[nodiscard]] std::optional<Found> Glance(const Probe& probe, GlanceDepth depth) const;
  // The run, and the probe's key, must outlive the task.
  Task<Result<Found>> Get(Probe probe);

  // Its entries from `start` on. The cursor keeps the run alive, and reads further ahead the longer
  // it is used. Only the first blocks that it reads enter the cache.
  [[nodiscard]] std::unique_ptr<Cursor> Scan(std::string_view start = {},
                                             Contents contents = Contents::kKeysAndValues,
                                             Meter& meter = Meter::Unlimited());

  // The block that has the file's byte at `offset`, or whose index page does. Absent after the
  // last.
  Task<Result<std::optional<BlockSpan>>> BlockAt(std::uint64_t offset);
  // Where in the file the first block begins that has `key` or a later one. Absent if none has.
  Task<Result<std::optional<std::uint64_t>>> OffsetOf(std::string key);

 private:
  class Scanner;
  template <class Page>
  using Ref = std::shared_ptr<const Page>;

  // Goes through the pages that `index_at` gives, to the block that `search` is then asked about.
  std::optional<Found> Follow(const Probe& probe, auto index_at, auto search) const;
  // Null unless it can be had without waiting.
  Ref<Index> IndexCached(const Child& line, Cache::Slot& slot);
  // A Page is an Index or a Block. The caller holds the page that `line` and `slot` belong to.
  template <class Page>
  Task<Result<Ref<Page>>> LoadPage(const Child& line, Cache::Slot& slot);
  template <class Page>
  Result<Ref<Page>> Admit(const Child& line, Cache::Slot& slot, const Bytes& stored);

  // What the cache has of the block's answer.
  [[nodiscard]] std::optional<Found> Recall(const Child& line, Cache::Slot& slot,
                                            const Probe& probe);
  // Answers from the stored block, and caches either that or the answer.
  Result<Found> Learn(const Child& line, Cache::Slot& slot, const Bytes& stored,
                      const Probe& probe);
  [[nodiscard]] Result<Found> PickFrom(const Child& line, const Bytes& stored,
                                       std::string_view key) const;

  [[nodiscard]] bool Spans(std::string_view key) const;
  [[nodiscard]] Found Missing(std::string_view key) const;
  [[nodiscard]] Found Search(Ref<Block> block, std::string_view key) const;

  std::shared_ptr<Source> source_;
  Cache& cache_;
  Outline outline_;
  const Child root_line_ = outline_.root_line();
  mutable Cache::Slot root_slot_;
};

}  // namespace neap::table
