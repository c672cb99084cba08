// io/dated.h: an accepted stream that can tell how long its input lay unread.
#pragma once

#include "base/time.h"

namespace neap::io {

// Input may wait to be accepted, or in line behind other streams', while its loop never stalls.
class Dated {
 public:
  // When what was read at that time may have come. It costs a system call, and may be asked on any
  // loop, wherever the stream is attached.
  [[nodiscard]] virtual Uptime CameAt(Uptime read_at, Uptime now) const = 0;

 protected:
  ~Dated() = default;
};

}  // namespace neap::io
