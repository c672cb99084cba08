// os/client_identity.h: a certificate to show to a server that is no part of the cluster.
//
// It travels as PEM, after the authorities that io::Network::DialOutside is given: first the
// private key, and then its chain.
#pragma once

#include <openssl/ssl.h>

#include <string>

#include "base/result.h"

namespace neap::os {

// What to append to the authorities. Both are PEM, and may be one text. kInvalid unless they match.
[[nodiscard]] Result<std::string> MakeClientIdentity(const std::string& key,
                                                     const std::string& chain);

// Has the context show the identity, if the text ends with one. Returns the authorities.
[[nodiscard]] std::string TakeClientIdentity(SSL_CTX& context, const std::string& pem);

}  // namespace neap::os
