// tenancy/window.h: bounds the bytes that one tenant has in a queue which it shares with others.
#pragma once

#include <cstddef>

#include "base/sync.h"

namespace neap::tenancy {

// Whatever enters while it is open may overfill it, so that no size is too large. It must outlive
// its places.
class Window {
 public:
  class Place {
   public:
    Place(Window& window, std::size_t bytes) : window_(window), bytes_(bytes) {
      window_.bytes_ += bytes_;
    }
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      window_.bytes_ -= bytes_;
      window_.left_.NotifyAll();
    }

   private:
    Window& window_;
    std::size_t bytes_;
  };

  [[nodiscard]] bool open(std::size_t limit_bytes) const {
    return bytes_ < limit_bytes && line_.idle();
  }
  // Nobody else gets past until the caller lets go of the permit.
  // `limit_bytes` may change meanwhile, and is looked at whenever a place is given up.
  Task<Semaphore::Permit> AwaitOpen(const std::size_t& limit_bytes) {
    Semaphore::Permit first = co_await line_.Acquire();
    while (bytes_ >= limit_bytes) co_await left_.Wait();
    co_return first;
  }

 private:
  std::size_t bytes_ = 0;
  Semaphore line_{1};
  Signal left_;
};

}  // namespace neap::tenancy
