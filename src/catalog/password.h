// catalog/password.h: tenants' passwords, stored as salted PBKDF2-HMAC-SHA256.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/records.h"
#include "io/runtime.h"

namespace neap::catalog {

// Stretching helps only a password that can be guessed. A generated one has 128 random bits.
inline constexpr std::uint32_t kRoundsIfChosen = 4096;
inline constexpr std::uint32_t kRoundsIfGenerated = 1;

[[nodiscard]] std::string GeneratePassword();

// A salt must be unique but need not be secret, so any generator will do.
[[nodiscard]] PasswordHash HashPassword(std::string_view password, std::uint32_t rounds,
                                        Random& random);

// Makes `next` the password. The others work for `overlap` more, or less if they were to end.
void ChangePassword(std::vector<PasswordHash>& passwords, PasswordHash next, Instant now,
                    Duration overlap);

// For a drop. Ends them all, by any clock, but keeps the latest one's hash for a restore.
void EndPasswords(std::vector<PasswordHash>& passwords);
// The one that was set last, as if it had no end. Absent if it was not kept.
[[nodiscard]] std::optional<PasswordHash> LatestPassword(
    const std::vector<PasswordHash>& passwords);

// One for a host. Stretched hashes are computed off the loop, and only until the right password
// has been seen once.
class PasswordChecker {
 public:
  explicit PasswordChecker(io::Runtime& runtime);

  // The one that matches, if any does and is still good at `now`, or else by this machine's clock.
  Task<std::optional<PasswordHash>> Accepts(std::vector<PasswordHash> hashes, std::string password,
                                            std::optional<Instant> now = {});

 private:
  Task<bool> Matches(const PasswordHash& hash, const std::string& password);
  [[nodiscard]] std::shared_ptr<Semaphore> LineFor(const PasswordHash& hash);
  [[nodiscard]] std::string QuickDigest(std::string_view password, std::string_view salt);

  io::Runtime& runtime_;
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> hmac_;
  // A flood of logins takes no more of the background threads than this.
  Semaphore stretching_{4};
  // Tries at one hash wait here first, so that no more than one is ahead of another database's.
  std::map<std::string, std::weak_ptr<Semaphore>> lines_;
  // From a stretched digest to the one-round digest of the password that matched it.
  std::map<std::string, std::string> known_;
};

}  // namespace neap::catalog
