// tenancy/shares.h: what each tenant has of one host, whether it is connected to it or led by it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "tenancy/account.h"
#include "tenancy/intake.h"
#include "tenancy/turns.h"
#include "tenancy/window.h"

namespace neap::tenancy {

struct Share {
  Share(Turns& turns, std::shared_ptr<Treasury> treasury)
      : account(std::make_shared<Account>(turns.runtime(), std::move(treasury))), line(turns) {}

  std::shared_ptr<Account> account;
  Turns::Line line;
  Intake intake;
  // Its neighbours' requests, and heartbeats, wait behind these on the disk and on the links.
  Window uncommitted;  // Writes that it has logged.
  Window forwarded;    // Large batches on their way to its primary, and room for their replies.
};

// It must outlive the shares that it hands out.
class Shares {
 public:
  static constexpr std::size_t kDefaultMemoryBytes = 512 * kMiB;

  Shares(io::Runtime& runtime, std::size_t memory_bytes)
      : treasury_(std::make_shared<Treasury>(memory_bytes)), turns_(runtime) {}

  // One that nobody holds is forgotten after a while. `id` tells apart those of one name, since a
  // dropped database's clients may still be connected.
  [[nodiscard]] std::shared_ptr<Share> Of(const std::string& tenant, DbId id = {});
  [[nodiscard]] Turns::Line& guests() { return guests_; }

  [[nodiscard]] std::size_t held_bytes() const { return treasury_->held_bytes; }
  // The worst first, and no more than an operator would read.
  [[nodiscard]] std::vector<Shortage> Shortages() const;

 private:
  void Sweep();

  std::shared_ptr<Treasury> treasury_;
  Turns turns_;
  Turns::Line guests_{turns_, Turns::Line::Of::kGuests};
  absl::flat_hash_map<std::pair<std::string, DbId>, std::shared_ptr<Share>> by_tenant_;
  Uptime next_sweep_{};
};

}  // namespace neap::tenancy
