#include "os/tls.h"

#include "base/check.h"
#include "os/credentials.h"

namespace neap::os {
namespace {

// OpenSSL reads and writes the caller's buffers through this, so a session keeps none of its own.
struct Wire {
  std::string_view in;
  std::string* out = nullptr;

  static const BIO_METHOD* Method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "wire");
      BIO_meth_set_read(made, Read);
      BIO_meth_set_write(made, Write);
      BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return made;
    }();
    return method;
  }

  static int Read(BIO* bio, char* buffer, int size) {
    std::string_view& in = static_cast<Wire*>(BIO_get_data(bio))->in;
    BIO_clear_retry_flags(bio);
    if (in.empty()) {
      BIO_set_retry_read(bio);
      return -1;
    }
    const std::size_t count = in.copy(buffer, size);
    in.remove_prefix(count);
    return static_cast<int>(count);
  }

  static int Write(BIO* bio, const char* bytes, int size) {
    static_cast<Wire*>(BIO_get_data(bio))->out->append(bytes, size);
    return size;
  }
};

class TlsGuard final : public Guard {
 public:
  TlsGuard(SSL_CTX* context, Side side, int verify) : session_(SSL_new(context)) {
    BIO* bio = BIO_new(Wire::Method());
    NEAP_CHECK(session_ && bio != nullptr);
    BIO_set_data(bio, &wire_);
    BIO_set_init(bio, 1);
    SSL_set_bio(session_.get(), bio, bio);
    SSL_set_verify(session_.get(), verify, nullptr);
    (side == Side::kDialer ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  }

  Result<std::string_view> Unwrap(std::string_view wire, std::span<char> scratch,
                                  std::string& reply) override {
    wire_ = {wire, &reply};
    std::size_t filled = 0;
    std::size_t count = 0;
    while (SSL_read_ex(session_.get(), &scratch[filled], scratch.size() - filled, &count) == 1) {
      filled += count;
    }
    const int why = SSL_get_error(session_.get(), 0);
    if (why != SSL_ERROR_WANT_READ && why != SSL_ERROR_ZERO_RETURN) return Failed();
    established_ = established_ || SSL_is_init_finished(session_.get()) == 1;
    return std::string_view(scratch.data(), filled);
  }

  [[nodiscard]] bool established() const override { return established_; }
  [[nodiscard]] bool ended() const override {
    return (SSL_get_shutdown(session_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
  }

  Result<Bytes> Wrap(Bytes bytes) override {
    std::string records;
    records.reserve(bytes.size() +
                    (bytes.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1) * kRecordOverheadBytes);
    wire_ = {{}, &records};
    std::size_t count = 0;
    if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &count) != 1) return Failed();
    return Bytes(std::move(records));
  }

  Bytes Farewell() override {
    std::string alert;
    wire_ = {{}, &alert};
    if (SSL_shutdown(session_.get()) < 0) ERR_clear_error();
    return Bytes(std::move(alert));
  }

 private:
  static constexpr std::size_t kRecordOverheadBytes = 32;

  [[nodiscard]] Failure Failed() const {
    const std::string reason = TakeOpenSslError();
    if (SSL_get_verify_result(session_.get()) != X509_V_OK) {
      return Fail(ErrorKind::kInvalid, "the other side has another cluster's credentials");
    }
    return Fail(ErrorKind::kInvalid, "TLS failed: {}", reason);
  }

  Wire wire_;
  Owned<SSL, SSL_free> session_;
  bool established_ = false;
};

}  // namespace

Result<Tls> Tls::Load(const std::filesystem::path& credentials) {
  Tls tls;
  tls.context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = tls.context_.get();
  NEAP_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // AES-128 first: it is the fastest, and every byte of a rewrite passes through it twice.
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);

  const auto load = [&](const char* name, auto use, auto... format) -> Result<> {
    const std::filesystem::path path = credentials / name;
    if (use(context, path.c_str(), format...) == 1) return {};
    return Fail(ErrorKind::kInvalid, "cannot use {}: {}", path.native(), TakeOpenSslError());
  };
  NEAP_TRY(load(kAuthorityFile, SSL_CTX_load_verify_file));
  NEAP_TRY(load(kCertificateFile, SSL_CTX_use_certificate_chain_file));
  NEAP_TRY(load(kKeyFile, SSL_CTX_use_PrivateKey_file, SSL_FILETYPE_PEM));
  return tls;
}

std::unique_ptr<Guard> Tls::MakeGuard(Side side, io::Audience audience) const {
  const bool anyone = side == Side::kListener && audience == io::Audience::kTenants;
  return std::make_unique<TlsGuard>(
      context_.get(), side,
      anyone ? SSL_VERIFY_NONE : SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT);
}

}  // namespace neap::os
