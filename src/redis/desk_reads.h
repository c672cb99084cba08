// redis/desk_reads.h: a desk reads the blocks that its glances lack, and then glances afresh.
//
// It takes no view of an error, or of a read that is slow. Such a request goes to the loop, which
// meets the same trouble and knows what to do. See journal/cold-reads.md.
#pragma once

#include <cstddef>
#include <functional>
#include <utility>

#include "base/task.h"
#include "io/runtime.h"
#include "table/fetches.h"
#include "table/lookup.h"

namespace neap::redis {

// For the reads at the start of one client's input.
class DeskReads {
 public:
  // `held_bytes` counts for all of the desk's clients, and must outlive this.
  DeskReads(io::Runtime& runtime, std::size_t& held_bytes)
      : runtime_(runtime), desk_bytes_(held_bytes) {}
  DeskReads(const DeskReads&) = delete;
  DeskReads& operator=(const DeskReads&) = delete;
  ~DeskReads() { desk_bytes_ -= bytes_; }

  [[nodiscard]] table::GlanceDepth NextDepth();
  // After a glance that gave no answer. Returns whether another may do better, in which case
  // `then` is called once it is time for that.
  [[nodiscard]] bool Start(std::function<void()> then);
  [[nodiscard]] bool under_way() const { return under_way_; }
  // The reads have been answered, or left to the loop. `then` is not called after this.
  void Forget();

 private:
  Task<> Run(std::function<void()> then);
  Task<Result<>> Read(table::Fetches::Fetch& fetch);

  io::Runtime& runtime_;
  std::size_t& desk_bytes_;
  table::Fetches fetches_;
  std::size_t bytes_ = 0;
  int rounds_ = 0;
  bool under_way_ = false;
  Scope scope_;
};

}  // namespace neap::redis
