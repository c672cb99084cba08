#include "os/tls.h"

#include <mutex>

#include "base/check.h"
#include "os/address.h"
#include "os/client_identity.h"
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

Instant EndOf(const X509* certificate) {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end);
  return Instant(std::chrono::seconds(timegm(&end)));
}

// The time by which to judge certificates. A clock that has leapt past `own_end` would refuse every
// new connection while the open ones kept the node in office. So this counts on from the last
// reading that was before it, and comes to that end only as time really passes.
Instant JudgingTime(Instant own_end) {
  struct Reading {
    Instant wall;
    std::chrono::steady_clock::time_point at;
  };
  static std::mutex mutex;
  static std::optional<Reading> believed;  // It outlasts a change of credentials.
  const std::scoped_lock lock(mutex);
  const Reading now{std::chrono::floor<Duration>(std::chrono::system_clock::now()),
                    std::chrono::steady_clock::now()};
  if (now.wall <= own_end) believed = now;
  if (!believed) return now.wall;
  return std::min(now.wall, believed->wall + std::chrono::floor<Duration>(now.at - believed->at));
}

std::string Fingerprint(const X509* certificate) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  NEAP_CHECK(X509_digest(certificate, EVP_sha256(), reinterpret_cast<unsigned char*>(digest.data()),
                         nullptr) == 1);
  return digest;
}

class TlsGuard final : public Guard {
 public:
  TlsGuard(SSL_CTX* context, Side side, int verify, Instant time) : session_(SSL_new(context)) {
    BIO* bio = BIO_new(Wire::Method());
    NEAP_CHECK(session_ && bio != nullptr);
    BIO_set_data(bio, &wire_);
    BIO_set_init(bio, 1);
    SSL_set_bio(session_.get(), bio, bio);
    SSL_set_verify(session_.get(), verify, nullptr);
    X509_VERIFY_PARAM_set_time(SSL_get0_param(session_.get()),
                               std::chrono::system_clock::to_time_t(time));
    SSL_set_msg_callback(session_.get(), OnMessage);
    SSL_set_msg_callback_arg(session_.get(), this);
    (side == Side::kDialer ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  }

  // The other side is no member, so its certificate must name it.
  void ExpectOutsider(const std::string& host) {
    outside_ = true;
    NEAP_CHECK(SSL_set1_host(session_.get(), host.c_str()) == 1);
    if (!IsIpAddress(host)) SSL_set_tlsext_host_name(session_.get(), host.c_str());
  }

  Result<std::string_view> Unwrap(std::string_view wire, std::span<char> scratch,
                                  std::string& reply) override {
    wire_ = {wire, &reply};
    key_updates_ = 0;
    std::size_t filled = 0;
    std::size_t count = 0;
    while (SSL_read_ex(session_.get(), &scratch[filled], scratch.size() - filled, &count) == 1) {
      filled += count;
    }
    const int why = SSL_get_error(session_.get(), 0);
    if (key_updates_ > kMostKeyUpdates) {
      ERR_clear_error();
      return Fail(ErrorKind::kInvalid, "TLS failed: the other side changes its key too often");
    }
    if (why != SSL_ERROR_WANT_READ && why != SSL_ERROR_ZERO_RETURN) return Failed();
    established_ = established_ || SSL_is_init_finished(session_.get()) == 1;
    return std::string_view(scratch.data(), filled);
  }

  [[nodiscard]] bool established() const override { return established_; }
  [[nodiscard]] std::string voucher() const override {
    const STACK_OF(X509)* chain = SSL_get0_verified_chain(session_.get());
    const int length = sk_X509_num(chain);
    return length > 0 ? Fingerprint(sk_X509_value(chain, length - 1)) : "";
  }
  [[nodiscard]] bool open_to_all() const override {
    return SSL_get_verify_mode(session_.get()) == SSL_VERIFY_NONE;
  }
  [[nodiscard]] std::optional<Instant> certificate_ends() const override {
    const X509* const certificate = SSL_get0_peer_certificate(session_.get());
    return certificate == nullptr ? std::nullopt : std::optional(EndOf(certificate));
  }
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
  // In one read. Each costs as much as 10 KiB of data, and a real peer sends one in gigabytes.
  static constexpr int kMostKeyUpdates = 16;

  static void OnMessage(int sent, int /*version*/, int type, const void* bytes, std::size_t size,
                        SSL* /*session*/, void* self) {
    if (sent != 0 || type != SSL3_RT_HANDSHAKE || size == 0) return;
    if (*static_cast<const unsigned char*>(bytes) != SSL3_MT_KEY_UPDATE) return;
    TlsGuard& guard = *static_cast<TlsGuard*>(self);
    if (++guard.key_updates_ > kMostKeyUpdates) guard.wire_.in = {};
  }

  [[nodiscard]] Failure Failed() const {
    const std::string reason = TakeOpenSslError();
    const long verified = SSL_get_verify_result(session_.get());
    if (verified == X509_V_ERR_CERT_HAS_EXPIRED) {
      return Fail(ErrorKind::kInvalid, "the other side's certificate has ended, by this clock");
    }
    if (verified != X509_V_OK && outside_) {
      return Fail(ErrorKind::kInvalid, "its certificate is not trusted: {}",
                  X509_verify_cert_error_string(verified));
    }
    if (verified != X509_V_OK) {
      return Fail(ErrorKind::kInvalid, "the other side has another cluster's credentials");
    }
    return Fail(ErrorKind::kInvalid, "TLS failed: {}", reason);
  }

  Wire wire_;
  Owned<SSL, SSL_free> session_;
  bool established_ = false;
  bool outside_ = false;
  int key_updates_ = 0;
};

}  // namespace

Result<Tls> Tls::Load(const std::filesystem::path& credentials, const char* certificate_file,
                      const char* key_file) {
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
  NEAP_TRY(load(certificate_file, SSL_CTX_use_certificate_chain_file));
  NEAP_TRY(load(key_file, SSL_CTX_use_PrivateKey_file, SSL_FILETYPE_PEM));
  if (SSL_CTX_check_private_key(context) == 1) return tls;
  return Fail(ErrorKind::kInvalid, "cannot use {} with {}: {}", (credentials / key_file).native(),
              certificate_file, TakeOpenSslError());
}

// Whatever the time, since this machine's clock may be wrong.
Result<> Tls::CheckSignedByAuthority() const {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  NEAP_CHECK(X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context_.get()),
                                 SSL_CTX_get0_certificate(context_.get()), nullptr) == 1);
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(check.get()) == 1) return {};
  ERR_clear_error();
  return Fail(ErrorKind::kInvalid, "{} is not from an authority in {}", kCertificateFile,
              kAuthorityFile);
}

std::vector<std::string> Tls::Authorities() const {
  std::vector<std::string> authorities;
  const auto* const objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context_.get()));
  for (int i = 0; i < sk_X509_OBJECT_num(objects); ++i) {
    if (const X509* each = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, i))) {
      authorities.push_back(Fingerprint(each));
    }
  }
  return authorities;
}

Instant Tls::ends() const { return EndOf(SSL_CTX_get0_certificate(context_.get())); }

std::unique_ptr<Guard> Tls::MakeGuard(Side side, io::Audience audience) const {
  const bool anyone = side == Side::kListener && audience == io::Audience::kTenants;
  // Tenants may be shown a certificate that ends later, and they are asked for none.
  if (anyone) return std::make_unique<TlsGuard>(context_.get(), side, SSL_VERIFY_NONE, Instant{});
  return std::make_unique<TlsGuard>(
      context_.get(), side, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, JudgingTime(ends()));
}

std::unique_ptr<Guard> MakeOutsideGuard(const std::string& host, const std::string& pem) {
  const Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  NEAP_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  const std::string authorities = TakeClientIdentity(*context, pem);
  if (authorities.empty()) SSL_CTX_set_default_verify_paths(context.get());
  const Owned<BIO, BIO_free_all> text(BIO_new_mem_buf(authorities.c_str(), -1));
  while (X509* const read = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr)) {
    const Owned<X509, X509_free> certificate(read);
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), read);
  }
  ERR_clear_error();
  const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  auto guard = std::make_unique<TlsGuard>(context.get(), Side::kDialer, SSL_VERIFY_PEER, now);
  guard->ExpectOutsider(host);
  return guard;
}

}  // namespace neap::os
