// os/tls.h: TLS with a cluster's credentials. A certificate is accepted if the cluster's authority
// signed it, whatever machine it names: all members are trusted alike.
//
// Members also offer each other a key made from the cluster's secret (RFC 8446, 2.2). If it is
// taken, no certificate is sent or checked, and those are most of a handshake's cost.
#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "io/network.h"
#include "os/guard.h"
#include "os/openssl.h"

namespace neap::os {

struct SharedKey {
  std::string name;  // Sent in the clear. It differs between clusters.
  std::string bytes;
};

class Tls {
 public:
  static Result<Tls> Load(const std::filesystem::path& credentials, std::string_view secret);

  // A listener always proves itself. A dialer is asked to only as a member.
  [[nodiscard]] std::unique_ptr<Guard> MakeGuard(Side side, io::Audience audience) const;

 private:
  std::unique_ptr<SharedKey> key_;  // The context points to it.
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace neap::os
