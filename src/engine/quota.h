// engine/quota.h: what a database may still write once it has reached `max_bytes`, or a disk is
// full.
#pragma once

#include "base/result.h"
#include "base/task.h"
#include "engine/attempt.h"
#include "engine/context.h"
#include "engine/flusher.h"
#include "engine/trace_weight.h"

namespace neap::engine {

// The keys of scripts, in the hidden family, begin with this. One that expires is only a cache of
// what EVAL sent, so at the limit it is renewed or left out, and never refused.
inline constexpr char kScriptMark = 's';

// Whether a Quota made it, on this host or another. Other writes may then be taken.
[[nodiscard]] bool IsRefusalForSpace(const Error& error);

class Quota {
 public:
  // What a worker stores as it takes a job or ends it: a lock, an event, a result.
  static constexpr std::size_t kMostNoteBytes = 8 * kKiB;

  Quota(const Context& context, const Memtables& memtables, const Tree& tree, Flusher& flusher)
      : context_(context), memtables_(memtables), tree_(tree), flusher_(flusher) {}

  // Whether Vet must see a transaction's writes. `grows` is as in Intent.
  [[nodiscard]] bool Limits(bool grows, std::size_t write_bytes);
  // Writes take space until what they replace is reclaimed. So at the limit a transaction loses the
  // range deletes that would delete nothing. A removal is always taken. One that stores no more, or
  // only what a worker or a command that can't grow must note, is taken while an allowance lasts.
  Task<Result<>> Vet(Attempt& attempt, bool grows);
  // Call it for every transaction, since a job may be taken just before the limit is reached.
  void OnLogged(const QueueWork& work);
  // The host whose full disk refuses growth, or did a moment ago. Near its limit a disk goes to and
  // fro, and a report must not miss that.
  [[nodiscard]] std::optional<NodeName> FullDisk() const;
  // What the limit leaves out of its files. They are weighed only once they reach it.
  [[nodiscard]] std::uint64_t exempt_bytes() const { return traces_.bytes(); }

 private:
  // How much of the allowance a kind of write may use up.
  struct Part {
    std::uint64_t quarters = 0;
    bool on_full_disk = true;
  };

  [[nodiscard]] std::uint64_t held_bytes() const {
    return tree_.own_bytes() + memtables_.memory_bytes();
  }
  // Whether files and unflushed writes together are at the limit. If so, it hurries their flush.
  [[nodiscard]] bool Reached();
  [[nodiscard]] bool AtLimit(std::size_t write_bytes) const;
  // A host that is short of space, unless the database would stay small enough for all of them.
  [[nodiscard]] std::optional<NodeName> WithoutRoomFor(std::size_t write_bytes) const;
  // The files may grow by this much while it is at the limit, and as much again may be unflushed.
  [[nodiscard]] std::uint64_t AllowanceBytes() const;
  // For a transaction that is no removal. Absent if it is new data.
  [[nodiscard]] std::optional<Part> PartFor(const QueueWork& work, bool grows,
                                            std::uint64_t more_bytes) const;
  // Takes the bytes out of the allowance, after a flush if need be.
  Task<bool> Allow(std::size_t bytes, Part part);
  [[nodiscard]] Failure Refusal() const;
  void NoteRefusal();

  const Context& context_;
  const Memtables& memtables_;
  const Tree& tree_;
  Flusher& flusher_;
  TraceWeight traces_{context_, tree_};
  std::optional<std::uint64_t> least_held_bytes_;  // Since it came to the limit.
  std::uint64_t allowed_bytes_ = 0;                // Since the flush through `allowed_after_`.
  LogIndex allowed_after_ = 0;
  std::optional<Uptime> job_taken_;                     // The last time.
  std::uint64_t fileable_bytes_ = kMostNoteBytes;       // Pops have made room for so many.
  std::optional<std::pair<NodeName, Uptime>> refused_;  // The last time, for a full disk.
  // When it took over from a primary whose pops it knows nothing of.
  std::optional<Uptime> inherited_ = context_.manifest.flushed_index > 0
                                         ? std::optional(context_.shared.runtime.Now())
                                         : std::nullopt;
};

}  // namespace neap::engine
