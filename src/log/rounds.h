// log/rounds.h: frees the log's segments, before their data is too old or they take too much room.
//
// A round starts a new segment, checkpoints each database that changed, and frees the segments
// before. One that has a deadline copies unflushed writes into the checkpoints. One that only makes
// room begins early, asks the databases to flush one by one, and checkpoints each just after.
#pragma once

#include <map>
#include <optional>

#include "log/attempts.h"
#include "log/checkpoints.h"

namespace neap::log {

class Rounds {
 public:
  Rounds(Context& context, Checkpoints& checkpoints, std::uint64_t max_bytes,
         std::uint64_t least_firm_bytes);

  // Never returns.
  Task<> Run();
  // One attempt at a round, before Run.
  Task<Result<>> RunOne();

  // Data that was logged at `logged` must be gone `keep_at_most` later.
  void KeepAtMost(Uptime logged, Duration keep_at_most);
  void ShortenKeep(Duration keep_at_most);
  // Call when the segments have grown.
  void OnGrowth();
  // Looks at how much room the disk has, and whether the segments are worth theirs.
  void Review();

  void Want(Duration within = kUnhurried);
  // Until a round that begins after this call has ended. It goes on after a failure.
  Task<Result<>> Await();
  Task<Result<>> AwaitCurrent() { return attempts_.AwaitCurrent(); }
  // About what the checkpoints of a round would cost now.
  [[nodiscard]] std::uint64_t CopyingBytes() const;
  // The next round checkpoints every database, in new files.
  void DistrustEverything();
  [[nodiscard]] Result<> trouble() const { return attempts_.trouble(); }

 private:
  struct Round {
    SegmentWriter::Boundary boundary;
    Uptime began;
    std::optional<Uptime> due;
  };
  // A database that a round is waiting for.
  struct Awaited {
    std::uint64_t unflushed_bytes = 0;  // When last seen.
    bool asked = false;
  };

  // The first is what the disk's size allows, and the second what its free space does.
  [[nodiscard]] std::uint64_t CeilingBytes() const;
  [[nodiscard]] std::uint64_t LimitBytes() const;
  void WantRoom();

  Task<Result<>> Begin();
  Task<Result<>> AwaitFlushes();
  void AskForFlushes(std::map<DbId, Awaited>& awaited, std::size_t of_all);
  [[nodiscard]] double Filled() const;
  [[nodiscard]] double Pressure() const;
  [[nodiscard]] Duration TimeLeft() const;
  [[nodiscard]] bool Late() const;
  Task<> PressWhileLate();
  Task<Result<>> FreeSegments();

  Context& context_;
  Checkpoints& checkpoints_;
  const std::uint64_t max_bytes_;
  const std::uint64_t least_firm_bytes_;

  std::optional<Uptime> data_since_;  // When the current segments first took tenant data.
  Uptime next_due_ = Uptime::max();
  io::Timer deadline_;

  std::uint64_t room_bytes_ = UINT64_MAX;  // That the disk can spare for the segments.
  Uptime grew_;
  std::uint64_t weight_when_grew_ = 0;
  Uptime last_began_;
  io::Timer review_;

  std::optional<Uptime> wanted_by_;
  bool room_wanted_ = false;
  bool distrusted_ = false;
  std::optional<Round> round_;
  Signal asked_;
  Attempts attempts_;
};

}  // namespace neap::log
