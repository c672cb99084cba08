#include "rpc/dialer.h"

namespace neap::rpc {
namespace {

constexpr Duration kIdleLimit = 30s;

}  // namespace

Task<Result<std::shared_ptr<Channel>>> Dialer::Reach(const Address& address, Duration limit) {
  Line& line = lines_[address];
  line.used = true;
  if (!line.channel || line.channel->closed() ||
      (line.channel->received_bytes() == 0 && runtime_.Now() - line.dialled >= kDialPatience)) {
    line.dialled = runtime_.Now();
    line.channel = std::make_shared<Channel>(
        runtime_, network_.Dial(address, io::Audience::kMembers), nullptr);
  }
  if (!sweep_.pending()) sweep_.Set(kIdleLimit, [this] { Sweep(); });

  std::shared_ptr<Channel> channel = line.channel;
  if (const Result<> greeted = co_await channel->Greeted(limit); !greeted) {
    co_return Fail(ErrorKind::kUnavailable, "cannot reach {}: {}", address,
                   greeted.error().message);
  }
  co_return channel;
}

void Dialer::Forget(const Address& address, const Channel& channel) {
  const auto found = lines_.find(address);
  if (found != lines_.end() && found->second.channel.get() == &channel) lines_.erase(found);
}

void Dialer::Sweep() {
  for (auto line = lines_.begin(); line != lines_.end();) {
    line = std::exchange(line->second.used, false) ? std::next(line) : lines_.erase(line);
  }
  if (!lines_.empty()) sweep_.Set(kIdleLimit, [this] { Sweep(); });
}

}  // namespace neap::rpc
