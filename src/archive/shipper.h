// archive/shipper.h: copies one database's log into the archive, for one epoch of its primary.
//
// Its segments make an unbroken chain. It never makes the log wait: once the replica has let go of
// a write that was not shipped, the chain is broken, and the next snapshot begins a new one.
#pragma once

#include <functional>

#include "archive/uploader.h"
#include "replication/replica.h"

namespace neap::archive {

// Gives a manifest the times of the replica, which leads.
using ImageOf = std::function<replication::Image(replication::Replica&, engine::Manifest)>;

[[nodiscard]] Failure Deposed();

class Shipper {
 public:
  Shipper(Uplink& uplink, const ImageOf& image_of, replication::Replica& replica,
          std::uint64_t series);

  // Where the chain ends.
  struct End {
    replication::Position position;  // As the store names it.
    LogIndex index = 0;              // The same in this replica's log.
    std::string object;              // Empty if that has yet to be stored.
    Instant moment{};                // Of the last segment that it has shipped.
  };
  // Null if there is no chain.
  [[nodiscard]] const End* end() const;
  // Tells this chain from earlier ones.
  [[nodiscard]] std::uint64_t chain() const { return chain_; }
  void Begin(End end);
  [[nodiscard]] std::uint64_t segments_shipped() const { return segments_shipped_; }
  // When it last offered the store a segment, unless that has been stored.
  [[nodiscard]] std::optional<Uptime> offered() const { return offered_; }

  // Those below need it. Whoever takes a snapshot holds it, so that a segment ends just there.
  Task<Semaphore::Permit> AwaitTurn() { return turn_.Acquire(); }
  // Ships the log up to an entry of this epoch, which has all that was acknowledged by that time of
  // day. It returns early if the chain breaks.
  Task<Result<>> Ship(const Vault& vault, LogIndex through, Instant moment);

  // Whether it still leads, and so no successor has had anything erased, or listed the folder. Ask
  // between reserving an object and filling it. This also commits the writes so far.
  Task<Result<>> Confirm();

  // What it has sent, or tried to. The caller resets it.
  struct Tally {
    Instant floor = Instant::max();
    std::size_t segments = 0;
  };
  [[nodiscard]] Tally& tally() { return tally_; }
  [[nodiscard]] const Tally& tally() const { return tally_; }

 private:
  [[nodiscard]] bool Leads() const;
  Task<LogIndex> Gather(LogIndex through, Segment& segment);
  Task<Result<Bytes>> OnceConfirmed(Bytes contents, Instant floor);

  Uplink& uplink_;
  const ImageOf& image_of_;
  replication::Replica& replica_;
  const replication::RecentLog& log_;
  std::uint64_t epoch_;
  std::uint64_t series_;
  std::uint64_t chain_ = 0;
  std::uint64_t segments_shipped_ = 0;
  std::optional<Uptime> offered_;
  End end_;
  Tally tally_;
  Semaphore turn_{1};
};

}  // namespace neap::archive
