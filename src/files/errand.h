// files/errand.h: all of a data folder's background work is done as errands.
//
// An errand says what it is for, how large it is and when it is due. It reserves its space, and
// then asks for a turn before each small piece that it reads or writes:
//
//   const ErrandRef errand = errands.Begin({.purpose = Purpose::kJob, .within = 80s,
//                                           .write_bytes = size, .read_bytes = size});
//   NEAP_CO_TRY(co_await errand->Reserve());
//   NEAP_CO_LET(auto writer, co_await store.Create(db, floor, errand));
//   co_await errand->TurnToRead(errand->piece_bytes());  // The writer takes its own turns.
//
// A turn is only a moment to start at. Nothing is held, so an errand that waits for a peer holds up
// no other. See files/pace.h for when turns come, and files/space.h for who gets room.
#pragma once

#include <cstdint>
#include <memory>

#include "files/pace.h"
#include "files/polite_disk.h"
#include "files/space.h"

namespace neap::files {

// How long work may take that nobody is waiting for. The steps of a rewrite add up to a hundredth
// of the interval, since the deadline outranks latency and the scheduler needs the rest.
struct Unhurried {
  explicit constexpr Unhurried(Duration interval)
      : copy(interval / 100), build(copy * 4 / 10), ship(copy * 3 / 10), free(copy * 2 / 10) {}

  Duration copy;   // For all of a replica's files to reach a new host, a clone or a backup.
  Duration build;  // For a job's output to be written,
  Duration ship;   // then fetched by a replica that did not write it too,
  Duration free;   // and then for its inputs to be freed.
};

struct Terms {
  Purpose purpose = Purpose::kFlush;
  Duration within{};  // With none it is due now, and never waits for a turn.
  // About how much it will do. It may do less or more.
  std::uint64_t write_bytes = 0;
  std::uint64_t read_bytes = 0;
};

class Errands;

// Its tasks may run side by side. It may outlive its Errands, though they may not.
class Errand : public internal::Linked {
 public:
  Errand(Errands& errands, const Terms& terms);

  // Sets aside room for all that it is to write. Fails as Space::Reserve does. A job may need far
  // less than it reads, so now and then one that doesn't fit is let try.
  Task<Result<>> Reserve();

  // The most that should be done in one turn, as things are now.
  [[nodiscard]] std::size_t piece_bytes() const;
  Task<> TurnToRead(std::size_t bytes) { return Turn(EasyTime(Work::kRead, bytes)); }
  // Draws on its room, and reserves more if that has run out.
  Task<Result<>> TurnToWrite(std::size_t bytes);

  // Makes it due now, because somebody has begun to wait for it.
  void Hurry() { due_ = Uptime::min(); }
  [[nodiscard]] Duration time_left() const;
  [[nodiscard]] Purpose purpose() const { return terms_.purpose; }

 private:
  friend class Errands;

  [[nodiscard]] bool paced() const;
  Task<> Turn(Duration easy_time);

  Errands& errands_;
  Terms terms_;
  Space::Share room_;
  Uptime due_;
  Duration work_left_;  // At the easy pace.
  Uptime spread_from_;  // What is left is spread evenly from here to `due_`.
};

using ErrandRef = std::shared_ptr<Errand>;

class Errands {
 public:
  Errands(io::Runtime& runtime, io::Disk& disk);

  [[nodiscard]] ErrandRef Begin(const Terms& terms);
  // How long the unhurried errands that are under way need at the easy pace. It is zero while no
  // tenant is active. Work that could as well be done later should wait until this is short.
  [[nodiscard]] Duration backlog() const;

  [[nodiscard]] Pace& pace() { return pace_; }
  [[nodiscard]] Space& space() { return space_; }
  // Every change to the folder goes through this.
  [[nodiscard]] io::Disk& disk() { return disk_; }

 private:
  friend class Errand;

  io::Runtime& runtime_;
  Pace pace_;
  Space space_;
  PoliteDisk disk_;
  Uptime next_gamble_;
  internal::LinkedList<Errand> errands_;
};

}  // namespace neap::files
