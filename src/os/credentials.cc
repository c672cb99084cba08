#include "os/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "os/address.h"
#include "os/files.h"
#include "os/identity.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSecretBytes = 32;

// A machine that boots with a wrong clock must still be able to join, so that it can be reported.
constexpr const char* kValidFrom = "19700101000000Z";
constexpr const char* kNeverExpires = "99991231235959Z";  // RFC 5280, 4.1.2.5.

struct Extension {
  int id;
  std::string value;
};

// Signs it with `issuer`, or with its own key if that is null.
Result<Identity> MakeIdentity(const std::string& name, const std::vector<Extension>& extensions,
                              const Identity* issuer, std::optional<Duration> lifetime = {}) {
  Identity made{Key(EVP_EC_gen("P-256")), Certificate(X509_new())};
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  std::uint64_t serial = 0;
  bool ok =
      RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      X509_set_pubkey(certificate, made.key.get()) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidFrom) == 1 &&
      (lifetime ? X509_gmtime_adj(X509_getm_notAfter(certificate), *lifetime / 1s) != nullptr
                : ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kNeverExpires) == 1) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) == 1;

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    ok = ok && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  if (ok && X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0) return made;
  return Fail(ErrorKind::kInvalid, "cannot make a certificate: {}", TakeOpenSslError());
}

Result<> WritePem(const fs::path& path, const auto& print) {
  const Bio memory(BIO_new(BIO_s_mem()));
  NEAP_CHECK(print(memory.get()) == 1);
  return WritePrivateFile(path, TextOf(memory));
}

Result<> Save(const Identity& identity, const fs::path& key, const fs::path& certificate) {
  NEAP_TRY(WritePem(key, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return WritePem(certificate,
                  [&](BIO* out) { return PEM_write_bio_X509(out, identity.certificate.get()); });
}

}  // namespace

Result<> CreateAuthority(const fs::path& folder) {
  // This file is written last, so an attempt that was cut off starts again.
  if (fs::exists(folder / kAuthorityFile)) return {};
  NEAP_TRY(CreatePrivateFolder(folder));
  NEAP_TRY(WritePrivateFile(folder / kSecretFile,
                            absl::BytesToHexString(SecureRandomBytes(kSecretBytes)) + "\n"));
  NEAP_LET(const Identity authority,
           MakeIdentity("Neap cluster " + absl::BytesToHexString(SecureRandomBytes(4)),
                        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                         {NID_key_usage, "critical,keyCertSign"},
                         {NID_subject_key_identifier, "hash"}},
                        nullptr));
  return Save(authority, folder / kAuthorityKeyFile, folder / kAuthorityFile);
}

Result<> IssueCredentials(const fs::path& authority, const fs::path& folder,
                          const std::vector<std::string>& machine_names,
                          std::optional<Duration> lifetime) {
  std::string names = "DNS:localhost,IP:127.0.0.1";
  for (const std::string& name : machine_names) {
    names += fmt::format(",{}:{}", IsIpAddress(name) ? "IP" : "DNS", name);
  }
  NEAP_LET(const Identity issuer,
           LoadIdentity(authority / kAuthorityKeyFile, authority / kAuthorityFile));
  NEAP_LET(const Identity member, MakeIdentity("Neap member",
                                               {{NID_basic_constraints, "critical,CA:FALSE"},
                                                {NID_key_usage, "critical,digitalSignature"},
                                                {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                {NID_authority_key_identifier, "keyid"},
                                                {NID_subject_alt_name, names}},
                                               &issuer, lifetime));
  NEAP_TRY(CreatePrivateFolder(folder));
  for (const char* shared : {kClusterIdFile, kAuthorityFile, kSecretFile}) {
    if (shared == kClusterIdFile && !fs::exists(authority / shared)) continue;
    NEAP_LET(const std::string text, ReadFile(authority / shared));
    NEAP_TRY(WritePrivateFile(folder / shared, text));
  }
  return Save(member, folder / kKeyFile, folder / kCertificateFile);
}

Result<std::vector<std::string>> ReadSecrets(const fs::path& folder) {
  NEAP_LET(const std::string text, ReadFile(folder / kSecretFile));
  std::vector<std::string> secrets = absl::StrSplit(text, '\n', absl::SkipWhitespace());
  for (std::string& secret : secrets) absl::StripAsciiWhitespace(&secret);
  const auto sound = [](const std::string& secret) { return secret.size() >= kSecretBytes; };
  if (!secrets.empty() && std::ranges::all_of(secrets, sound)) return secrets;
  return Fail(ErrorKind::kInvalid, "{} is too short to be the cluster's secret",
              (folder / kSecretFile).native());
}

Result<std::uint64_t> ReadClusterId(const fs::path& folder) {
  if (const fs::path file = folder / kClusterIdFile; fs::exists(file)) {
    NEAP_LET(const std::string text, ReadFile(file));
    if (std::uint64_t id = 0; absl::SimpleAtoi(text, &id)) return id;
    return Fail(ErrorKind::kInvalid, "{} does not hold a number", file.native());
  }
  NEAP_LET(const std::vector<std::string> secrets, ReadSecrets(folder));
  const std::string& secret = secrets.front();
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), digest.data());
  return boost::endian::load_big_u64(digest.data());
}

std::string SecureRandomBytes(std::size_t size) {
  std::string bytes(size, '\0');
  NEAP_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), size) == 1);
  return bytes;
}

}  // namespace neap::os
