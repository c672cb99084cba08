// replication/state.h: the states of a replica, and which may follow which.
#pragma once

#include <cstdint>

namespace neap::replication {

enum class State : std::uint8_t {
  // It has yet to read its record from the catalog. Its disk may be old, and remember a primary
  // that was deposed long ago, so it takes part in nothing.
  kUnconfirmed,

  // It is a member.
  kSeeking,  // It has no primary, and may stand for that itself.
  kFollowing,
  kLeading,

  // It is not, or has not been since it began to erase itself.
  kDismissed,  // It has all of its data still.
  kErasing,
  kRecalled,     // It was made a member again while it was erasing, which it must finish first.
  kWithdrawing,  // It has nothing, and is taking its name off the record.
  kGone,
};

// A replica has one role at a time, and seeks between any two. Nothing cuts an erasure short.
[[nodiscard]] constexpr bool MayFollow(State from, State to) {
  using enum State;
  switch (from) {
    case kUnconfirmed:
    case kRecalled:
      return to == kSeeking || to == kDismissed;
    case kSeeking:
      return to == kFollowing || to == kLeading || to == kDismissed;
    case kFollowing:
    case kLeading:
      return to == kSeeking;
    case kDismissed:
      return to == kErasing || to == kSeeking;
    case kErasing:
      return to == kWithdrawing || to == kRecalled;
    case kWithdrawing:
      return to == kGone || to == kSeeking;
    case kGone:
      return to == kWithdrawing || to == kSeeking;
  }
  return false;
}

}  // namespace neap::replication
