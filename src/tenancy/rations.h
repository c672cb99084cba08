// tenancy/rations.h: keeps each database that has a limit on operations within it.
#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace neap::tenancy {

struct Usage {
  // How many operations it is worth.
  [[nodiscard]] std::size_t Operations() const;

  std::size_t keys = 0;
  std::size_t read_bytes = 0;
  std::size_t written_bytes = 0;
};

class Rations {
 public:
  // A tenant may burst by this much of its rate, and then waits up to as long.
  static constexpr Duration kWindow = 500ms;
  // However heavy a request turns out to be, it costs no more of the rate than this.
  static constexpr Duration kMostCost = 5s;

  // How long the operations must wait. Fails if that is too long. A `per_s` of 0 is no limit.
  [[nodiscard]] Result<Duration> Spend(DbId db, std::uint64_t per_s, std::uint32_t operations,
                                       Uptime now);

  // Once the operations have run: spends whatever more their usage is worth, and returns it. If
  // that alone would get the next ones refused, it is on credit, and is paid from what the tenant
  // leaves unused. There is credit for one such request at a time.
  std::size_t Settle(DbId db, std::uint32_t operations, const Usage& usage);

  // For a partition whose share of a limit has changed. It owes as many operations as before.
  void ChangeRate(DbId db, std::uint64_t per_s, Uptime now);

  [[nodiscard]] std::size_t size() const { return spent_.size(); }

 private:
  struct Spent {
    std::uint64_t per_s = 0;
    Uptime until;  // When the operations admitted so far will have been earned.
    Duration on_credit{};
  };

  void Sweep(Uptime now);

  std::map<DbId, Spent> spent_;
  Uptime next_sweep_{};
};

}  // namespace neap::tenancy
