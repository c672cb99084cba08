// os/tls.h: TLS with a cluster's certificates. A certificate is accepted if the cluster's authority
// signed it, whatever machine it names: all members are trusted alike.
#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/network.h"
#include "os/guard.h"
#include "os/openssl.h"

namespace neap::os {

class Tls {
 public:
  static Result<Tls> Load(const std::filesystem::path& credentials, const char* certificate_file,
                          const char* key_file);

  [[nodiscard]] Result<> CheckSignedByAuthority() const;
  // Each authority that it accepts, as Guard::voucher names it.
  [[nodiscard]] std::vector<std::string> Authorities() const;
  // Of its own certificate.
  [[nodiscard]] Instant ends() const;

  // A listener always shows its certificate. A dialer is asked for one only as a member.
  [[nodiscard]] std::unique_ptr<Guard> MakeGuard(Side side, io::Audience audience) const;

 private:
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

// For dialling a server that is no member: see io::Network::DialOutside.
[[nodiscard]] std::unique_ptr<Guard> MakeOutsideGuard(const std::string& host,
                                                      const std::string& pem);

}  // namespace neap::os
