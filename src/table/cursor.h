// table/cursor.h: entries in key order, from a run, a memtable or a merge of several.
//
// Moving never waits. A cursor that has run out of loaded bytes is blocked until it is loaded:
//
//   for (;; cursor.Next()) {
//     if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
//     if (cursor.done()) break;
//     Use(cursor.entry());
//   }
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "base/task.h"
#include "table/entry.h"

namespace neap::table {

// A scan for keys may leave values empty, and so need not read the large ones.
enum class Contents : std::uint8_t { kKeys, kKeysAndValues };

class Cursor {
 public:
  Cursor() = default;
  Cursor(const Cursor&) = delete;
  Cursor& operator=(const Cursor&) = delete;
  virtual ~Cursor() = default;

  // Exactly one of these holds.
  [[nodiscard]] bool ready() const { return state_ == State::kReady || put_off(); }
  [[nodiscard]] bool blocked() const {
    return state_ == State::kBlocked || state_ == State::kFetching;
  }
  [[nodiscard]] bool done() const { return state_ == State::kDone; }

  // These three need a ready cursor. The entry is valid until the cursor moves.
  [[nodiscard]] const Entry& entry() const { return entry_; }
  virtual void Next() = 0;
  // Moves on to the first entry at or after `target`, which is greater than the present one.
  virtual void SkipTo(std::string_view target) = 0;

  // Makes a blocked cursor ready or done. After a failure it can only be destroyed.
  virtual Task<Result<>> Load() { co_return {}; }

  // A merge must not hold a large value from each of its runs at once. So it lets them put off
  // loading one: the cursor is then ready, but has only the key. Fetch blocks it on the rest.
  void AllowPuttingOff() { may_put_off_ = true; }
  [[nodiscard]] bool put_off() const { return state_ == State::kPutOff; }
  void Fetch() { state_ = State::kFetching; }

 protected:
  enum class State : std::uint8_t { kReady, kPutOff, kBlocked, kFetching, kDone };

  State state_ = State::kBlocked;
  bool may_put_off_ = false;
  Entry entry_;
};

}  // namespace neap::table
