#include "os/network.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/annex.h"
#include "os/doorstep.h"
#include "os/limits.h"
#include "os/loops.h"

namespace neap::os {
namespace {

constexpr int kAcceptsPerTurn = 64;
constexpr Duration kAcceptPause = 250ms;
constexpr Duration kDoorstepPause = 10ms;

// Of the files that a host keeps for its own work, at most a quarter.
std::size_t MostOnDoorstep() { return std::min<std::size_t>(OpenFileLimit() / 8, 1024); }

Result<Descriptor> Bind(const Address& address, io::Audience audience) {
  NEAP_LET(const HostPort parts, SplitAddress(address));
  std::optional<SocketAddress> local = ResolveLocally(parts);
  if (!local) {
    NEAP_LET(const auto found, Resolve(parts));
    const bool ipv4 = std::ranges::any_of(
        found, [](const SocketAddress& one) { return one.storage.ss_family == AF_INET; });
    local = ResolveLocally({ipv4 ? "0.0.0.0" : "::", parts.port});
  }
  Descriptor socket = OpenSocket(*local, audience);
  if (socket && bind(socket.get(), local->get(), local->size) == 0 &&
      listen(socket.get(), SOMAXCONN) == 0) {
    return socket;
  }
  if (errno != EADDRINUSE) return Refused("listen on", address);
  return Fail(ErrorKind::kSystem, "cannot listen on {}: the port is in use", address);
}

}  // namespace

class Network::Listener final : public io::Listener {
 public:
  Listener(Network& network, Descriptor socket, io::Audience audience, bool tls, Accept accept)
      : network_(network),
        socket_(std::move(socket)),
        audience_(audience),
        tls_(tls),
        accept_(std::make_shared<Accept>(std::move(accept))),
        watch_(network.shared_.runtime, socket_.get(), [this](std::uint32_t) { AcceptSome(); }),
        pause_(network.shared_.runtime) {
    watch_.Want(EPOLLIN);
  }

 private:
  void AcceptSome() {
    // The callback may destroy this listener, which leaves `accept` with one owner.
    const std::shared_ptr<Accept> accept = accept_;
    for (int i = 0; i < kAcceptsPerTurn && accept.use_count() > 1; ++i) {
      if (!doorstep_.MakeRoom()) return PauseFor(kDoorstepPause);
      Descriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) return errno == EAGAIN || errno == ECONNABORTED ? void() : Pause();
      failing_ = false;
      std::unique_ptr<Guard> guard = network_.keyring_->MakeGuard(tls_, audience_, Side::kListener);
      // The server of tenants counts its own guests.
      if (audience_ == io::Audience::kMembers)
        guard = doorstep_.Admit(socket.get(), std::move(guard));
      (*accept)(Connection::Accept(network_.shared_, std::move(socket), std::move(guard)));
      RunReady();
    }
  }

  // Out of descriptors, most likely. Callers wait in the backlog, and the loop must not spin on it.
  void Pause() {
    const Error why = Refused("accept", "a connection").value();
    if (!std::exchange(failing_, true)) spdlog::warn("{}", why.message);
    PauseFor(kAcceptPause);
  }

  void PauseFor(Duration time) {
    watch_.Want(0);
    pause_.Set(time, [this] { watch_.Want(EPOLLIN); });
  }

  Network& network_;
  const Descriptor socket_;
  const io::Audience audience_;
  const bool tls_;
  const std::shared_ptr<Accept> accept_;
  bool failing_ = false;
  Doorstep doorstep_{network_.shared_.runtime, MostOnDoorstep()};
  Watch watch_;
  io::Timer pause_;
};

Result<std::unique_ptr<Network>> Network::Open(Runtime& runtime, const Access& access) {
  NEAP_LET(Keyring keyring, Keyring::Open(access.credentials));
  return std::make_unique<Network>(runtime, access, std::move(keyring));
}

Network::Network(Runtime& runtime, Access access, Keyring keyring)
    : access_(std::move(access)),
      keyring_(std::make_shared<Keyring>(std::move(keyring))),
      shared_(runtime) {}

Network::Network(Runtime& runtime, const Network& main)
    : access_(main.access_), keyring_(main.keyring_), shared_(runtime) {}

Result<std::unique_ptr<io::Listener>> Network::Listen(const Address& address, io::Audience audience,
                                                      Accept accept) {
  NEAP_LET(Descriptor socket, Bind(access_.ListenAddress(address), audience));
  return std::make_unique<Listener>(*this, std::move(socket), audience, UsesTls(address, audience),
                                    std::move(accept));
}

std::unique_ptr<io::Stream> Network::Dial(const Address& address, io::Audience audience) {
  if (audience == io::Audience::kMembers) ++dials_.to_nodes;
  return Connection::Dial(shared_, address, audience,
                          keyring_->MakeGuard(UsesTls(address, audience), audience, Side::kDialer));
}

std::unique_ptr<io::Stream> Network::DialOutside(const Address& address,
                                                 const std::optional<std::string>& authorities) {
  const std::string host = SplitAddress(address).value_or(HostPort{}).host;
  return Connection::Dial(shared_, address, io::Audience::kTenants,
                          authorities ? MakeOutsideGuard(host, *authorities) : nullptr);
}

Result<std::unique_ptr<io::Loops>> Network::OpenLoops(std::size_t count) {
  return os::OpenLoops(shared_.runtime, *this, count);
}

Result<std::unique_ptr<io::Annex>> Network::OpenAnnex() {
  NEAP_LET(Runtime::Descriptors descriptors, Runtime::Descriptors::Open());
  return std::make_unique<Annex>(shared_.runtime, std::move(descriptors));
}

Network::Dialled Network::DialServer(const Address& address, bool tls) {
  ++dials_.to_servers;
  constexpr auto kMember = io::Audience::kMembers;
  auto guard = tls ? keyring_->MakeGuard(true, kMember, Side::kDialer) : nullptr;
  const Guard* const own = guard.get();
  return {Connection::Dial(shared_, address, kMember, std::move(guard)), own};
}

bool Network::UsesTls(const Address& address, io::Audience audience) const {
  const auto setting = audience == io::Audience::kMembers ? access_.tls : access_.client_tls;
  return setting.value_or(!IsLoopback(address));
}

Result<> CheckCanListen(const Address& address) {
  NEAP_TRY(Bind(address, io::Audience::kTenants));
  return {};
}

}  // namespace neap::os
