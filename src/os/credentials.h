// os/credentials.h: what proves that a process belongs to a cluster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace neap::os {

// The files of a credentials folder, which only its owner may read.
inline constexpr const char* kAuthorityFile = "ca.pem";  // Public: tenants and Prometheus use it.
inline constexpr const char* kCertificateFile = "cert.pem";
inline constexpr const char* kKeyFile = "key.pem";
inline constexpr const char* kSecretFile = "secret";  // Proves membership where TLS is off.

// Makes a new cluster's certificate authority and secret in `folder`, unless it has them already.
Result<> CreateAuthority(const std::filesystem::path& folder);

// Writes into `folder` the credentials of a machine that goes by these host names or IP addresses.
Result<> IssueCredentials(const std::filesystem::path& authority,
                          const std::filesystem::path& folder,
                          const std::vector<std::string>& machine_names);

Result<std::string> ReadSecret(const std::filesystem::path& folder);
// The same for all credentials from one authority, and safe to show.
Result<std::uint64_t> ReadFingerprint(const std::filesystem::path& folder);

// From the system's secure generator.
[[nodiscard]] std::string SecureRandomBytes(std::size_t size);

}  // namespace neap::os
