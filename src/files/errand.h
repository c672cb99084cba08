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

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>

#include "files/pace.h"
#include "files/polite_disk.h"
#include "files/shredder.h"
#include "files/space.h"

namespace neap::io {
class Loop;
}

namespace neap::files {

struct Terms {
  Purpose purpose = Purpose::kFlush;
  Duration within{};  // With none it is due now, and never waits for a turn.
  // About how much it will do. It may do less or more.
  std::uint64_t write_bytes = 0;
  std::uint64_t read_bytes = 0;
  DbId db{};
  Priority priority = Priority::kRoutine;
};

// How long work may take that nobody is waiting for. The steps of a rewrite, shipping included, add
// up to a hundredth of the interval: the deadline outranks latency, and the scheduler needs the
// rest.
struct Unhurried {
  explicit constexpr Unhurried(Duration interval)
      : copy(interval / 100),
        build(copy * 4 / 10),
        free(copy * 2 / 10),
        flush(std::min<Duration>(copy / 20, 4s)) {}

  // For a file that was built on these terms.
  [[nodiscard]] static constexpr Duration ToShip(const Terms& built) {
    return built.within * 3 / 4;
  }

  Duration copy;   // For all of a replica's files to reach a new host, a clone or a backup.
  Duration build;  // For a job's output to be written,
  Duration free;   // and, once every replica has that, for its inputs to be freed.
  Duration flush;  // For a flush to be written. Its memory is wanted back soon.
};

class Errands;
class ErrandsHub;

// Its tasks may run side by side. It may outlive its Errands, though they may not.
class Errand : public internal::Linked {
 public:
  Errand(Errands& errands, const Terms& terms);

  // Sets aside room for all that it is to write. Fails as Space::Reserve does. A job may need far
  // less than it reads, so now and then one that doesn't fit is let try.
  Task<Result<>> Reserve();

  // The most that should be done in one turn, as things are now.
  [[nodiscard]] std::size_t piece_bytes() const;
  Task<> TurnToRead(std::size_t bytes);
  // Reads a stretch of any size, with a call of `read` for each turn that it takes.
  using Reader = std::function<Task<Result<Bytes>>(std::uint64_t offset, std::size_t size)>;
  Task<Result<Bytes>> ReadInTurns(std::uint64_t offset, std::size_t size, Reader read);
  // Draws on its room, and reserves more if that has run out.
  Task<Result<>> TurnToWrite(std::size_t bytes);

  // Its time counts from now, for work that had to queue before it could begin.
  void Restart();
  // Makes it due now, because somebody has begun to wait for it.
  void Hurry() { Hasten({}); }
  // Makes it due `within` that time, unless it is due sooner.
  void Hasten(Duration within);
  void set_priority(Priority priority) { terms_.priority = priority; }
  [[nodiscard]] Duration time_left() const;
  // The share of that which is for writing so many bytes.
  [[nodiscard]] Duration TimeToWrite(std::size_t bytes) const;
  [[nodiscard]] const Terms& terms() const { return terms_; }
  // It grows for as long as the errand gets anywhere, however slowly.
  [[nodiscard]] std::uint64_t turns() const { return turns_; }

 private:
  friend class Errands;
  class ErrandsHub;

  [[nodiscard]] bool paced() const;
  Task<> Turn(Duration base_time);

  Errands& errands_;
  Terms terms_;
  Space::Share room_;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t turns_ = 0;
  Uptime due_;
  Duration work_left_;  // At the base pace.
  Uptime spread_from_;  // What is left is spread evenly from here to `due_`.
};

using ErrandRef = std::shared_ptr<Errand>;

class Errands {
 public:
  Errands(io::Runtime& runtime, io::Disk& disk, std::size_t piece_bytes = kPieceBytes);
  ~Errands();

  // For a shard, on its `loop`, before any errand. From now on it shares the folder's room and pace
  // with the others, through `main`. Both last until the loops are stopped.
  void Join(io::Loop& loop, Errands& main);

  [[nodiscard]] ErrandRef Begin(const Terms& terms);
  // How long the unhurried errands that are under way need at their pace. It is zero while no
  // tenant is active. Work that could as well be done later should wait until this is short.
  [[nodiscard]] Duration backlog() const;
  // Whether one more rewrite could start now, and leave time to spare at the present pace.
  [[nodiscard]] bool has_room() const;
  // What the database's errands have yet to read and write, and its removed files have yet to free.
  [[nodiscard]] std::uint64_t BytesToGo(DbId db) const;
  // Makes all of the database's errands and removals due `within` that time, or sooner.
  void Hasten(DbId db, Duration within);
  // Makes those of its errands due now, because tenants are waiting for them.
  void Hurry(DbId db, Purpose purpose);

  [[nodiscard]] Shredder& shredder() { return shredder_; }
  [[nodiscard]] Pace& pace() { return pace_; }
  [[nodiscard]] Space& space() { return space_; }
  // Every change to the folder goes through this.
  [[nodiscard]] io::Disk& disk() { return disk_; }

 private:
  friend class Errand;
  friend class ErrandsHub;
  friend class ErrandsPort;

  void HastenHoldersOfRoom(Duration within);
  void HastenOwnHoldersOfRoom(Duration within);

  io::Runtime& runtime_;
  Pace pace_;
  Space space_;
  PoliteDisk disk_;
  Shredder shredder_;
  Uptime next_gamble_;
  internal::LinkedList<Errand> errands_;
  std::unique_ptr<ErrandsHub> hub_;
  std::unique_ptr<ErrandsPort> port_;
};

}  // namespace neap::files
