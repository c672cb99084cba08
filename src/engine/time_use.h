// engine/time_use.h: what a transaction has made of its time, and so whether its moment can move.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <string>

#include "base/check.h"
#include "engine/writes.h"
#include "table/entry.h"

namespace neap::engine {

class TimeUse {
 public:
  // Its time may have gone into a reply or a value.
  void NoteTold() { told_ = true; }
  // Likewise, and as the time of day, where a number that rises would not have done.
  void NoteTimeOfDay() { told_ = needs_true_time_ = true; }
  // A count takes several transactions, and has the time of its first.
  void NoteCount(bool first) { (first ? needs_true_time_ : continues_count_) = true; }
  // An expiry that counts from its time.
  void NoteLife(table::Expiry expiry) { Add(lives_, expiry); }
  // One that must stay as it is: it was stored before, or a client knows it as a time of day.
  void NoteFixed(table::Expiry expiry) { Add(fixed_, expiry); }

  [[nodiscard]] bool told() const { return told_; }
  [[nodiscard]] bool has_lives() const { return !lives_.empty(); }
  [[nodiscard]] bool needs_true_time() const { return needs_true_time_ || has_lives(); }
  [[nodiscard]] bool continues_count() const { return continues_count_; }
  // Whether it can't be made to look as if it had run later. Commands pass expiries from key to
  // key, so a life that ends together with a fixed expiry can't be told from that.
  [[nodiscard]] bool Dated() {
    if (told_ || lives_.empty() || fixed_.empty()) return told_;
    std::ranges::sort(fixed_);
    return std::ranges::any_of(
        lives_, [this](table::Expiry each) { return std::ranges::binary_search(fixed_, each); });
  }
  // Moves the lives that it began, and no other expiry.
  void PutOffLives(std::string& writes, std::chrono::milliseconds delay) {
    NEAP_CHECK(!Dated());
    std::ranges::sort(lives_);
    PutOffExpiries(writes, delay,
                   [this](table::Expiry each) { return std::ranges::binary_search(lives_, each); });
  }

 private:
  using Expiries = absl::InlinedVector<table::Expiry, 2>;

  static void Add(Expiries& all, table::Expiry expiry) {
    if (all.empty() || all.back() != expiry) all.push_back(expiry);
  }

  bool told_ = false;
  bool needs_true_time_ = false;
  bool continues_count_ = false;
  Expiries lives_;
  Expiries fixed_;
};

}  // namespace neap::engine
