// redis/used_keys.h: the keys that one run of a batch has really written, or would have.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

namespace neap::redis {

struct UsedKeys {
  // By hashes of their names and families. One may come several times.
  struct Set {
    absl::InlinedVector<std::uint64_t, 2> hashes;
    bool any = false;  // It doesn't name them, or has too many.
  };

  Set written;  // Also by a command that changed nothing, such as a DEL of an absent key.
  Set read;     // By scripts, which may have written nothing for what they found.
  bool script = false;
  // With both it may take something in two steps, as by LRANGE and LTRIM.
  bool removes = false;
  bool tells_data = false;
  bool resumed = false;  // It is a blocked client's later try.
  bool expired = false;  // That was given something from a key that has expired.
};

}  // namespace neap::redis
