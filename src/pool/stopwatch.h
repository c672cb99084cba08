// pool/stopwatch.h: the time during which anything at all was under way.
#pragma once

#include <cstddef>
#include <memory>

#include "io/runtime.h"

namespace neap::pool {

class Stopwatch {
  struct Stop {
    void operator()(Stopwatch* watch) const { watch->Count(-1); }
  };

 public:
  using Lap = std::unique_ptr<Stopwatch, Stop>;

  explicit Stopwatch(const io::Runtime& runtime) : runtime_(runtime) {}

  // It runs while any lap lasts, and must outlive them.
  [[nodiscard]] Lap Start() {
    Count(1);
    return Lap(this);
  }
  [[nodiscard]] bool running() const { return laps_ > 0; }
  [[nodiscard]] Duration total() const {
    return laps_ > 0 ? total_ + (runtime_.Now() - counted_) : total_;
  }

 private:
  void Count(int more_laps) {
    total_ = total();
    counted_ = runtime_.Now();
    laps_ += more_laps;
  }

  const io::Runtime& runtime_;
  int laps_ = 0;
  Duration total_{};
  Uptime counted_{};
};

}  // namespace neap::pool
