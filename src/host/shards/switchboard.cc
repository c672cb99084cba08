#include "host/shards/switchboard.h"

#include "base/rare.h"
#include "host/shards/destinations.h"
#include "io/crossing.h"

namespace neap::host {
namespace {

// The caller has a limit of its own, which does not come with its call.
constexpr Duration kPassingLimit = 24h;

Task<Result<Bytes>> Gather(const Destination& destination, Bytes request,
                           std::vector<Task<Result<Bytes>>> calls, Format format) {
  co_return destination.merge(request, co_await WhenAll(std::move(calls)), format);
}

}  // namespace

void Switchboard::Join(std::vector<Switchboard*> all) { all_ = std::move(all); }

void Switchboard::Attend(rpc::Handlers& handlers) {
  if (!shards_.several()) return;
  handlers.set_divert([this](rpc::Channel& channel, const rpc::Request& request) {
    return Divert(channel, request);
  });
}

bool Switchboard::Divert(rpc::Channel& channel, const rpc::Request& request) {
  const bool is_call = request.call != 0;
  const auto pass = [&](std::uint32_t index) { return To(index).PassOn(request, kPassingLimit); };
  const Destination& destination = DestinationOf(request.type);
  if (destination.to != Destination::To::kShards) {
    if (destination.to != Destination::To::kMainLoop || !is_call || shards_.on_main()) return false;
    Rare<"host: a shard passed a call to the main loop">();
    channel.AnswerWith(request, pass(shards_.main()));
    return true;
  }

  if (const std::optional<DbId> id = destination.about(request.body)) {
    if (shards_.Owns(*id)) return false;
    const bool needs_channel = destination.way == Destination::Way::kWithChannel;
    const bool bulk = destination.way == Destination::Way::kWithIdleChannel && shards_.on_main();
    if ((needs_channel || bulk) && channel.movable()) {
      Move(channel, request, shards_.Of(*id));
      return true;
    }
    // This loop's handler then refuses it.
    if (needs_channel || !is_call) return false;
    Rare<"host: a call was passed to its database's shard">();
    channel.AnswerWith(request, pass(shards_.Of(*id)));
    return true;
  }

  // Without a merge it is malformed, as its handler will find.
  if (destination.merge == nullptr || !is_call) return false;
  std::vector<Task<Result<Bytes>>> calls;
  calls.reserve(shards_.count());
  for (std::uint32_t index = 0; index < shards_.count(); ++index) calls.push_back(pass(index));
  channel.AnswerWith(request,
                     Gather(destination, request.body, std::move(calls), runtime_.format()));
  return true;
}

void Switchboard::Move(rpc::Channel& channel, const rpc::Request& request, std::uint32_t index) {
  Rare<"host: a channel moved to a shard">();
  channel.MoveOut(request, [this, index](std::unique_ptr<io::Stream> stream, rpc::Unread unread) {
    io::Move(shards_.loop(shards_.own()), shards_.loop(index), std::move(stream),
             [there = all_[index], unread = std::move(unread)](std::unique_ptr<io::Stream> moved) {
               there->server_->Take(std::move(moved), rpc::Channel::Origin::kMoved)->Resume(unread);
             });
  });
}

rpc::Channel& Switchboard::To(std::uint32_t index) {
  std::shared_ptr<rpc::Channel>& channel = inner_[index];
  // A malformed call that is passed on closes it.
  if (!channel || channel->closed()) {
    const auto accept = [there = all_[index]](std::unique_ptr<io::Stream> stream) {
      there->server_->Take(std::move(stream), rpc::Channel::Origin::kInside);
    };
    channel = std::make_shared<rpc::Channel>(
        runtime_, io::Connect(shards_.loop(shards_.own()), shards_.loop(index), accept), nullptr,
        rpc::Channel::Origin::kInside);
  }
  return *channel;
}

}  // namespace neap::host
