// redis/round.h: several connections' small batches, joined into one.
//
// A round is forwarded, run, logged and confirmed as one transaction, so its members share those
// costs. They share no failure: one that fails, or would make the others wait, is *left*. It then
// has had no effect, and is for its host to run alone.
//
// Its commands are each member's Batch. Its result is each
// member's, after its size in four bytes, and then a footer. That of a member that was left is
// empty.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "redis/backend.h"

namespace neap::redis {

inline constexpr std::size_t kMostRoundMembers = 64;

// Lets those who are left go their way before the round has committed.
class Leavers {
 public:
  [[nodiscard]] virtual bool Has(std::size_t member) const = 0;
  // For good, even if the round is run again.
  virtual void Add(std::size_t member) = 0;

 protected:
  ~Leavers() = default;
};

// They must have given the same password.
[[nodiscard]] Batch JoinIntoRound(std::span<const Batch> members);
// Views of each member's result.
[[nodiscard]] Result<std::vector<std::string_view>> SplitRoundResult(std::string_view result,
                                                                     std::size_t members);
// For Execute.
[[nodiscard]] Result<> ExecuteRound(const Batch& round, engine::Transaction& transaction,
                                    std::string& out, Venue venue);

}  // namespace neap::redis
