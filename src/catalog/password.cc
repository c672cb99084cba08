#include "catalog/password.h"

#include <fmt/format.h>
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

std::string Digest(std::string_view password, std::string_view salt, std::uint32_t rounds) {
  // HMAC pads its key with zeros, so without an end mark "a" and "a\0" would be one password.
  const std::string key = fmt::format("{}.", password);
  std::array<unsigned char, 32> digest{};
  NEAP_CHECK(PKCS5_PBKDF2_HMAC(key.data(), static_cast<int>(key.size()),
                               reinterpret_cast<const unsigned char*>(salt.data()),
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

Task<bool> PasswordChecker::Accepts(std::vector<PasswordHash> hashes, std::string password) {
  for (const PasswordHash& hash : hashes) {
    if (hash.until && *hash.until <= runtime_.WallTime()) continue;
    if (co_await Matches(hash, password)) co_return true;
  }
  co_return false;
}

Task<bool> PasswordChecker::Matches(const PasswordHash& hash, const std::string& password) {
  std::string quick = Digest(password, hash.salt, 1);
  if (hash.rounds <= 1) co_return SameInConstantTime(quick, hash.digest);

  // Those ahead in the queue may be about to learn this very password, so look again after it.
  Semaphore::Permit permit;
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
