// log/log.h: one log for all of a host's databases, so that one sync commits many tenants.
//
// A record is opaque bytes for one database. Records lie in segments until the log frees those,
// having first written each database's state to a checkpoint file of its own.
// docs/formats/log.md describes the files.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "log/port.h"
#include "log/scouring.h"

namespace neap::log {

// It can be destroyed at any time, once the tasks that call it have been cancelled.
class Log final : public Port {
 public:
  struct Options {
    // The segments hold this much at most, which bounds the time that Open takes. Commits slow down
    // rather than pass it, unless rounds are failing. A small or nearly full disk lowers it.
    std::uint64_t max_bytes = 2 * std::uint64_t{kGiB};
    // Commits are never slowed for a lower limit than this, which one transaction could fill.
    std::uint64_t least_firm_bytes = 256 * kMiB;
  };

  Log(io::Runtime& runtime, files::Errands& errands, Owner& owner, Options options);

  // Comes first. All that it replays is durable on return, even after a failed sync last time.
  Task<Result<>> Open();
  // It rises for as long as Open gets on.
  [[nodiscard]] std::uint64_t opening_progress() const { return context_.read_at_open; }

  Lsn Append(DbId db, std::string_view record, std::optional<Instant> data_from,
             Duration keep_at_most, bool may_compress) override;
  // The same, for what Pack has made of it. `previous` is filled in.
  Lsn AppendPacked(Record record, Duration keep_at_most);

  [[nodiscard]] Lsn durable() const override { return context_.segments.durable(); }
  Task<> WaitDurable(Lsn lsn) override { return context_.WaitDurable(lsn); }
  [[nodiscard]] Duration stalled_for() const override { return context_.segments.stalled_for(); }
  [[nodiscard]] const SyncTimes& sync_times() const override {
    return context_.segments.sync_times();
  }
  // See SegmentWriter.
  [[nodiscard]] Signal& progress() { return context_.segments.progress(); }
  [[nodiscard]] Uptime let_go() const { return context_.segments.let_go(); }

  Task<Result<>> Scour(DbId db) override;
  Task<Result<>> Erase(DbId db) override;

  Task<Result<>> VerifyCheckpoint(DbId db) override;
  Task<Result<>> VerifySegments() override;
  // False if some of its files have been removed from under it. This reads none of them.
  Task<Result<bool>> Intact();
  // Writes the whole log anew from the owner's summaries, which rest on nothing that is on disk.
  Task<Result<>> Mend();
  // Why old records can't be freed at present.
  [[nodiscard]] Result<> freeing() const {
    return rounds_.trouble() ? scouring_.trouble() : rounds_.trouble();
  }

  Task<Result<>> RaiseFormat(Format format) override {
    return context_.segments.RaiseFormat(format);
  }
  [[nodiscard]] Format raised_format() const override { return context_.segments.least_format(); }

  // Call when the disk is short of space.
  void MakeRoom() { rounds_.Review(); }
  // The databases whose erasure has yet to end. After Open, those that a crash interrupted.
  [[nodiscard]] std::vector<DbId> Erasing() const;

  [[nodiscard]] SetAside& set_aside() override { return set_aside_; }
  void ShortenKeep(Duration keep_at_most) override { rounds_.ShortenKeep(keep_at_most); }
  [[nodiscard]] std::optional<Instant> OldestKnownData(DbId db) const override;
  [[nodiscard]] bool has_stray_bytes() const override { return context_.has_stray_bytes; }
  [[nodiscard]] Log& whole() override { return *this; }

 private:
  class Recovery;

  Task<> Announce();
  Task<Result<>> ReadBackSegments();
  Task<Result<>> MendAfter(Result<> verified);

  Context context_;
  Checkpoints checkpoints_;
  Rounds rounds_;
  Scouring scouring_;
  SetAside set_aside_{context_.disk};
  std::deque<std::pair<Lsn, Database*>> unannounced_;
  Semaphore verifying_{1};
  Scope scope_;
};

}  // namespace neap::log
