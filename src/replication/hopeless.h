// replication/hopeless.h: tells a request that failed by its own size from one that may yet pass.
#pragma once

#include "replication/requests.h"
#include "replication/timing.h"
#include "tenancy/tab.h"

namespace neap::replication {

// What has failed by its own size alone would do so again, so its error becomes kInvalid.
[[nodiscard]] inline Error FinalIfHopeless(Error error, const tenancy::Tab& tab) {
  // Over half, so that two requests which have shared the loop are both told to try again.
  constexpr Duration kHopelessWork = kRequestLimit * 5 / 8;
  if (error.kind != ErrorKind::kUnavailable) return error;
  if (tab.outgrown()) return {ErrorKind::kInvalid, std::move(error.message)};
  if (error.message != kTooLong || tab.worked() < kHopelessWork) return error;
  return {ErrorKind::kInvalid,
          fmt::format("it is too much work to do in {} s; ask for less at once",
                      ToSeconds(kRequestLimit))};
}

}  // namespace neap::replication
