// table/fetches.h: the blocks that a glance lacks. Its thread reads them, and glances again.
//
// A block is known by its checksum as well as its place, and is checked against the index of the
// later glance. So it does not matter what has become of the runs between the two.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "io/disk.h"
#include "table/format.h"

namespace neap::table {

class Fetches {
 public:
  struct Fetch {
    Extent extent;
    std::shared_ptr<io::File> file;  // Until it is being read.
    Bytes stored;
  };

  // For the glance.
  [[nodiscard]] const Bytes* Find(const Extent& extent) const {
    const std::size_t at = PlaceOf(extent);
    return at < fetched_ ? &all_[at].stored : nullptr;
  }
  void Want(std::shared_ptr<io::File> file, const Extent& extent) {
    if (PlaceOf(extent) == all_.size()) {
      if (!file || all_.size() == kMost) return;
      all_.push_back({extent, std::move(file)});
    }
    ++lookups_put_off_;
  }
  // It rises with each call of Want, unless that block can't be fetched.
  [[nodiscard]] std::size_t lookups_put_off() const { return lookups_put_off_; }
  // The glance would fail even with them.
  void DropWanted() { all_.resize(fetched_); }

  // For its thread, which fills these in and then calls OnFetched.
  [[nodiscard]] std::span<Fetch> wanted() { return std::span(all_).subspan(fetched_); }
  void OnFetched() { fetched_ = all_.size(); }
  void Clear() {
    all_.clear();
    fetched_ = 0;
  }

 private:
  static constexpr std::size_t kMost = 64;

  [[nodiscard]] std::size_t PlaceOf(const Extent& extent) const {
    const auto same = [&](const Fetch& each) { return each.extent == extent; };
    return std::ranges::find_if(all_, same) - all_.begin();
  }

  std::vector<Fetch> all_;
  std::size_t fetched_ = 0;
  std::size_t lookups_put_off_ = 0;
};

}  // namespace neap::table
