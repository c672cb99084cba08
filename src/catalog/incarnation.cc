#include "catalog/incarnation.h"

#include "base/rare.h"
#include "catalog/layout.h"

namespace neap::catalog {

io::Consensus::Item Appoint(Config& config, const Start& start) {
  config.appointed = {config.epoch, start.series, start.number};
  return {layout::kStarts + config.primary, layout::ToValue(start)};
}

bool Incarnation::AppointedIn(const Config& config) const {
  return own_ && !over_ &&
         config.appointed == Appointment{config.epoch, own_->series, own_->number};
}

Task<Result<>> Incarnation::Begin(std::optional<Start> previous, Address peer) {
  moved_ = moved_ || (previous && !previous->peer.empty() && previous->peer != peer);
  const Start before = previous.value_or(Start{.series = runtime_.random().Next()});
  Start own{before.series, before.number + 1, std::move(peer)};
  NEAP_CO_TRY(co_await catalog_.ReplaceStart(host_, std::move(previous), own));
  own_ = std::move(own);
  co_return {};
}

Task<Result<>> Incarnation::PutBack() {
  NEAP_CO_LET(const std::optional<Start> latest, co_await catalog_.LatestStart(host_));
  if (latest || !own_) co_return {};
  co_return co_await catalog_.ReplaceStart(host_, std::nullopt, *own_);
}

// A read that is under way may have begun before whatever the caller has just learned.
Promise<bool> Incarnation::NextRead() {
  if (!next_read_) next_read_.emplace();
  Promise<bool> read = *next_read_;
  if (scope_.empty()) scope_.Spawn(ReadWhileWanted());
  return read;
}

Task<> Incarnation::ReadWhileWanted() {
  while (next_read_) {
    const Promise<bool> read = *std::exchange(next_read_, std::nullopt);
    read.Set(co_await Read());
  }
}

Task<bool> Incarnation::Read() {
  if (!own_) co_return false;
  const Result<std::optional<Start>> read = co_await catalog_.LatestStart(host_);
  if (!read) co_return false;
  const std::optional<Start>& latest = *read;
  // A catalog that was lost, or has gone back, shows no start since this one.
  if (!latest || (latest->series == own_->series && latest->number <= own_->number)) co_return true;
  Rare<"catalog: a host found that it had been started again">();
  over_ = true;
  superseded_.Set({ErrorKind::kInvalid,
                   fmt::format("{} has been started again, at {}, so this process gives way", host_,
                               latest->peer)});
  co_return false;
}

}  // namespace neap::catalog
