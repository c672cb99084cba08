// engine/sampler.h: how much of some slices is dead, from a sample of their bytes.
//
// Summaries cannot tell an overwrite from a new key, nor how large the value was that a tombstone
// hides. Looking up a few bytes, drawn evenly, judges every way of dying alike, at a cost that does
// not grow with the data.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/memtable.h"
#include "engine/orphans.h"
#include "engine/tree.h"

namespace neap::engine {

// What becomes of one stored byte if nothing more is written.
struct Fate {
  SliceRef slice;
  Expiry dies = Expiry::max();  // Expiry::min() if it is deleted or overwritten.
  bool in_oldest = false;       // It lies in its slice's oldest run, and dies by its own expiry.
  bool by_unflushed = false;    // A write that is only in memory decides it.
};

class Sampler {
 public:
  Sampler(const Context& context, const Memtables& memtables, const Tree& tree, Orphans& orphans)
      : context_(context), memtables_(memtables), tree_(tree), orphans_(orphans) {}

  // Whether other partitions' keys count as dead. If they always did, a split would have all of its
  // slices rewritten at once, on both sides.
  void set_foreign_keys_count(bool count) { foreign_end_ = count ? Expiry::min() : Expiry::max(); }
  void set_at_once(std::size_t samples) { at_once_ = samples; }
  // Draws `count` bytes of the slices' runs. One that cannot be read counts as alive.
  Task<std::vector<Fate>> Draw(const std::vector<SliceRef>& slices, std::size_t count);

 private:
  // A byte of `runs.back()`. The others lie above it.
  struct Byte {
    SliceRef slice;
    Runs runs;
    std::uint64_t offset = 0;
  };

  // A draw may take long, and must not keep old files on disk meanwhile. So it notes only how far
  // through its slice each byte lies.
  struct Spot {
    SliceRef slice;
    double share = 0;
  };

  [[nodiscard]] std::vector<Spot> Choose(const std::vector<SliceRef>& slices, std::size_t count);
  [[nodiscard]] Byte Find(const Spot& spot) const;
  [[nodiscard]] bool IsHidden(const Byte& byte) const {
    return byte.slice->family == context_.settings.hidden_family();
  }
  [[nodiscard]] bool SurelyAlive(const Byte& byte) const;
  Task<Result<Fate>> Judge(const Byte& byte);
  [[nodiscard]] Fate AfterUnflushed(const Byte& byte, const table::Entry& entry) const;

  const Context& context_;
  const Memtables& memtables_;
  const Tree& tree_;
  Orphans& orphans_;
  Expiry foreign_end_ = Expiry::max();
  std::size_t at_once_ = 1;
  Semaphore large_values_{1};
};

}  // namespace neap::engine
