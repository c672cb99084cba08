#include "archive/cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <array>
#include <memory>

#include "base/check.h"

namespace neap::archive {
namespace {

constexpr std::string_view kMagicAndVersion = "NA\x01";
constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kHeaderBytes = kMagicAndVersion.size() + kNonceBytes;

using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

unsigned char* Raw(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

const unsigned char* Raw(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

Context Begin(std::string_view key, std::string_view name, std::string_view object, bool encrypts) {
  std::array<unsigned char, kKeyBytes> own_key{};
  NEAP_CHECK(HMAC(EVP_sha256(), Raw(key), static_cast<int>(key.size()), Raw(name), name.size(),
                  own_key.data(), nullptr) != nullptr);
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  NEAP_CHECK(EVP_CipherInit(context.get(), EVP_aes_256_gcm(), own_key.data(),
                            Raw(object) + kMagicAndVersion.size(), encrypts ? 1 : 0) == 1);
  return context;
}

// False if the tag does not fit.
bool Run(const Context& context, std::string_view input, unsigned char* output) {
  int size = 0;
  NEAP_CHECK(EVP_CipherUpdate(context.get(), output, &size, Raw(input),
                              static_cast<int>(input.size())) == 1);
  return EVP_CipherFinal(context.get(), output + size, &size) == 1;
}

}  // namespace

std::string GenerateKey() {
  std::string key(kKeyBytes, '\0');
  NEAP_CHECK(RAND_bytes(Raw(key), kKeyBytes) == 1);
  return key;
}

Bytes Encrypt(std::string_view key, std::string_view name, std::string_view contents) {
  std::string object(kMagicAndVersion);
  object.resize(kHeaderBytes + contents.size() + kTagBytes);
  NEAP_CHECK(RAND_bytes(Raw(object) + kMagicAndVersion.size(), kNonceBytes) == 1);
  const Context context = Begin(key, name, object, true);
  NEAP_CHECK(Run(context, contents, Raw(object) + kHeaderBytes));
  NEAP_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes,
                                 Raw(object) + kHeaderBytes + contents.size()) == 1);
  return Bytes(std::move(object));
}

Result<Bytes> Decrypt(std::string_view key, std::string_view name, std::string_view object) {
  if (object.size() >= kHeaderBytes + kTagBytes && object.starts_with(kMagicAndVersion)) {
    std::string contents(object.size() - kHeaderBytes - kTagBytes, '\0');
    std::string tag(object.substr(object.size() - kTagBytes));
    const Context context = Begin(key, name, object, false);
    NEAP_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, Raw(tag)) == 1);
    if (Run(context, object.substr(kHeaderBytes, contents.size()), Raw(contents)))
      return Bytes(std::move(contents));
  }
  return Fail(ErrorKind::kDamaged,
              "the archive's object {} is damaged, or was written under another key", name);
}

}  // namespace neap::archive
