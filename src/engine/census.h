// engine/census.h: counts some families' keys as they were at one moment, over many requests.
//
// It pins their runs and memtables, and each request counts one more page of them, at its
// tenant's expense. Writers do not wait. Nor does a purge: the view is dropped, and the count
// starts again, when a file that only the view keeps is due to leave the disk. All who ask share
// one view at a time. See journal/bugs/12.2-a-count-of-many-moments.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "engine/accesses.h"
#include "engine/context.h"
#include "engine/memtable.h"
#include "engine/transaction.h"
#include "engine/tree.h"

namespace neap::engine {

class Census {
 public:
  using Families = std::vector<FamilyIndex>;
  struct Total {
    std::vector<Tally> families;
    Instant time{};
    Duration lag{};
    LogIndex index = 0;                      // It may be told once this entry has committed.
    Expiry first_to_expire = Expiry::max();  // Among the keys that it counted.
  };
  // It names the views that were taken after some request came.
  struct Ticket {
    std::uint64_t epoch = 0;
    std::uint64_t view = 0;
  };

  // `writers` is held by whoever holds writers off.
  Census(const Context& context, const Memtables& memtables, Tree& tree, Accesses& accesses,
         Semaphore& writers)
      : context_(context),
        memtables_(memtables),
        tree_(tree),
        accesses_(accesses),
        writers_(writers),
        patrol_(context.shared.runtime) {}

  // The first ticket of a request that comes now, if `text` is empty or from another primary.
  [[nodiscard]] Result<Ticket> Parse(std::string_view text) const;
  [[nodiscard]] static std::string TextOf(Ticket ticket);
  // Does a bounded amount of work. Absent if it must be called again.
  Task<Result<std::optional<Total>>> Advance(Families families, Ticket ticket, Meter& meter);
  // Call it after each change to the tree or the settings.
  void YieldToPurge();
  // What it has counted so far may belong to another partition now.
  void OnSlotsChanged();

 private:
  // What is left to count of one slice.
  struct Part {
    std::size_t of = 0;  // Which of the families it is in.
    KeyRange keys;
    Runs runs;
    Instant purged_through{};
    bool needs_values = false;  // Its next key may have its expiry in its value.
  };
  struct Pinned {
    Families families;
    std::uint64_t number = 0;
    // If these two gain a later write to those families, they no longer serve.
    std::shared_ptr<Memtable> active;
    std::shared_ptr<Memtable> frozen;
    std::vector<Part> parts;  // The next is last.
    Total total;
    std::optional<Expiry> last_expired;
  };
  struct Finished {
    std::uint64_t number = 0;
    Total total;
  };

  [[nodiscard]] std::optional<Total> Find(const Families& families, Ticket ticket) const;
  Task<Result<>> Pin(const Families& families, Meter& meter);
  Task<Result<std::vector<Part>>> ListParts(const Families& families);
  // Of one slice. Returns how many entries it has visited.
  Task<Result<std::size_t>> CountPage(Meter& meter);
  void Finish();
  [[nodiscard]] bool HoldsUpPurge() const;
  void Patrol();

  const Context& context_;
  const Memtables& memtables_;
  Tree& tree_;
  Accesses& accesses_;
  Semaphore& writers_;

  Semaphore counting_{1};
  std::optional<Pinned> pinned_;
  std::uint64_t next_number_ = 0;
  bool must_copy_ = false;  // The active memtable changed under the last view.
  int drops_ = 0;           // For a purge, since a count last ended.
  Uptime asked_{};
  std::map<Families, Finished> finished_;  // The latest of each.
  io::Timer patrol_;
};

}  // namespace neap::engine
