#include "host/outcomes.h"

#include "io/patience.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

struct FindOutcome {
  static constexpr rpc::Type kType = 111;
  using Reply = Outcome;

  DbId db{};
  WriteTag tag;
};

}  // namespace

void OutcomeFinder::Serve(rpc::Handlers& handlers) {
  handlers.On<FindOutcome>(
      [this](rpc::Channel& /*channel*/, FindOutcome find) { return FindHere(find.db, find.tag); });
}

Task<Outcome> OutcomeFinder::Ask(NodeName host, DbId db, WriteTag tag) {
  replication::Context& context = replicas_.context();
  for (io::Patience patience(context.runtime, 10ms, replication::kTick);;
       co_await patience.Pause()) {
    const Result<Outcome> outcome =
        co_await (host == context.self
                      ? FindHere(db, tag)
                      : context.links.Call(host, FindOutcome{db, tag}, replication::kRequestLimit));
    if (outcome) co_return *outcome;
  }
}

Task<Result<Outcome>> OutcomeFinder::FindHere(DbId db, WriteTag tag) {
  using enum Outcome::Kind;
  // If only the link broke, the write may still be here. After this it can't be logged.
  if (call_backs_.Needed(db)) co_await call_backs_.Await(db);
  const Failure moved = Fail(ErrorKind::kUnavailable, "it is not the primary");
  replication::Primary* const primary = replicas_.PrimaryOf(db);
  if (primary == nullptr) co_return moved;
  // As a read, so that its log is the one that counts, and all that it inherited has committed.
  const replication::Store& store = replicas_.Find(db)->store();
  Outcome outcome;
  const auto look = [&](engine::Transaction& /*transaction*/) -> Task<Result<>> {
    const replication::Receipt* const receipt = store.receipts().Find(tag.request);
    if (receipt == nullptr) {
      outcome = {store.receipts().CompleteAfter(tag.after) ? kNotDone : kUnknown};
    } else if (receipt->index <= store.history().committed() && !receipt->result.empty() &&
               !receipt->right_until) {
      outcome = {kDone, receipt->result};
    } else {
      outcome = {};
    }
    co_return {};
  };
  NEAP_CO_LET(const replication::Served served, co_await primary->Serve({}, look));
  if (served != replication::Served::kDone) co_return moved;
  co_return outcome;
}

}  // namespace neap::host
