// table/run.h: reads one run file (docs/formats/run.md). Any damage gives kDamaged.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "table/block_map.h"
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

// How far a scan will probably go, so that it can read as much at once.
struct Expected {
  std::optional<std::string_view> end;  // It must outlive the cursor.
  std::size_t entries = 0;
};

// To look it up is to cache again something that a run had cached.
struct WarmKey {
  std::string key;
  Warmth warmth = Warmth::kRow;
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
                                             Meter& meter = Meter::Unlimited(),
                                             Expected expected = {});

  // The block that has the file's byte at `offset`, or whose index page does. Absent after the
  // last.
  Task<Result<std::optional<BlockSpan>>> BlockAt(std::uint64_t offset);
  // Where in the file the first block begins that has `key` or a later one. Absent if none has.
  Task<Result<std::optional<std::uint64_t>>> OffsetOf(std::string key);

  // Whether it has been read, other than to warm it.
  [[nodiscard]] bool in_demand() const { return in_demand_; }
  // Adds what is cached of its section with that number. Returns false after the last.
  bool ListWarm(std::size_t section, std::vector<WarmKey>& keys) const;

 private:
  class Scanner;
  template <class Page>
  using Ref = std::shared_ptr<const Page>;

  // A section's. The filters are null unless they have just been read.
  using Pages = BlockMap::WithFilters;
  // Whether an answer keeps its page alive. See Cache::Slot::Borrow.
  enum class Holding : std::uint8_t { kShared, kBorrowed };

  // Where memory alone takes a lookup: to the answer, or to the block that must be read.
  struct Lead {
    [[nodiscard]] bool needs_page() const { return !found && !block; }

    std::optional<Found> found;
    std::optional<std::size_t> block;
  };

  // One block. Whoever makes this holds the root and the map.
  struct Spot {
    const Child& section;
    const BlockMap& map;
    std::size_t at;
  };

  template <Holding How>
  [[nodiscard]] Lead Consult(const Pages& pages, const Probe& probe) const;
  // What the cache has of the block's answer.
  template <Holding How>
  [[nodiscard]] std::optional<Found> Recall(const BlockMap& map, std::size_t at,
                                            const Probe& probe) const;
  // Caches the block and those around it, if the probe's last miss was nearby.
  Task<Result<>> FollowTrail(Spot spot, const Probe& probe);
  // Answers from the stored block, and caches either that or the answer.
  Result<Found> Learn(Spot spot, const Bytes& stored, const Probe& probe, bool whole);
  [[nodiscard]] Result<Found> PickFrom(Spot spot, const Bytes& stored, std::string_view key) const;
  [[nodiscard]] bool Spans(std::string_view key) const;
  [[nodiscard]] Found Missing(std::string_view key) const;
  [[nodiscard]] Found Search(const BlockMap& map, Ref<Block> block, std::string_view key) const;

  Task<Result<Bytes>> Read(const Extent& extent);
  std::optional<Bytes> ReadCached(const Extent& extent);
  Task<Result<Ref<Index>>> LoadRoot();
  // These three decode a page, and cache it. `probe` is null for a scan.
  Result<Ref<Index>> AdmitRoot(const Bytes& stored);
  Result<Pages> AdmitSection(const Index& root, const Child& section, const Bytes& stored,
                             const Probe* probe);
  Result<Ref<Block>> AdmitBlock(Spot spot, const Bytes& stored);
  // Fails unless the block's keys belong there.
  static Result<Ref<Block>> InPlace(Spot spot, Result<Ref<Block>> block);

  std::shared_ptr<Source> source_;
  Cache& cache_;
  Outline outline_;
  const Child root_line_ = outline_.root_line();
  mutable Cache::Slot root_slot_;
  mutable bool in_demand_ = false;
};

}  // namespace neap::table
