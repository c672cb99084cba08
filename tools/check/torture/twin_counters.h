// tools/check/torture/twin_counters.h: two counters that many connections raise together, in
// pipelines of transactions, and read. It judges each answer as it comes.
#pragma once

#include <set>

#include "base/random.h"
#include "redis/client.h"

namespace neap::torture {

class TwinCounters {
 public:
  explicit TwinCounters(const std::string& name)
      : one_("!{" + name + "} one"), other_("!{" + name + "} other") {}

  // Sends one pipeline. It fails if the connection is of no more use.
  Task<Result<>> Ask(redis::Client& client, Random& random);
  [[nodiscard]] Result<> verdict() const { return verdict_; }

 private:
  Task<Result<>> Raise(redis::Client& client, std::int64_t times);
  // Returns their value, which must be `least` or more.
  std::int64_t Check(const redis::Reply& both, std::int64_t least);

  std::string one_;
  std::string other_;
  std::int64_t highest_ = 0;  // That anyone has been told.
  std::int64_t most_ = 0;     // The raises that were sent, less those that were refused.
  std::set<std::int64_t> given_;
  Result<> verdict_;
};

}  // namespace neap::torture
