// collections/arena.h: memory that lasts for one command, and is paid for.
#pragma once

#include <absl/container/inlined_vector.h>

#include <forward_list>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/meter.h"
#include "collections/scratch.h"

namespace neap::collections {

// If the meter refuses, it is starved, which its user must soon look at.
class Arena {
 public:
  explicit Arena(Meter& meter) : meter_(&meter) {}
  Arena(Arena&& other) noexcept
      : meter_(other.meter_),
        paid_bytes_(std::exchange(other.paid_bytes_, 0)),
        copies_(std::move(other.copies_)),
        shared_(std::move(other.shared_)) {}
  ~Arena() { meter_->Give(paid_bytes_); }

  // For memory that lies elsewhere.
  bool Pay(std::size_t bytes) {
    meter_->Spend(bytes);
    if (!meter_->Take(bytes)) return false;
    paid_bytes_ += bytes;
    return true;
  }
  std::string_view Keep(std::string_view text) {
    constexpr std::size_t kOverheadBytes = 64;
    if (text.empty()) return {};
    Pay(text.size() + kOverheadBytes);
    return copies_.emplace_front(text);
  }
  void Keep(Bytes bytes) {
    Pay(bytes.size());
    shared_.push_back(std::move(bytes));
  }

 private:
  Meter* meter_;
  std::size_t paid_bytes_ = 0;
  std::forward_list<ScratchString, ScratchAllocator<ScratchString>> copies_;
  absl::InlinedVector<Bytes, 4, ScratchAllocator<Bytes>> shared_;
};

}  // namespace neap::collections
