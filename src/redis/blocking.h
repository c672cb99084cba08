// redis/blocking.h: commands that wait for something to take, such as BLPOP.
//
// Such a command never waits on the primary. It finds nothing and says what it saw. The client's
// host then waits, with a read, until one of the keys has changed, and sends the command again. So
// each try is an ordinary write, which applies at most once, and a failover during the wait is
// like one during any read.
#pragma once

#include "redis/data_commands.h"

namespace neap::redis {

struct Session;

// In seconds, or in whole milliseconds. Zero is for ever. The error is a reply for the client.
[[nodiscard]] Result<Duration> ToTimeout(std::string_view text, const TimeUnit& unit = kSeconds);

// Ends a command that found nothing in these keys. Where it can't wait, its reply stands.
Task<Result<>> WaitFor(Call& call, Args keys, Duration timeout, bool takes = true);

// For a later try. A wait's place in the order may be dated well after it began.
[[nodiscard]] inline Instant WaitingSince(const Call& call) {
  return std::min(*call.resumed, call.looked.value_or(Instant::max()));
}

// Charges for finding, ordering and leaving a client's places, so that wide waits take turns with
// other tenants. One place is part of any command's cost.
void ChargeForPlaces(const Call& call, std::size_t places);

// The step that waits on the primary. A vigil of no length gives its place back.
Task<Result<>> AwaitChange(Call& call);

// A wait ends at once while some transaction holds writers off, and that one needs the loop to end.
inline constexpr Duration kLeastWait = 1ms;

struct Aside {
  Bytes reply;
  Footer footer;
};

// Runs a step that the host makes up for itself. It is no client's batch, so it does not count as
// an operation, and its time is nobody's latency.
Task<Result<Aside>> RunAside(Tenant& tenant, Access access, std::string_view step,
                             std::string argument);
Task<Result<Aside>> RunAside(Tenant& tenant, Batch batch, PartitionIndex partition = 0);
// Returns once one of the keys may differ from what was seen or has left that partition, or
// `seen.vigil.most` has passed.
Task<Result<>> AwaitChange(Tenant& tenant, const Blocked& seen, PartitionIndex partition = 0);
// Answers a command that may wait.
Task<> RunBlocking(Session& session, Access access, Args args);

}  // namespace neap::redis
