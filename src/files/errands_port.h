// files/errands_port.h: how the shards of a host share one data folder's room and pace.
//
// Each loop has Errands of its own for the folder, but only the main loop's decide. A shard's
// report what they do, ask for room and for turns, and keep copies of what they need to know.
#pragma once

#include <cstdint>
#include <deque>

#include "files/errand.h"
#include "io/call.h"

namespace neap::files {

// A shard's end.
class ErrandsPort {
 public:
  ErrandsPort(Errands& own, io::Loop& loop, Errands& main);
  ErrandsPort(const ErrandsPort&) = delete;
  ErrandsPort& operator=(const ErrandsPort&) = delete;
  ~ErrandsPort();

  void OnActivity();
  void OnSpaceUsed();
  Task<> Turn(Duration base_time, Uptime latest, Priority priority);
  // The caller must add the bytes to its reservation before it awaits anything else.
  Task<Result<>> AwaitRoom(std::uint64_t held_bytes, Purpose purpose, std::uint64_t bytes);
  void HastenHoldersOfRoom(Duration within);
  // Awaits `work(PoliteDisk&)` with the main loop's.
  template <class Work>
  auto OnMainDisk(Work work) {
    return io::Call(loop_, loop_.loops().main(), [main = &main_, work = std::move(work)]() mutable {
      return work(main->disk_);
    });
  }

 private:
  friend class ErrandsHub;

  void Report();

  Errands& own_;
  io::Loop& loop_;
  Errands& main_;                    // Only the main loop may use it.
  std::uint64_t granted_bytes_ = 0;  // Ever, as far as it has heard.
  bool reporting_now_ = false;
  io::Timer reporting_{loop_.runtime()};
};

// The main loop's end.
class ErrandsHub {
 public:
  ErrandsHub(Errands& own, io::Loop& loop);

  void HastenHoldersOfRoom(Duration within);

 private:
  friend class ErrandsPort;

  struct Report {
    Pace::Activity activity;
    std::uint64_t reserved_bytes = 0;
    std::uint64_t passing_bytes = 0;
    std::uint64_t written_bytes = 0;  // Since the last.
    std::uint64_t granted_bytes = 0;
  };
  struct Shard {
    Shard(io::Loop& its_loop, ErrandsPort& its_port, const Space& space)
        : loop(its_loop),
          port(&its_port),
          reserved(space.NewReservation()),
          passing(space.NewPassage()) {}

    io::Loop& loop;
    ErrandsPort* port;  // Only that loop may use it.
    // What it last reported, and what it has been granted and had not heard of by then.
    Space::Share reserved;
    Space::Share passing;
    std::uint64_t granted_bytes = 0;
  };

  void Add(io::Loop& loop, ErrandsPort& port);
  Shard& Find(const ErrandsPort* port);
  void OnReport(Shard& shard, const Report& report);
  Task<Result<>> Grant(Shard& shard, std::uint64_t held_bytes, Purpose purpose,
                       std::uint64_t bytes);
  Task<> PublishEachMeasure();
  void PublishSoon();
  void Publish();

  Errands& own_;
  io::Loop& loop_;
  std::deque<Shard> shards_;
  io::Timer publishing_{loop_.runtime()};
  Scope scope_;
};

}  // namespace neap::files
