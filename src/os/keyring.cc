#include "os/keyring.h"

#include <spdlog/spdlog.h>

#include "os/credentials.h"
#include "os/files.h"
#include "os/proof.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookPause = 2s;

std::string TextOf(const fs::path& folder) {
  std::string text;
  for (const char* name : {kAuthorityFile, kCertificateFile, kKeyFile, kSecretFile,
                           kTenantsCertificateFile, kTenantsKeyFile}) {
    text += ReadFile(folder / name).value_or("unreadable");
  }
  return text;
}

}  // namespace

Result<Keyring::Keys> Keyring::Load(const fs::path& folder) {
  NEAP_LET(std::vector<std::string> secrets, ReadSecrets(folder));
  NEAP_LET(Tls members, Tls::Load(folder, kCertificateFile, kKeyFile));
  NEAP_TRY(members.CheckSignedByAuthority());
  std::optional<Tls> tenants;
  if (std::error_code ignored; fs::exists(folder / kTenantsCertificateFile, ignored)) {
    NEAP_LET(tenants, Tls::Load(folder, kTenantsCertificateFile, kTenantsKeyFile));
  }
  return Keys{std::move(members), std::move(tenants), std::move(secrets)};
}

Result<Keyring> Keyring::Open(const fs::path& folder) {
  std::string text = TextOf(folder);
  NEAP_LET(Keys keys, Load(folder));
  return Keyring(folder, std::move(text), std::move(keys));
}

Task<> Keyring::Follow(io::Runtime& runtime) {
  while (true) {
    co_await io::Sleep(runtime, kLookPause);
    std::string text = co_await io::Offload(runtime, [folder = folder_] { return TextOf(folder); });
    if (text == text_) continue;
    text_ = std::move(text);
    Result<Keys> keys = co_await io::Offload(runtime, [folder = folder_] { return Load(folder); });
    trouble_ = keys ? "" : keys.error().message;
    if (keys) {
      keys_ = std::move(*keys);
      spdlog::info("took up its new credentials");
    } else {
      spdlog::warn("keeping its earlier credentials: {}", trouble_);
    }
  }
}

std::unique_ptr<Guard> Keyring::MakeGuard(bool tls, io::Audience audience, Side side) const {
  const bool members = audience == io::Audience::kMembers;
  if (!tls) return members ? MakeProofGuard(keys_.secrets, side) : nullptr;
  const bool own = !members && side == Side::kListener && keys_.tenants;
  return (own ? *keys_.tenants : keys_.members).MakeGuard(side, audience);
}

io::CredentialsReport Keyring::Report() const {
  const Instant ends = keys_.members.ends();
  return {keys_.tenants ? std::min(ends, keys_.tenants->ends()) : ends, trouble_};
}

}  // namespace neap::os
