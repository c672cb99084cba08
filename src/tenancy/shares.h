// tenancy/shares.h: what each tenant has of one host, whether it is connected to it or led by it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "tenancy/account.h"
#include "tenancy/intake.h"
#include "tenancy/traffic.h"
#include "tenancy/turns.h"
#include "tenancy/window.h"

namespace neap::tenancy {

struct Share {
  Share(Turns& turns, std::shared_ptr<Treasury> treasury)
      : account(std::make_shared<Account>(turns.runtime(), std::move(treasury))), line(turns) {}

  // `traffic`, with the work of its line.
  [[nodiscard]] Traffic AllTraffic() const;
  // Its traffic since the last call.
  BilledUsage TakeUsage();

  std::shared_ptr<Account> account;
  Turns::Line line;
  Intake intake;
  // Its neighbours' requests, and heartbeats, wait behind these on the disk and on the links.
  Window uncommitted;  // Writes that it has logged.
  Window forwarded;    // Large batches on their way to its primary, and room for their replies.

  Traffic traffic;
  // What its line was charged for each partition that this host leads, since that was last taken.
  std::map<DbId, std::uint64_t> partitions_work_ns;
  BilledUsage taken;
  std::uint64_t connections = 0;
};

// It must outlive the shares that it hands out.
class Shares {
 public:
  static constexpr std::size_t kDefaultMemoryBytes = 512 * kMiB;

  Shares(io::Runtime& runtime, std::size_t memory_bytes)
      : treasury_(std::make_shared<Treasury>(memory_bytes)), turns_(runtime) {}

  // One that nobody holds is forgotten a while after its usage is taken. `id` tells apart those of
  // one name, since a dropped database's clients may still be connected.
  [[nodiscard]] std::shared_ptr<Share> Of(const std::string& tenant, DbId id = {});
  // Null if there is none.
  [[nodiscard]] std::shared_ptr<Share> Find(DbId id) const;
  // By the tenant's name and id.
  [[nodiscard]] const auto& all() const { return by_tenant_; }
  [[nodiscard]] Turns::Line& guests() { return guests_; }
  // Nobody is billed for it.
  [[nodiscard]] Traffic& guests_traffic() { return guests_traffic_; }

  [[nodiscard]] std::size_t held_bytes() const { return treasury_->held_bytes; }
  // The worst first, and no more than an operator would read.
  [[nodiscard]] std::vector<Shortage> Shortages() const;

 private:
  void Sweep();

  std::shared_ptr<Treasury> treasury_;
  Turns turns_;
  Turns::Line guests_{turns_, Turns::Line::Of::kGuests};
  absl::flat_hash_map<std::pair<std::string, DbId>, std::shared_ptr<Share>> by_tenant_;
  absl::flat_hash_map<DbId, std::weak_ptr<Share>> by_id_;
  Traffic guests_traffic_;
  Uptime next_sweep_{};
};

}  // namespace neap::tenancy
