// os/network.h: TCP, with the protection that each address and audience calls for.
#pragma once

#include <memory>
#include <string>

#include "io/network.h"
#include "os/access.h"
#include "os/connection.h"
#include "os/keyring.h"

namespace neap::os {

// It must outlive its listeners and streams.
class Network final : public io::Network {
 public:
  static Result<std::unique_ptr<Network>> Open(Runtime& runtime, const Access& access);
  Network(Runtime& runtime, Access access, Keyring keyring);
  // For a further loop of the same process.
  Network(Runtime& runtime, const Network& main);

  [[nodiscard]] Keyring& keyring() { return *keyring_; }

  // Given a host name, it listens on all interfaces: a machine's own name often means loopback.
  Result<std::unique_ptr<io::Listener>> Listen(const Address& address, io::Audience audience,
                                               Accept accept) override;
  std::unique_ptr<io::Stream> Dial(const Address& address, io::Audience audience) override;
  std::unique_ptr<io::Stream> DialOutside(const Address& address,
                                          const std::optional<std::string>& authorities) override;
  Result<std::unique_ptr<io::Loops>> OpenLoops(std::size_t count) override;
  void Adopt(io::Stream& stream) override { Connection::Adopt(shared_, stream); }
  Result<std::unique_ptr<io::Annex>> OpenAnnex() override;

  // To a server that is not a node, such as etcd. With TLS, both sides show their certificates.
  struct Dialled {
    std::unique_ptr<io::Stream> stream;
    const Guard* guard = nullptr;  // The stream's own. Null without TLS.
  };
  Dialled DialServer(const Address& address, bool tls);

  // Connections that it has begun. Each may cost both ends a handshake.
  struct Dials {
    std::uint64_t to_nodes = 0;
    std::uint64_t to_servers = 0;
  };
  [[nodiscard]] const Dials& dials() const { return dials_; }

 private:
  class Listener;

  [[nodiscard]] bool UsesTls(const Address& address, io::Audience audience) const;

  const Access access_;
  const std::shared_ptr<Keyring> keyring_;
  Dials dials_;
  Connection::Shared shared_;
};

// Fails as Listen would, with a port in use for one, but leaves the port free.
Result<> CheckCanListen(const Address& address);

}  // namespace neap::os
