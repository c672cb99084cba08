// os/credentials.h: what proves that a process belongs to a cluster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace neap::os {

// The files of a credentials folder, which only its owner may read.
inline constexpr const char* kAuthorityFile = "ca.pem";  // Public: tenants and Prometheus use it.
inline constexpr const char* kCertificateFile = "cert.pem";
inline constexpr const char* kKeyFile = "key.pem";
inline constexpr const char* kSecretFile = "secret";         // Proves membership where TLS is off.
inline constexpr const char* kClusterIdFile = "cluster-id";  // Once the first secret is replaced.
// The operator's own, if there are any, which tenants are shown instead.
inline constexpr const char* kTenantsCertificateFile = "tenants-cert.pem";
inline constexpr const char* kTenantsKeyFile = "tenants-key.pem";
inline constexpr const char* kAuthorityKeyFile = "ca-key.pem";  // Only the authority has it.

// Makes a new cluster's certificate authority and secret in `folder`, unless it has them already.
Result<> CreateAuthority(const std::filesystem::path& folder);

// Writes into `folder` the credentials of a machine that goes by these host names or IP addresses.
// With no lifetime they never end.
Result<> IssueCredentials(const std::filesystem::path& authority,
                          const std::filesystem::path& folder,
                          const std::vector<std::string>& machine_names,
                          std::optional<Duration> lifetime = {});

// A process proves itself with the first, and accepts any.
Result<std::vector<std::string>> ReadSecrets(const std::filesystem::path& folder);
// The same for all of a cluster's credentials, and safe to show.
Result<std::uint64_t> ReadClusterId(const std::filesystem::path& folder);

// From the system's secure generator.
[[nodiscard]] std::string SecureRandomBytes(std::size_t size);

}  // namespace neap::os
