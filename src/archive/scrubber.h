// archive/scrubber.h: reads back the objects that a database's newest moment needs, for its writer.
//
// It changes nothing in the store. The writer's next sweep takes what it found damaged for missing,
// and so has that uploaded again under other names.
#pragma once

#include <set>

#include "archive/vault.h"

namespace neap::archive {

// What a host's scrubbers share. Each permit is for one object.
struct ScrubTurns {
  static constexpr std::size_t kHurriedAtOnce = 16;

  Semaphore paced{2};
  Semaphore hurried{kHurriedAtOnce};
};

class Scrubber {
 public:
  // What the writer believes that the store has.
  struct Believed {
    replication::Position snapshot;
    replication::Position end;
    std::optional<MarkName> mark;
  };
  enum class Flaw : std::uint8_t { kNone, kInChain, kInMark };

  Scrubber(io::Runtime& runtime, ScrubTurns& turns, DbId db, std::uint64_t epoch);

  // Begins whatever is due: a pass about once an interval, or a sample.
  void Review(const Vault& vault, Duration interval, const Believed& believed);
  // Wants a pass that begins no sooner than `asked`, at full speed.
  void Hurry(Uptime asked);
  // Wants one of the parts that a new snapshot shares with earlier ones read, each in its turn.
  void SampleShared(const Snapshot& snapshot, const Stamp& own);

  // What it has found since the last call. The pass goes on once that is mended.
  [[nodiscard]] Flaw TakeFlaw() { return std::exchange(flaw_, Flaw::kNone); }
  // Takes out of a listing what is known to be damaged.
  void Strike(Contents& contents);
  void NoteLoss(std::string_view what);

  // Whether a pass that began no sooner has found all that it looked for.
  [[nodiscard]] bool PassedSince(Uptime time) const { return passed_ >= time; }
  // Empty unless one was noted since then.
  [[nodiscard]] std::string LossSince(Uptime time) const { return lost_ >= time ? loss_ : ""; }
  [[nodiscard]] const std::string& trouble() const { return trouble_; }
  [[nodiscard]] std::uint64_t objects_read() const { return objects_read_; }
  [[nodiscard]] std::uint64_t flaws() const { return pass_ ? pass_->flaws : 0; }

 private:
  struct Pass {
    Uptime began;
    bool hurried = false;
    std::uint64_t flaws = 0;
    std::set<std::string> sound;
  };
  using Unreadable = std::set<std::string>;

  void NoteSound(std::string name);
  Task<> Sample(Vault vault, PartName part);
  Task<> Run(Vault vault, Believed believed);
  Task<Result<Flaw>> CheckMark(const Vault& vault, MarkName mark);
  Task<Result<Flaw>> CheckChain(const Vault& vault, Believed believed);
  Task<Result<>> Read(const Vault& vault, std::vector<std::string> names, Unreadable& unreadable);

  io::Runtime& runtime_;
  ScrubTurns& turns_;
  DbId db_;
  Uptime waiting_since_;
  double share_of_interval_;  // Until the next pass.
  std::optional<Pass> pass_;
  std::optional<Uptime> passed_;
  std::optional<PartName> sample_;
  std::uint64_t samples_ = 0;
  std::uint64_t objects_read_ = 0;
  Duration rest_{};
  Uptime rest_until_;
  std::string trouble_;

  Flaw flaw_ = Flaw::kNone;
  std::set<PartName> damaged_parts_;
  std::set<SegmentName> damaged_segments_;
  std::string loss_;
  std::optional<Uptime> lost_;
  Scope scope_;
};

}  // namespace neap::archive
