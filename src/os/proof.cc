#include "os/proof.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/check.h"
#include "os/credentials.h"

namespace neap::os {
namespace {

constexpr std::string_view kMagic = "neap member 1\n";
constexpr std::size_t kNonceBytes = 16;
constexpr std::size_t kHelloBytes = kMagic.size() + kNonceBytes;
constexpr std::size_t kProofBytes = 32;

// Each side sends a hello, and answers the other's with a proof that covers both.
class ProofGuard final : public Guard {
 public:
  ProofGuard(std::vector<std::string> secrets, Side side)
      : secrets_(std::move(secrets)), side_(side) {}

  Result<std::string_view> Unwrap(std::string_view wire, std::span<char> /*scratch*/,
                                  std::string& reply) override {
    if (established_) return wire;
    if (hello_.empty()) reply += hello_ = std::string(kMagic) + SecureRandomBytes(kNonceBytes);

    const bool had_hello = received_.size() >= kHelloBytes;
    const std::string_view taken = wire.substr(0, kHelloBytes + kProofBytes - received_.size());
    received_ += taken;
    if (!kMagic.starts_with(received_.substr(0, kMagic.size()))) {
      return Fail(ErrorKind::kInvalid,
                  "the other side is not a node's peer port, or its `tls` setting differs");
    }
    if (!had_hello && received_.size() >= kHelloBytes) reply += ProofBy(side_, secrets_.front());
    if (received_.size() < kHelloBytes + kProofBytes) return std::string_view();

    const Side other = side_ == Side::kDialer ? Side::kListener : Side::kDialer;
    const auto proven = [&](const std::string& secret) {
      return CRYPTO_memcmp(ProofBy(other, secret).data(), &received_[kHelloBytes], kProofBytes) ==
             0;
    };
    const auto secret = std::ranges::find_if(secrets_, proven);
    if (secret == secrets_.end()) {
      return Fail(ErrorKind::kInvalid, "the other side has another cluster's credentials");
    }
    voucher_ = *secret;
    established_ = true;
    return wire.substr(taken.size());
  }

  [[nodiscard]] bool established() const override { return established_; }
  [[nodiscard]] std::string voucher() const override { return voucher_; }
  Result<Bytes> Wrap(Bytes bytes) override { return bytes; }
  Bytes Farewell() override { return {}; }

 private:
  // It names the prover's side, so that one side's proof can't be played back as the other's.
  [[nodiscard]] std::string ProofBy(Side prover, const std::string& secret) const {
    const std::string theirs = received_.substr(0, kHelloBytes);
    const std::string message = (prover == Side::kDialer ? "dialer" : "listener") +
                                (side_ == Side::kDialer ? hello_ + theirs : theirs + hello_);
    std::string proof(kProofBytes, '\0');
    NEAP_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(),
                    reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                    reinterpret_cast<unsigned char*>(proof.data()), nullptr) != nullptr);
    return proof;
  }

  const std::vector<std::string> secrets_;
  const Side side_;
  std::string hello_;
  std::string received_;
  std::string voucher_;
  bool established_ = false;
};

}  // namespace

std::unique_ptr<Guard> MakeProofGuard(std::vector<std::string> secrets, Side side) {
  return std::make_unique<ProofGuard>(std::move(secrets), side);
}

}  // namespace neap::os
