// archive/unreadable.h: tells an object that the store can't read from a store that is failing.
#pragma once

#include "archive/vault.h"

namespace neap::archive {

// As `get`, but kDamaged too if it keeps failing while the label can be read. That is reason enough
// to upload something again, and none to delete it.
template <class Get>
std::invoke_result_t<Get> GetOrBlame(const Vault& vault, Get get) {
  constexpr int kRounds = 4;
  for (int round = 1;; ++round) {
    auto got = co_await get();
    if (got) co_return got;
    const ErrorKind kind = got.error().kind;
    if (kind != ErrorKind::kUnavailable && kind != ErrorKind::kUnknown) co_return got;
    if (!co_await vault.CheckLabel()) co_return got;
    if (round == kRounds) co_return Fail(ErrorKind::kDamaged, "{}", got.error().message);
  }
}

}  // namespace neap::archive
