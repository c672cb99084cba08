#include "host/routing/cursor_search.h"

#include "base/rare.h"

namespace neap::host {
namespace {

constexpr Duration kAskLimit = 1s;

Task<Result<redis::Bookmark>> Answer(redis::Cursors& cursors, FindCursor request) {
  if (auto found = cursors.Use(request.id, request.family, request.cursor))
    co_return *std::move(found);
  co_return Fail(ErrorKind::kNotFound, "there is no such cursor");
}

}  // namespace

void ServeCursors(rpc::Handlers& handlers, redis::Cursors& cursors) {
  handlers.On<FindCursor>(
      [&cursors](rpc::Channel&, FindCursor request) { return Answer(cursors, request); });
}

Task<> FetchCursor(replication::Context& context, Switchboard& switchboard, redis::Cursors& cursors,
                   FindCursor request) {
  std::vector<Task<Result<redis::Bookmark>>> calls;
  if (redis::Cursors::MayHaveDrawn(context.self, request.cursor))
    calls = switchboard.AskOthers(request, kAskLimit);
  for (const auto& [name, node] : context.directory.nodes()) {
    if (node.role == catalog::Role::kHost && name != context.self &&
        redis::Cursors::MayHaveDrawn(name, request.cursor)) {
      calls.push_back(context.Call(name, request, kAskLimit));
    }
  }
  for (Result<redis::Bookmark>& found : co_await WhenAll(std::move(calls))) {
    if (!found) continue;
    Rare<"host: a cursor came from the host that drew it">();
    cursors.Save(request.id, *std::move(found));
  }
}

}  // namespace neap::host
