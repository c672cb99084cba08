// host/clock_diary.h: watches the clock for the databases that no other machine's clock checks, and
// keeps what they have gone by on disk, so that a step back is not lost in a restart.
//
// See replication/followed_clock.h.
#pragma once

#include <cstdint>
#include <optional>

#include "host/api.h"
#include "io/disk.h"
#include "replication/replicas.h"

namespace neap::host {

inline constexpr const char* kClockPath = "clock";
inline constexpr std::string_view kClockSignature = "neap.clock";

// Whether all of the clocks that its time goes by are one machine's.
[[nodiscard]] bool HasOneClock(const replication::Replica& replica);

class ClockDiary {
 public:
  // `kernel` stands for this boot of this machine, unless it is zero.
  ClockDiary(replication::Replicas& replicas, std::uint64_t kernel)
      : replicas_(replicas), runtime_(replicas.context().runtime), kernel_(kernel) {}

  // Once the replicas are open, and before they serve. A file that can't be read is done without.
  Task<> Begin(io::Disk& disk);
  // For a host that is stopping in order.
  Task<> End();

  // Gives an image of `replica` the setback and the clock that go with its times.
  void Stamp(Image& image, const replication::Replica& replica) const;
  // Whether it was stamped since this machine booted.
  [[nodiscard]] bool IsOfThisBoot(const Image& image) const {
    return image.clock && IsOfThisBoot(*image.clock);
  }
  // Makes the times of its purges unknown, unless its clock can't have been set back since.
  void Vet(Image& image) const;

 private:
  [[nodiscard]] bool IsOfThisBoot(const ClockMark& mark) const {
    return kernel_ != 0 && mark.kernel == kernel_;
  }
  [[nodiscard]] ClockMark Mark(Instant boot_time) const;
  Task<> Watch();
  Task<> Keep();
  void Look();
  Task<Result<>> Store();

  replication::Replicas& replicas_;
  io::Runtime& runtime_;
  std::uint64_t kernel_;
  io::Disk* disk_ = nullptr;
  std::optional<Instant> boot_time_;  // The latest that any such database has gone by, or may.
  Scope scope_;
};

}  // namespace neap::host
