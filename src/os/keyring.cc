#include "os/keyring.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/credentials.h"
#include "os/files.h"
#include "os/proof.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookPause = 2s;

// A link that leads nowhere is not, and nor is a file that can't be looked up.
bool IsAbsent(const fs::path& file) {
  std::error_code ignored;
  return fs::symlink_status(file, ignored).type() == fs::file_type::not_found;
}

std::string TextOf(const fs::path& folder) {
  std::string text;
  for (const char* name : {kAuthorityFile, kCertificateFile, kKeyFile, kSecretFile,
                           kTenantsCertificateFile, kTenantsKeyFile}) {
    text += ReadFile(folder / name).value_or(IsAbsent(folder / name) ? "absent" : "unreadable");
  }
  return text;
}

}  // namespace

// Takes nothing more from a member once its credentials have been withdrawn.
class Keyring::MemberGuard final : public Guard {
 public:
  MemberGuard(std::unique_ptr<Guard> guard, std::shared_ptr<Current> current)
      : guard_(std::move(guard)), current_(std::move(current)) {}

  Result<std::string_view> Unwrap(std::string_view wire, std::span<char> scratch,
                                  std::string& reply) override {
    Result<std::string_view> plain = guard_->Unwrap(wire, scratch, reply);
    if (!plain || !guard_->established()) return plain;
    if (accepted_at_ == current_->version || StillAccepted()) return plain;
    return Fail(ErrorKind::kUnknown,
                "the connection was made with credentials that have since been replaced");
  }
  [[nodiscard]] bool established() const override { return guard_->established(); }
  [[nodiscard]] std::optional<Instant> certificate_ends() const override {
    return guard_->certificate_ends();
  }
  [[nodiscard]] bool ended() const override { return guard_->ended(); }
  Result<Bytes> Wrap(Bytes bytes) override { return guard_->Wrap(std::move(bytes)); }
  Bytes Farewell() override { return guard_->Farewell(); }

 private:
  bool StillAccepted() {
    if (voucher_.empty()) voucher_ = guard_->voucher();
    const std::lock_guard lock(current_->mutex);
    const Keys& keys = current_->keys;
    if (std::ranges::count(keys.secrets, voucher_) == 0 &&
        std::ranges::count(keys.members.Authorities(), voucher_) == 0) {
      return false;
    }
    accepted_at_ = current_->version;
    return true;
  }

  std::unique_ptr<Guard> guard_;
  std::shared_ptr<Current> current_;
  std::uint64_t accepted_at_ = 0;
  std::string voucher_;
};

Result<Keyring::Keys> Keyring::Load(const fs::path& folder) {
  NEAP_LET(std::vector<std::string> secrets, ReadSecrets(folder));
  NEAP_LET(Tls members, Tls::Load(folder, kCertificateFile, kKeyFile));
  NEAP_TRY(members.CheckSignedByAuthority());
  std::optional<Tls> tenants;
  if (!IsAbsent(folder / kTenantsCertificateFile)) {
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
    // What failed may have been the reading, and not the files.
    if (text == text_ && Report().trouble.empty()) continue;
    text_ = std::move(text);
    Result<Keys> keys = co_await io::Offload(runtime, [folder = folder_] { return Load(folder); });
    const std::string trouble = keys ? "" : keys.error().message;
    const std::lock_guard lock(current_->mutex);
    const std::string earlier_trouble = std::exchange(current_->trouble, trouble);
    if (keys) {
      current_->keys = std::move(*keys);
      ++current_->version;
      spdlog::info("took up its new credentials");
    } else if (trouble != earlier_trouble) {
      spdlog::warn("keeping its earlier credentials: {}", trouble);
    }
  }
}

std::unique_ptr<Guard> Keyring::MakeGuard(bool tls, io::Audience audience, Side side) const {
  const std::lock_guard lock(current_->mutex);
  const Keys& keys = current_->keys;
  if (audience == io::Audience::kMembers) {
    return std::make_unique<MemberGuard>(
        tls ? keys.members.MakeGuard(side, audience) : MakeProofGuard(keys.secrets, side),
        current_);
  }
  if (!tls) return nullptr;
  const bool own = side == Side::kListener && keys.tenants;
  return (own ? *keys.tenants : keys.members).MakeGuard(side, audience);
}

io::CredentialsReport Keyring::Report() const {
  const std::lock_guard lock(current_->mutex);
  const Keys& keys = current_->keys;
  const Instant ends = keys.members.ends();
  return {keys.tenants ? std::min(ends, keys.tenants->ends()) : ends, current_->trouble};
}

}  // namespace neap::os
