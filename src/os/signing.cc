#include "os/signing.h"

#include <absl/strings/str_replace.h>
#include <openssl/pem.h>

// After pem.h, which it needs.
#include <openssl/cms.h>

#include "os/credentials.h"
#include "os/identity.h"

namespace neap::os {
namespace {

using Message = Owned<CMS_ContentInfo, CMS_ContentInfo_free>;

Bio Reading(std::string_view text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// S/MIME signs lines as if they ended in CRLF, so a file is sound with either kind of line end.
std::string LinesOf(const Bio& memory) { return absl::StrReplaceAll(TextOf(memory), {{"\r", ""}}); }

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
    return LinesOf(out);
  }
  const bool foreign = ERR_GET_REASON(ERR_peek_last_error()) == CMS_R_CERTIFICATE_VERIFY_ERROR;
  ERR_clear_error();
  if (!foreign) return Fail(ErrorKind::kDamaged, "it has been changed since it was signed");
  return Fail(ErrorKind::kInvalid, "the authority in {} did not vouch for its signer",
              authority.native());
}

}  // namespace neap::os
