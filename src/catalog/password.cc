#include "catalog/password.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"

namespace neap::catalog {
namespace {

constexpr std::size_t kMostKnown = 65'536;
constexpr std::size_t kDigestBytes = 32;

// HMAC pads its key with zeros, so without an end mark "a" and "a\0" would be one password.
std::string KeyOf(std::string_view password) { return fmt::format("{}.", password); }

const unsigned char* BytesOf(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string Digest(std::string_view password, std::string_view salt, std::uint32_t rounds) {
  const std::string key = KeyOf(password);
  std::array<unsigned char, kDigestBytes> digest{};
  NEAP_CHECK(PKCS5_PBKDF2_HMAC(key.data(), static_cast<int>(key.size()), BytesOf(salt),
                               static_cast<int>(salt.size()), static_cast<int>(rounds),
                               EVP_sha256(), digest.size(), digest.data()) == 1);
  return {digest.begin(), digest.end()};
}

bool SameInConstantTime(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace

std::string GeneratePassword() {
  std::array<unsigned char, 16> secret{};
  NEAP_CHECK(RAND_bytes(secret.data(), secret.size()) == 1);
  return fmt::format("{:02x}", fmt::join(secret, ""));
}

PasswordHash HashPassword(std::string_view password, std::uint32_t rounds, Random& random) {
  std::string salt = fmt::format("{:016x}", random.Next());
  std::string digest = Digest(password, salt, rounds);
  return {.salt = std::move(salt), .digest = std::move(digest), .rounds = rounds};
}

void ChangePassword(std::vector<PasswordHash>& passwords, PasswordHash next, Instant now,
                    Duration overlap) {
  for (PasswordHash& old : passwords) {
    old.until = std::min(old.until.value_or(Instant::max()), now + overlap);
  }
  std::erase_if(passwords, [&](const PasswordHash& old) {
    return old.until <= now || old.digest == next.digest;
  });
  passwords.insert(passwords.begin(), std::move(next));
}

void EndPasswords(std::vector<PasswordHash>& passwords) {
  if (passwords.empty()) return;
  passwords.resize(1);
  passwords.front().until = Instant{};
}

std::optional<PasswordHash> LatestPassword(const std::vector<PasswordHash>& passwords) {
  if (passwords.empty()) return std::nullopt;
  PasswordHash latest = passwords.front();
  latest.until.reset();
  return latest;
}

PasswordChecker::PasswordChecker(io::Runtime& runtime)
    : runtime_(runtime), hmac_(nullptr, EVP_MAC_CTX_free) {
  const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                          EVP_MAC_free);
  hmac_.reset(EVP_MAC_CTX_new(hmac.get()));
  std::string sha256 = "SHA256";
  const std::array settings = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, sha256.data(), 0),
      OSSL_PARAM_construct_end()};
  NEAP_CHECK(hmac_ && EVP_MAC_CTX_set_params(hmac_.get(), settings.data()) == 1);
}

// One round of PBKDF2 is one HMAC, of the salt and the number 1. OpenSSL's PBKDF2 spends several
// times as long as that on looking up its algorithms.
std::string PasswordChecker::QuickDigest(std::string_view password, std::string_view salt) {
  const std::string key = KeyOf(password);
  const std::string text = std::string(salt).append("\0\0\0\1", 4);
  std::array<unsigned char, kDigestBytes> digest{};
  NEAP_CHECK(EVP_MAC_init(hmac_.get(), BytesOf(key), key.size(), nullptr) == 1 &&
             EVP_MAC_update(hmac_.get(), BytesOf(text), text.size()) == 1 &&
             EVP_MAC_final(hmac_.get(), digest.data(), nullptr, digest.size()) == 1);
  return {digest.begin(), digest.end()};
}

Task<std::optional<PasswordHash>> PasswordChecker::Accepts(std::vector<PasswordHash> hashes,
                                                           std::string password,
                                                           std::optional<Instant> now) {
  for (const PasswordHash& hash : hashes) {
    if (hash.until && *hash.until <= now.value_or(runtime_.WallTime())) continue;
    if (co_await Matches(hash, password)) co_return hash;
  }
  co_return std::nullopt;
}

std::shared_ptr<Semaphore> PasswordChecker::LineFor(const PasswordHash& hash) {
  if (const auto found = lines_.find(hash.digest);
      found != lines_.end() && !found->second.expired()) {
    return found->second.lock();
  }
  std::erase_if(lines_, [](const auto& each) { return each.second.expired(); });
  const auto line = std::make_shared<Semaphore>(1);
  lines_[hash.digest] = line;
  return line;
}

Task<bool> PasswordChecker::Matches(const PasswordHash& hash, const std::string& password) {
  std::string quick = QuickDigest(password, hash.salt);
  if (hash.rounds <= 1) co_return SameInConstantTime(quick, hash.digest);

  // Those ahead in the queue may be about to learn this very password, so look again after it.
  std::shared_ptr<Semaphore> line;
  Semaphore::Permit first;
  Semaphore::Permit permit;
  if (!known_.contains(hash.digest)) {
    line = LineFor(hash);
    first = co_await line->Acquire();
  }
  if (!known_.contains(hash.digest)) permit = co_await stretching_.Acquire();
  if (const auto known = known_.find(hash.digest); known != known_.end()) {
    co_return SameInConstantTime(quick, known->second);
  }
  const bool matches = co_await io::Offload(runtime_, [hash, password] {
    return SameInConstantTime(Digest(password, hash.salt, hash.rounds), hash.digest);
  });
  if (matches) {
    if (known_.size() >= kMostKnown) known_.erase(known_.begin());
    known_.emplace(hash.digest, std::move(quick));
  }
  co_return matches;
}

}  // namespace neap::catalog
