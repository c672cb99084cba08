#include "host/shards/usher.h"

#include "base/checksum.h"
#include "host/shards/descriptor_parts.h"
#include "redis/first_login.h"
#include "redis/limits.h"
#include "redis/parser.h"

namespace neap::host {
namespace {

constexpr std::size_t kMostSilentConnections = 32768;

bool MayBeHalfALogin(std::string_view input) {
  constexpr std::size_t kUsualLoginBytes = 512;
  if (input.size() >= kUsualLoginBytes) return false;
  redis::RequestParser parser;
  parser.Feed(input);
  return parser.Next(/*logged_in=*/false) == redis::RequestParser::Status::kIncomplete;
}

}  // namespace

struct Usher::Arrival final : io::Stream::Receiver {
  Arrival(Usher& owner, std::unique_ptr<io::Stream> accepted)
      : usher(owner), stream(std::move(accepted)), patience(owner.replicas_.context().runtime) {}

  [[nodiscard]] std::size_t appetite_bytes() const override {
    return redis::kMaxRequestBytesBeforeLogin;
  }
  void OnData(std::string_view bytes) override {
    input.append(bytes);
    // On another shard, its first write might wait for a link to be dialled, and so be late.
    if (MayBeHalfALogin(input)) return;
    usher.Pass(std::move(stream), std::move(input));
    End();
  }
  void OnClosed(const Error& /*why*/) override { End(); }
  void End() { usher.waiting_.erase(place); }

  Usher& usher;
  std::unique_ptr<io::Stream> stream;
  std::string input;
  io::Timer patience;
  std::list<Arrival>::iterator place;
};

Usher::Usher(replication::Replicas& replicas, Give give, std::size_t descriptors)
    : replicas_(replicas),
      give_(std::move(give)),
      parts_(std::make_unique<DescriptorParts>(descriptors, replicas.shards().count() + 1)) {}

Usher::~Usher() = default;

Result<> Usher::Listen(io::Network& network, const Address& address) {
  NEAP_LET(listener_, network.Listen(address, io::Audience::kTenants,
                                     std::bind_front(&Usher::OnAccepted, this)));
  return {};
}

void Usher::OnGone(std::uint32_t shard, std::uint64_t count) { parts_->SetGone(shard, count); }

void Usher::OnAccepted(std::unique_ptr<io::Stream> stream) {
  const std::size_t most = std::min(
      {parts_->RoomOf(replicas_.shards().main()), parts_->equal_part(), kMostSilentConnections});
  if (!waiting_.empty() && waiting_.size() >= most) waiting_.pop_front();
  Arrival& arrival = waiting_.emplace_back(*this, std::move(stream));
  arrival.place = std::prev(waiting_.end());
  arrival.patience.Set(redis::kLoginTime, [&arrival] { arrival.End(); });
  arrival.stream->Start(arrival);
}

// It is still among those that wait.
void Usher::Pass(std::unique_ptr<io::Stream> stream, std::string input) {
  const std::uint32_t shard = Choose(input);
  parts_->SetHeld(replicas_.shards().main(), waiting_.size() - 1);
  parts_->OnGiven(shard);
  give_(shard, std::move(stream), std::move(input), parts_->RoomOf(shard));
}

// A database that is not on this host has all its connections on one shard too, and so one share.
std::uint32_t Usher::Choose(std::string_view input) {
  const replication::Shards& shards = replicas_.shards();
  const std::optional<std::string> name = redis::GuessDatabase(input);
  if (!name) return unnamed_++ % shards.count();
  return shards.Of(replicas_.IdOf(*name).value_or(DbId{Checksum(*name)}));
}

}  // namespace neap::host
