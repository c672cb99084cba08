// log/database.h: where one database's records lie, and how far its checkpoint stands for them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "log/log_format.h"

namespace neap::log {

class Database {
 public:
  // Its records in one segment.
  struct Stretch {
    std::uint64_t segment = 0;
    std::optional<Instant> data_from;
    std::vector<Extent> extents;     // In order. Empty if the segment is of format 1.
    std::uint64_t wiping_bytes = 0;  // About what overwriting them would cost the disk.
  };

  // Extents that are no further apart than this are overwritten together.
  static constexpr std::uint64_t kNearBytes = 16 * kKiB;

  explicit Database(DbId db) : id(db) {}

  // Each is in the same segment as the one before, or in a later one.
  void Place(const Placed& placed, std::optional<Instant> data_from);
  // Its records in segments before this one are durably gone.
  void ForgetBefore(std::uint64_t segment);
  [[nodiscard]] const std::vector<Stretch>& stretches() const { return stretches_; }

  // The least data_from that is on disk, anywhere.
  [[nodiscard]] std::optional<Instant> OldestData() const;
  // What its next record names as the one before.
  [[nodiscard]] Lsn previous() const { return erased ? 0 : last; }

  // A summary would now differ from its last.
  void Touch() { ++version_; }
  [[nodiscard]] bool changed() const { return saved_ < version_; }
  // It is owed a checkpoint until one is durable that has every change so far.
  void Owe() { owed_ = version_; }
  [[nodiscard]] bool owed() const { return saved_ < owed_; }

  // A new checkpoint is begun, and then is durable. One at a time, but it may be given up.
  void OnSummarized(std::optional<Instant> data_from);
  void OnSaved();
  void OnCheckpointRemoved();

  const DbId id;
  Lsn last = 0;
  Lsn announced = 0;  // durable() at its last OnDurable.
  // The `last` of its checkpoint, or less if a failed rename took effect. Absent if it has none.
  std::optional<Lsn> checkpointed;
  bool checkpoint_is_large = false;
  bool erased = false;

 private:
  std::vector<Stretch> stretches_;
  std::uint64_t version_ = 0;
  std::uint64_t owed_ = 0;
  std::uint64_t summarized_ = 0;
  std::uint64_t saved_ = 0;

  // The least data_from in each place.
  std::optional<Instant> in_segments_;
  std::optional<Instant> in_checkpoint_;
  std::optional<Instant> in_replaced_;  // Earlier checkpoints, until their going is durable.
};

}  // namespace neap::log
