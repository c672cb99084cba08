// engine/editor.h: the one task that changes the manifest.
//
// Flushes and jobs hand it their work in any order, and nobody holds it while the pool works. It
// goes in rounds: all the results that are ready share one edit, all the rewrites that are waiting
// for their inputs share another, and then comes one other step, such as a flush. So neither side
// can starve the other.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/installer.h"
#include "engine/memtable.h"
#include "engine/tree.h"

namespace neap::engine {

// A rewrite's hold on its inputs. Nothing else replaces them while it lives, though a range delete
// may drop them.
class Reservation {
 public:
  // A slice as the rewrite found it.
  struct Held {
    SliceRef slice;
    schedule::SliceState state;
    Runs runs;
  };

  Reservation(const std::vector<SliceRef>& slices, Moment at);
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation();

  // Takes the runs that have come to lie on top of its inputs, too.
  void Extend(const Runs& runs);
  [[nodiscard]] Runs inputs() const;

  std::vector<Held> held;  // Adjacent. There may be none.
  Moment moment;           // The inputs have every write to those slices up to here.

 private:
  Runs later_;
};

class Editor {
 public:
  using Step = std::function<Task<Result<>>()>;

  Editor(const Context& context, const Memtables& memtables, Tree& tree)
      : context_(context), memtables_(memtables), tree_(tree) {}

  // The outputs must be open. Returns once they have committed, and fails if they never will.
  Task<Result<>> Install(Finished result);
  // Has the slices take in their unflushed writes and the top, so that every input is a file on all
  // replicas. Null if one has more than `most_keys` unflushed. Slices that have gone are left out.
  // A lone slice that was readied at `recent` or later is reserved as it is. The reservation's time
  // is `latest` at most.
  Task<Result<std::unique_ptr<Reservation>>> Reserve(std::vector<SliceRef> slices,
                                                     std::size_t most_keys, Instant recent,
                                                     Instant latest);
  // Runs `step` while nothing else changes the manifest, and no memtable is frozen.
  Task<Result<>> Run(Step step);

 private:
  struct Installing {
    Finished result;
    Promise<Result<>> done;
  };
  struct Reserving {
    std::vector<SliceRef> slices;
    std::size_t most_keys = 0;
    Instant recent{};
    Instant latest{};
    Promise<Result<std::unique_ptr<Reservation>>> done;
  };
  struct Running {
    Step step;
    Promise<Result<>> done;
  };

  void Wake();
  Task<> Work();
  Task<> InstallReady();
  // Those that are waiting, except any that must see what another does to the same slice.
  std::vector<Installing> TakeResults();
  Task<Result<>> InstallAll(const std::vector<Installing>& batch);
  Task<> ReserveAll(std::vector<Reserving> batch);
  Task<Result<>> Ready(Reserving& request);
  // Each slice's unflushed writes, by its bounds of this moment, unless they are too many.
  [[nodiscard]] std::optional<std::vector<Excerpt>> Unflushed(const Reserving& request) const;

  const Context& context_;
  const Memtables& memtables_;
  Tree& tree_;
  std::vector<Installing> installing_;
  std::vector<Reserving> reserving_;
  std::deque<Running> steps_;
  Scope scope_;
};

}  // namespace neap::engine
