#include "os/signing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <openssl/pem.h>

// After pem.h, which it needs.
#include <openssl/cms.h>

#include <algorithm>

#include "os/credentials.h"
#include "os/identity.h"

namespace neap::os {
namespace {

using Message = Owned<CMS_ContentInfo, CMS_ContentInfo_free>;

constexpr std::size_t kBoundaryDigits = 32;

Bio Reading(std::string_view text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// S/MIME signs lines as if they ended in CRLF, so a file is sound with either kind of line end.
std::string LinesOf(const Bio& memory) { return absl::StrReplaceAll(TextOf(memory), {{"\r", ""}}); }

// All of a message that a reader could take for its words. Its boundary is random, so that is left
// out.
std::string WordsOf(std::string_view message) {
  constexpr std::string_view kBoundary = "boundary=\"----";
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (message.starts_with(kByteOrderMark)) message.remove_prefix(kByteOrderMark.size());
  std::string words(message);
  if (const std::size_t at = words.find(kBoundary); at != std::string::npos) {
    const std::string boundary = words.substr(at + kBoundary.size(), kBoundaryDigits);
    if (std::ranges::all_of(boundary, absl::ascii_isxdigit)) {
      words = absl::StrReplaceAll(words, {{boundary, ""}});
    }
  }
  std::erase_if(words, absl::ascii_isspace);
  return words;
}

// The signature covers one part of a message, and S/MIME ignores whatever is written around that.
bool HasNothingElse(std::string_view message, CMS_ContentInfo* signature, std::string_view text) {
  constexpr int kFlags = CMS_DETACHED | CMS_TEXT | CMS_REUSE_DIGEST;
  const Bio bare(BIO_new(BIO_s_mem()));
  return SMIME_write_CMS(bare.get(), signature, Reading(text).get(), kFlags) == 1 &&
         WordsOf(TextOf(bare)) == WordsOf(message);
}

}  // namespace

Result<std::string> SignText(const std::filesystem::path& credentials, std::string_view text) {
  constexpr int kFlags = CMS_DETACHED | CMS_STREAM | CMS_TEXT | CMS_NOSMIMECAP;
  NEAP_LET(const Identity signer,
           LoadIdentity(credentials / kKeyFile, credentials / kCertificateFile));
  const Bio in = Reading(text);
  const Bio out(BIO_new(BIO_s_mem()));
  const Message message(
      CMS_sign(signer.certificate.get(), signer.key.get(), nullptr, in.get(), kFlags));
  if (message && SMIME_write_CMS(out.get(), message.get(), in.get(), kFlags) == 1) {
    return LinesOf(out);
  }
  return Fail(ErrorKind::kInvalid, "cannot sign: {}", TakeOpenSslError());
}

Result<std::string> VerifyText(const std::filesystem::path& authority, std::string_view message) {
  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  if (X509_STORE_load_file(trusted.get(), authority.c_str()) != 1) {
    return Fail(ErrorKind::kInvalid, "cannot use {}: {}", authority.native(), TakeOpenSslError());
  }
  X509_STORE_set_flags(trusted.get(), X509_V_FLAG_NO_CHECK_TIME);
  X509_STORE_set_purpose(trusted.get(), X509_PURPOSE_SSL_CLIENT);

  BIO* detached = nullptr;
  const Message signature(SMIME_read_CMS(Reading(message).get(), &detached));
  const Bio content(detached);
  if (!signature) {
    return Fail(ErrorKind::kInvalid, "it has no whole signature: {}", TakeOpenSslError());
  }
  const Bio out(BIO_new(BIO_s_mem()));
  if (CMS_verify(signature.get(), nullptr, trusted.get(), content.get(), out.get(), CMS_TEXT) ==
      1) {
    std::string text = LinesOf(out);
    if (HasNothingElse(message, signature.get(), text)) return text;
    ERR_clear_error();
    return Fail(ErrorKind::kDamaged,
                "it has been changed since it was signed: there is text outside its signed part");
  }
  const bool foreign = ERR_GET_REASON(ERR_peek_last_error()) == CMS_R_CERTIFICATE_VERIFY_ERROR;
  ERR_clear_error();
  if (!foreign) return Fail(ErrorKind::kDamaged, "it has been changed since it was signed");
  return Fail(ErrorKind::kInvalid, "the authority in {} did not vouch for its signer",
              authority.native());
}

}  // namespace neap::os
