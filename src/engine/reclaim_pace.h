// engine/reclaim_pace.h: holds a tenant that overwrites flat out to the speed at which its dead
// bytes are being freed. It does no I/O. journal/steady-ingest.md has the measurements.
//
// Files shrink by a slice at a time, so a rate that followed their size would swing with it. This
// one follows the measured speed of reclaiming, and their size only trims it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace neap::engine {

class ReclaimPace {
 public:
  explicit ReclaimPace(std::size_t flush_bytes) : flush_bytes_(static_cast<double>(flush_bytes)) {}

  void OnWrite(std::size_t logged_bytes) { logged_since_ += logged_bytes; }
  // After each edit.
  void OnFiles(std::uint64_t bytes, Uptime now);
  // A sample has found this share of the files deleted or overwritten.
  void OnSample(double replaced_share);
  // The slices that now wait for their rewrites hold about so many dead bytes.
  void OnMarked(double dead_bytes, Uptime now);

  // Whether writes come fast enough to replace all of the data within minutes.
  [[nodiscard]] bool Flooded(Uptime now) const;
  // And so fast that unhurried work would fall behind.
  [[nodiscard]] bool Fierce(Uptime now) const;
  [[nodiscard]] double live_bytes() const { return live_bytes_; }
  // Writers are paced above 0. From 1, they are slower than the reclaiming.
  [[nodiscard]] double Pressure() const;
  // What writers may log while there is pressure. It is never under `slowest`.
  [[nodiscard]] double BytesPerS(double slowest, Uptime now) const;

 private:
  // A ratio of sums, in which older terms count for less.
  struct Fading {
    void Add(double more_above, double more_below, double kept);

    double above = 0;
    double below = 0;
  };

  // The size of the files at which reclaiming begins.
  [[nodiscard]] double DueBytes() const;
  [[nodiscard]] double WaitedSeconds(Uptime now) const;

  double flush_bytes_;
  double file_bytes_ = 0;
  double live_bytes_ = 0;
  double least_bytes_ = 0;      // That the files have held since little of them was dead.
  double unsampled_bytes_ = 0;  // Added since the last sample.
  double marked_bytes_ = 0;
  std::uint64_t logged_since_ = 0;  // The files last grew.
  Uptime began_{};                  // They have kept growing since.
  Uptime grew_{};
  Duration flush_gap_{};
  double recent_growth_bytes_ = 0;  // Fading with age, as of `grew_`.
  Fading logged_per_stored_;
  Fading freed_per_s_;
  Duration waited_{};  // By marked slices since bytes were last freed, as of `marked_at_`.
  Uptime marked_at_{};
};

}  // namespace neap::engine
