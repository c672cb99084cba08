#include "objects/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/sha.h>

#include <array>
#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "base/check.h"
#include "io/object_store.h"
#include "os/thread_pool.h"

namespace neap::objects {
namespace {

constexpr std::size_t kThreads = 16;
constexpr long kConnectSeconds = 10;
// A request may take any time while bytes move, and ends once it is slower than this for so long.
constexpr long kLeastBytesPerSecond = 1024;
constexpr long kStallSeconds = 30;

using Handle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using Flag = std::atomic<bool>;

std::string Sha256Hex(std::string_view bytes) {
  std::array<char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return absl::BytesToHexString({digest.data(), digest.size()});
}

struct Reception {
  CURL* handle;
  std::string& body;
};

std::size_t Receive(const char* bytes, std::size_t /*one*/, std::size_t size, void* to) {
  auto& [handle, body] = *static_cast<Reception*>(to);
  if (body.empty()) {
    curl_off_t length = -1;
    curl_easy_getinfo(handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    body.reserve(std::clamp<curl_off_t>(length, 0, io::ObjectStore::kMostObjectBytes));
  }
  if (body.size() + size > io::ObjectStore::kMostObjectBytes) return 0;
  body.append(bytes, size);
  return size;
}

int IsAbandoned(void* flag, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return *static_cast<const Flag*>(flag) ? 1 : 0;
}

int AllowOnce(void* sent, char*, char*, int, int) {
  return std::exchange(*static_cast<bool*>(sent), true) ? CURL_PREREQFUNC_ABORT
                                                        : CURL_PREREQFUNC_OK;
}

std::string HeaderOf(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value
                                                                                   : "";
}

ErrorKind KindOf(CURLcode code) {
  switch (code) {
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_URL_MALFORMAT:
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_WRITE_ERROR:  // The reply is larger than any object of ours.
      return ErrorKind::kInvalid;
    // Not kUnavailable, even for a refused connection: libcurl sends a request again on a new one
    // if an old one dies under it.
    default:
      return ErrorKind::kUnknown;
  }
}

}  // namespace

// Each of libcurl's handles keeps its connection open for the next request.
class S3Client::Connections {
 public:
  explicit Connections(S3Access access) : access_(std::move(access)) {}

  Result<Response> Send(const Request& request, Flag& abandoned) {
    if (abandoned) return Fail(ErrorKind::kUnavailable, "the request was given up");
    Handle handle = Take();
    curl_slist* headers = nullptr;
    const absl::Cleanup free_headers = [&headers] { curl_slist_free_all(headers); };
    const auto add = [&headers](const std::string& header) {
      headers = curl_slist_append(headers, header.c_str());
    };
    // The store checks the body against this, so nothing is stored that was damaged on its way.
    add("x-amz-content-sha256: " + Sha256Hex(request.body.view()));
    if (!access_.session_token.empty()) add("x-amz-security-token: " + access_.session_token);

    const auto set = [&handle](CURLoption option, auto value) {
      NEAP_CHECK(curl_easy_setopt(handle.get(), option, value) == CURLE_OK);
    };
    if (request.method == "PUT") {
      add("Content-Type: application/octet-stream");
      set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
      set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    }
    bool sent = false;
    if (!request.condition.empty()) {
      add(request.condition);
      set(CURLOPT_PREREQFUNCTION, &AllowOnce);
      set(CURLOPT_PREREQDATA, &sent);
    }
    Response response;
    Reception reception{handle.get(), response.body};
    std::array<char, CURL_ERROR_SIZE> why{};
    set(CURLOPT_URL, (access_.endpoint + request.target).c_str());
    set(CURLOPT_PROTOCOLS_STR, "http,https");
    set(CURLOPT_PROXY, "");  // Or else libcurl looks for one in the environment.
    if (!access_.authority_file.empty()) set(CURLOPT_CAINFO, access_.authority_file.c_str());
    set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    set(CURLOPT_HTTPHEADER, headers);
    set(CURLOPT_AWS_SIGV4, ("aws:amz:" + access_.region + ":s3").c_str());
    set(CURLOPT_USERNAME, access_.key_id.c_str());
    set(CURLOPT_PASSWORD, access_.secret_key.c_str());
    set(CURLOPT_WRITEFUNCTION, &Receive);
    set(CURLOPT_WRITEDATA, &reception);
    set(CURLOPT_XFERINFOFUNCTION, &IsAbandoned);
    set(CURLOPT_XFERINFODATA, &abandoned);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
    set(CURLOPT_LOW_SPEED_LIMIT, kLeastBytesPerSecond);
    set(CURLOPT_LOW_SPEED_TIME, kStallSeconds);
    set(CURLOPT_ERRORBUFFER, why.data());

    const CURLcode code = curl_easy_perform(handle.get());
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
    response.tag = HeaderOf(handle.get(), "ETag");
    response.region = HeaderOf(handle.get(), "x-amz-bucket-region");
    curl_easy_reset(handle.get());
    if (code != CURLE_OK) {
      return Fail(KindOf(code), "{}: {}", access_.endpoint,
                  why[0] != 0 ? why.data() : curl_easy_strerror(code));
    }
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(handle));
    return response;
  }

 private:
  Handle Take() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) idle_.emplace_back(curl_easy_init(), &curl_easy_cleanup);
    Handle handle = std::move(idle_.back());
    idle_.pop_back();
    NEAP_CHECK(handle != nullptr);
    return handle;
  }

  const S3Access access_;
  std::mutex mutex_;
  std::vector<Handle> idle_;
};

S3Client::S3Client(os::Runtime& runtime, S3Access access)
    : threads_(runtime.AddPool("s3", kThreads, os::Urgency::kBackground)),
      connections_(std::make_shared<Connections>(std::move(access))) {
  static const CURLcode kStarted = curl_global_init(CURL_GLOBAL_DEFAULT);
  NEAP_CHECK(kStarted == CURLE_OK);
}

Task<Result<S3Client::Response>> S3Client::Send(Request request) {
  const auto abandoned = std::make_shared<Flag>(false);
  const absl::Cleanup on_cancel = [abandoned] { *abandoned = true; };
  co_return co_await threads_.Await([connections = connections_, request, abandoned] {
    return connections->Send(request, *abandoned);
  });
}

}  // namespace neap::objects
