// admin/waiting.h: watching the cluster do what an operation asked of it.
#pragma once

#include <optional>
#include <string>

#include "admin/survey.h"

namespace neap::admin {

// Fails with kNotFound if the database has been dropped.
[[nodiscard]] Result<> StillThere(const catalog::Database& record);

Task<bool> Answers(Cluster& cluster, NodeName host);

// Reads the record afresh, and asks its holders.
Task<Result<DatabaseView>> ViewNow(Cluster& cluster, DbId id);

// What the database has yet to do to be serving where it is wanted, apart from hosts that are
// away. A clause that changes as it gets further, and is empty at the end.
[[nodiscard]] std::string Outstanding(const DatabaseView& view);
// A remark to end a message with, which changes as paced work goes on. It may be empty.
[[nodiscard]] std::string BytesToGo(const DatabaseView& view);

// Until nothing is outstanding, and `primary`, if given, is the primary. Otherwise any member
// will do as primary while the preferred one is not to lead.
Task<Result<catalog::Database>> AwaitServing(Cluster& cluster, DbId id,
                                             std::optional<NodeName> primary = std::nullopt);

// Until no request can be served under an earlier record. The other members get a few seconds to
// learn of it too.
Task<Result<>> AwaitHeard(Cluster& cluster, catalog::Database record);

namespace internal {

template <class T>
Task<Result<T>> FailOnceSilent(Cluster& cluster, NodeName host) {
  do {
    co_await io::Sleep(cluster.runtime(), kQuickCall);
  } while (co_await Answers(cluster, host) || co_await Answers(cluster, host));
  co_return Fail(ErrorKind::kUnknown, "{} has stopped answering", host);
}

}  // namespace internal

// For calls whose length depends on the data. Use it with WhileAlive.
inline constexpr Duration kLongCall = std::chrono::days(7);

// Gives `task` as long as it needs, unless `host` stops answering or no progress is reported.
template <class T>
Task<Result<T>> WhileAlive(Cluster& cluster, NodeName host, Task<Result<T>> task) {
  return WhenEither(cluster.Patiently(host, std::move(task)),
                    internal::FailOnceSilent<T>(cluster, host));
}

}  // namespace neap::admin
