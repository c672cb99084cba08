// files/space.h: a data folder's free space, and who may use it.
//
// The last of a disk is kept back for the work that frees it. From the bottom up: a margin that
// only the log uses; room to flush every unflushed write; room to rewrite the largest slice; and
// room for the writes that are on their way when tenants are stopped. New data stops above all of
// these, so a full host can still take deletes and reclaim them. The largest database stops sooner
// still, which leaves room for its neighbours.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "io/disk.h"
#include "io/runtime.h"

namespace neap::files {

class ErrandsPort;

// What bytes are for. Each may use the room that is kept for it and for those after it.
enum class Purpose : std::uint8_t {
  kLog,
  kFlush,  // And the repair of a file.
  kJob,    // A merge or a rewrite, which frees its inputs.
  kCopy,   // New to this host: a replica, a clone or a restore.
};

// It may be destroyed before its shares.
class Space {
  struct Ledger {
    std::uint64_t reserved_bytes = 0;
    std::uint64_t passing_bytes = 0;
    Signal changed;
    ErrandsPort* port = nullptr;  // On a shard that has a loop of its own.
  };

 public:
  // What the reserve must fit.
  struct Needs {
    std::function<std::uint64_t()> unflushed_bytes = [] { return 0; };
    std::function<std::uint64_t()> largest_slice_bytes = [] { return 0; };
    std::function<std::uint64_t()> largest_database_bytes = [] { return 0; };
    std::function<std::uint64_t()> databases = [] { return 0; };
  };

  // Bytes that count in one of the ledger's sums for as long as this lasts.
  class Share {
   public:
    Share(std::shared_ptr<Ledger> ledger, std::uint64_t Ledger::* sum)
        : ledger_(std::move(ledger)), sum_(sum) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { Set(0); }

    [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
    void Set(std::uint64_t bytes);

   private:
    friend class Space;

    std::shared_ptr<Ledger> ledger_;
    std::uint64_t Ledger::* sum_;
    std::uint64_t bytes_ = 0;
  };

  Space(io::Runtime& runtime, io::Disk& disk) : runtime_(runtime), disk_(disk) {}

  // For the main loop. From now on it keeps low() true to the disk, and calls `changed` when that,
  // spent() or ceiling_bytes() changes.
  void Watch(Needs needs, std::function<void()> changed);

  // Room that is set aside, and not yet written.
  [[nodiscard]] Share NewReservation() const { return {ledger_, &Ledger::reserved_bytes}; }
  // Bytes on the disk that are on their way in or out: a job's output until it is installed, and
  // its inputs from then until they are freed. They are the reserve in use, not a lack of one.
  [[nodiscard]] Share NewPassage() const { return {ledger_, &Ledger::passing_bytes}; }

  // Adds `bytes` to the reservation. If other work has the room it waits a while, and then fails
  // with kUnavailable. If there is no such room it fails with kSystem.
  Task<Result<>> Reserve(Share& reservation, Purpose purpose, std::uint64_t bytes);
  // How often that has failed.
  [[nodiscard]] std::uint64_t refusals() const { return refusals_; }
  void OnWrite(std::uint64_t bytes);

  // No database may grow past ceiling_bytes(), and whatever frees space is due now.
  [[nodiscard]] bool low() const { return low_; }
  // It is below the size of the largest database, and falls as the others use up their room. Zero
  // unless the disk is low.
  [[nodiscard]] std::uint64_t ceiling_bytes() const { return ceiling_bytes_; }
  // It is low, and half of the room for writes on their way has gone too. Above the ceiling, only
  // removals may use more.
  [[nodiscard]] bool spent() const { return spent_; }
  // How much new data it can take, once the work under way is done.
  [[nodiscard]] std::uint64_t spare_bytes() const;
  [[nodiscard]] std::uint64_t reserve_bytes() const {
    return ledger_->port != nullptr ? followed_.reserve_bytes : KeptFrom(Purpose::kCopy);
  }
  // As last measured.
  [[nodiscard]] const io::DiskSpace& measured() const { return measured_; }

 private:
  friend class ErrandsHub;
  friend class ErrandsPort;

  // What shards keep a copy of. See files/errands_port.h.
  struct State {
    io::DiskSpace measured;
    bool low = false;
    bool spent = false;
    std::uint64_t ceiling_bytes = 0;
    std::uint64_t spare_bytes = 0;
    std::uint64_t reserve_bytes = 0;
    std::uint64_t refusals = 0;
  };

  [[nodiscard]] State state() const;
  void Follow(const State& state);
  // Until a reservation of `held_bytes` may grow by `bytes`.
  Task<Result<>> AwaitRoom(const std::uint64_t& held_bytes, Purpose purpose, std::uint64_t bytes);
  [[nodiscard]] std::uint64_t NeighboursBytes() const;
  [[nodiscard]] std::uint64_t KeptFrom(Purpose purpose) const;
  [[nodiscard]] std::uint64_t FreeBytes() const;
  [[nodiscard]] std::uint64_t RoomFor(Purpose purpose) const;
  [[nodiscard]] std::uint64_t CeilingFor(std::uint64_t room_bytes) const;
  Task<> Measure();
  Task<> KeepMeasuring();

  io::Runtime& runtime_;
  io::Disk& disk_;
  Needs needs_;
  std::function<void()> changed_ = [] {};
  std::shared_ptr<Ledger> ledger_ = std::make_shared<Ledger>();

  io::DiskSpace measured_;
  std::optional<Uptime> measured_at_;
  std::uint64_t passing_when_measured_ = 0;
  std::uint64_t written_bytes_ = 0;  // Ever, or on a shard since it last reported.
  std::uint64_t written_when_measured_ = 0;
  std::uint64_t measure_after_bytes_ = 0;  // Of `written_bytes_`.
  std::uint64_t refusals_ = 0;
  bool low_ = false;
  bool spent_ = false;
  std::uint64_t ceiling_bytes_ = 0;
  State followed_;
  Signal measure_wanted_;
  Signal remeasured_;
  Scope scope_;
};

}  // namespace neap::files
