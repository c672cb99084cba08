#include "os/client_identity.h"

#include "base/check.h"
#include "os/tls.h"

namespace neap::os {
namespace {

using Text = Owned<BIO, BIO_free_all>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;

// How OpenSSL writes a key of any kind.
constexpr std::string_view kKeyLine = "-----BEGIN PRIVATE KEY-----";

Text Open(const std::string& pem) { return Text(BIO_new_mem_buf(pem.c_str(), -1)); }

Key ReadKey(const std::string& pem) {
  const auto no_passphrase = [](char*, int, int, void*) { return -1; };
  return Key(PEM_read_bio_PrivateKey(Open(pem).get(), nullptr, no_passphrase, nullptr));
}

std::vector<Certificate> ReadChain(const std::string& pem) {
  std::vector<Certificate> chain;
  const Text text = Open(pem);
  while (X509* const read = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr))
    chain.emplace_back(read);
  return chain;
}

}  // namespace

Result<std::string> MakeClientIdentity(const std::string& key, const std::string& chain) {
  const Key own = ReadKey(key);
  const std::vector<Certificate> certificates = ReadChain(chain);
  const bool match = own && !certificates.empty() &&
                     X509_check_private_key(certificates.front().get(), own.get()) == 1;
  ERR_clear_error();
  if (!own) return Fail(ErrorKind::kInvalid, "the key must be PEM, with no passphrase");
  if (!match) return Fail(ErrorKind::kInvalid, "the certificate must be PEM, and of that key");
  const Text text(BIO_new(BIO_s_mem()));
  NEAP_CHECK(
      PEM_write_bio_PrivateKey(text.get(), own.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1);
  for (const Certificate& each : certificates)
    NEAP_CHECK(PEM_write_bio_X509(text.get(), each.get()) == 1);
  std::string pem(BIO_ctrl_pending(text.get()), '\0');
  BIO_read(text.get(), pem.data(), static_cast<int>(pem.size()));
  return pem;
}

std::string TakeClientIdentity(SSL_CTX& context, const std::string& pem) {
  const std::size_t start = pem.rfind(kKeyLine);
  if (start == std::string::npos) return pem;
  const std::string identity = pem.substr(start);
  const std::vector<Certificate> chain = ReadChain(identity);
  if (chain.empty()) return pem;
  // If any of this fails, the server refuses the connection.
  SSL_CTX_use_certificate(&context, chain.front().get());
  SSL_CTX_use_PrivateKey(&context, ReadKey(identity).get());
  for (std::size_t i = 1; i < chain.size(); ++i) SSL_CTX_add1_chain_cert(&context, chain[i].get());
  return pem.substr(0, start);
}

}  // namespace neap::os
