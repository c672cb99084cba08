// engine/run_builder.h: writes one run on the host. Entries are encoded and compressed on another
// thread, a batch at a time.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "engine/context.h"
#include "engine/excerpt.h"
#include "engine/run_file.h"
#include "table/range_set.h"

namespace neap::engine {

// The keys that older runs may hold: from the first to the last of each.
class Reach {
 public:
  // Each is open or unreadable.
  explicit Reach(RunSpan runs);
  [[nodiscard]] static Reach Everything();

  [[nodiscard]] bool Has(std::string_view key) const { return keys_.Covers(key); }
  // Whether it has any key from `first` to `last`, both included.
  [[nodiscard]] bool Meets(std::string_view first, std::string_view last) const {
    const table::KeyRange* range = keys_.From(first);
    return range != nullptr && range->start <= last;
  }
  // An end that lies beyond the older keys is left open rather than cut to one of their names.
  [[nodiscard]] table::RangeSet Trim(const table::RangeSet& deleted) const;

 private:
  table::RangeSet keys_;
};

// Expired entries become tombstones. A tombstone is kept only if its key lies within reach, and a
// deleted range names no key outside it. So the run never brings back the name of a key that a
// rewrite has purged.
class RunBuilder {
 public:
  // `floor` is as in files::FileStore.
  RunBuilder(const Context& context, Reach older, Instant floor);
  ~RunBuilder();

  // Before anything is added. Spells values in symbols if those suit the excerpt, which is to lie
  // on top of `older`.
  Task<> ChooseSymbols(const Excerpt& excerpt, RunSpan older);
  // Keys must increase. This copies the entry; call Spill whenever it is full.
  void Add(const table::Entry& entry);
  Task<> AddGradually(const table::Entry& entry);
  [[nodiscard]] bool full() const;
  Task<Result<>> Spill() { return Pack(std::nullopt); }
  // Instead of Add. The loop never touches the writes themselves.
  Task<Result<>> AddAll(const Excerpt& excerpt);

  // The run, durable and open. Null if it would hold nothing.
  Task<Result<RunRef>> Finish(table::RangeSet deleted);

 private:
  class Packer;

  // `deleted` ends the run.
  Task<Result<>> Pack(std::optional<table::RangeSet> deleted);

  const Context& context_;
  Instant floor_;
  std::shared_ptr<Packer> packer_;
  Excerpt batch_;
  std::size_t batch_bytes_ = 0;
  std::string copied_;
  std::unique_ptr<files::FileWriter> file_;  // Created by its first bytes.
};

}  // namespace neap::engine
