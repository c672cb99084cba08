// feed/source_times.h: learns when a source ran its commands, by asking it again and again how far
// it has got.
//
// Before Redis 7, a source passes on a time to live as a duration. That must count from when the
// source ran the command, and not from when it arrives here, which may be hours later.
#pragma once

#include <deque>
#include <vector>

#include "catalog/live_import.h"
#include "feed/api.h"
#include "io/network.h"
#include "io/runtime.h"

namespace neap::feed {

class SourceTimes {
 public:
  SourceTimes(io::Runtime& runtime, io::Network& network, catalog::SourceServer server);

  // For a piece of the stream. What lies before it is forgotten.
  [[nodiscard]] std::vector<Age> AgesOf(std::uint64_t offset, std::size_t size_bytes);

 private:
  struct Sample {
    std::uint64_t offset = 0;
    Uptime heard;
  };

  Task<> Run();
  Task<Result<>> AskUntilFailure();

  io::Runtime& runtime_;
  io::Network& network_;
  catalog::SourceServer server_;
  std::deque<Sample> samples_;  // Their offsets rise.
  Scope scope_;
};

}  // namespace neap::feed
