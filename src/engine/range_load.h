// engine/range_load.h: bounds the range deletes that a slice has collected.
//
// Whoever opens a run holds all of its ranges in memory, on a host or on a worker, and only a
// rewrite drops them. So a slice with many is rewritten early, and until then more may be refused.
#pragma once

#include <set>

#include "base/result.h"
#include "engine/tree.h"

namespace neap::engine {

class RangeLoad {
 public:
  static constexpr std::size_t kRewriteAtBytes = 12 * kMiB;
  static constexpr std::size_t kRefuseAtBytes = 4 * kRewriteAtBytes;

  // For each slice that an edit has changed or removed. It may mark it as wasteful.
  void OnSlice(const SliceRef& slice);

  // kUnavailable if the writes would add a range to a family that has too many.
  [[nodiscard]] Result<> Check(std::string_view writes, FamilyIndex hidden) const;

 private:
  std::set<SliceRef> overloaded_;
};

}  // namespace neap::engine
