// os/identity.h: a private key and its certificate, as OpenSSL holds them.
#pragma once

#include <openssl/pem.h>

#include <filesystem>
#include <string>

#include "base/result.h"
#include "os/openssl.h"

namespace neap::os {

using Bio = Owned<BIO, BIO_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;

struct Identity {
  Key key;
  Certificate certificate;
};

// Of several certificates in the file, it takes the first.
inline Result<Identity> LoadIdentity(const std::filesystem::path& key_file,
                                     const std::filesystem::path& certificate_file) {
  const Bio key(BIO_new_file(key_file.c_str(), "r"));
  const Bio certificate(BIO_new_file(certificate_file.c_str(), "r"));
  if (key && certificate) {
    Identity loaded{Key(PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, nullptr)),
                    Certificate(PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr))};
    if (loaded.key && loaded.certificate) return loaded;
  }
  return Fail(ErrorKind::kInvalid, "cannot read {} and {}: {}", key_file.native(),
              certificate_file.filename().native(), TakeOpenSslError());
}

inline std::string TextOf(const Bio& memory) {
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

}  // namespace neap::os
