#include "objects/s3_store.h"

#include <curl/curl.h>

#include <algorithm>
#include <pugixml.hpp>

#include "base/check.h"

namespace neap::objects {
namespace {

std::string Escaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.c_str(), 0), &curl_free);
  return escaped.get();
}

// What failed: "get s3://bucket/name".
Failure Refusal(std::string_view what, const S3Client::Response& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("Error");
  const std::string_view code = error.child_value("Code");
  ErrorKind kind = ErrorKind::kInvalid;
  if ((response.status == 404 && code == "NoSuchKey") || response.status == 412) {
    kind = ErrorKind::kNotFound;
  } else if (response.status >= 500 && code != "SlowDown") {
    kind = ErrorKind::kUnknown;  // It may come from a proxy, whose request lives on.
  } else if (response.status == 429 || code == "SlowDown" || code == "RequestTimeout" ||
             code == "OperationAborted" || code == "ConditionalRequestConflict" ||
             code == "XAmzContentSHA256Mismatch") {
    kind = ErrorKind::kUnavailable;
  }
  std::string advice;
  if (response.status == 301 || code == "AuthorizationHeaderMalformed") {
    advice = fmt::format(". Set AWS_REGION to the bucket's region{}{}",
                         response.region.empty() ? "" : ", ", response.region);
  } else if (code == "ExpiredToken") {
    advice = ". Run `neap archive set --to` again with fresh credentials";
  }
  // Other parts of an error can repeat the request, with its session token.
  return Fail(kind, "cannot {}: HTTP status {}{}{}", what, response.status,
              code.empty() ? "" : fmt::format(", {}: {}", code, error.child_value("Message")),
              advice);
}

class S3Store final : public io::ObjectStore {
 public:
  S3Store(os::Runtime& runtime, std::string bucket, std::string prefix, S3Access access)
      : client_(runtime, std::move(access)),
        random_(runtime.random()),
        bucket_(std::move(bucket)),
        prefix_(std::move(prefix)) {}

  Task<Result<>> Put(std::string name, Bytes bytes) override {
    NEAP_CHECK(bytes.size() <= kMostObjectBytes);
    NEAP_CO_TRY(co_await Call("put " + UrlOf(name), {"PUT", PathOf(name), std::move(bytes)}));
    co_return {};
  }

  // Its bytes are random, so one that arrives late does not bring back the tag of another.
  Task<Result<std::optional<std::string>>> Reserve(std::string name) override {
    const std::string what = "reserve " + UrlOf(name);
    const Bytes unique(fmt::format("{:0{}x}", random_.Next(), kReservationBytes));
    auto found = co_await Call(what, {"PUT", PathOf(name), unique, "If-None-Match: *"});
    if (!found && found.error().kind == ErrorKind::kNotFound) {
      found = co_await Call(what, {"GET", PathOf(name)});
      if (!found && found.error().kind == ErrorKind::kNotFound)
        found.error().kind = ErrorKind::kUnavailable;
      if (found && found->body.size() != kReservationBytes) co_return std::nullopt;
    }
    NEAP_CO_TRY(found);
    if (found->tag.empty())
      co_return Fail(ErrorKind::kInvalid, "cannot {}: the store gives no ETag", what);
    co_return std::move(found->tag);
  }

  Task<Result<>> Fill(std::string name, std::string reservation, Bytes bytes) override {
    NEAP_CHECK(bytes.size() > kReservationBytes && bytes.size() <= kMostObjectBytes);
    NEAP_CO_TRY(co_await Call("put " + UrlOf(name),
                              {"PUT", PathOf(name), std::move(bytes), "If-Match: " + reservation}));
    co_return {};
  }

  Task<Result<Bytes>> Get(std::string name) override {
    NEAP_CO_LET(auto response, co_await Call("get " + UrlOf(name), {"GET", PathOf(name)}));
    co_return Bytes(std::move(response.body));
  }

  Task<Result<Listing>> List(std::string folder) override {
    NEAP_CHECK(folder.empty() || io::IsObjectName(folder));
    const std::string what = "list " + UrlOf(folder);
    const std::string prefix = prefix_ + folder + (folder.empty() ? "" : "/");
    Listing listing;
    for (std::string token;;) {
      const std::string query = fmt::format(
          "{}delimiter=%2F&list-type=2&prefix={}",
          token.empty() ? "" : "continuation-token=" + Escaped(token) + "&", Escaped(prefix));
      NEAP_CO_LET(const pugi::xml_document document,
                  co_await Query(what, query, "ListBucketResult"));
      const pugi::xml_node page = document.document_element();
      AddPage(listing, page, prefix);
      if (std::string_view(page.child_value("IsTruncated")) == "false") break;
      const std::string next = page.child_value("NextContinuationToken");
      if (next.empty() || next == token)
        co_return Fail(ErrorKind::kUnavailable, "cannot {}: the listing was cut short", what);
      token = next;
    }
    // A store sorts folders with their last slash, and some don't sort at all.
    std::ranges::sort(listing.objects, {}, &Object::name);
    std::ranges::sort(listing.folders);
    co_return listing;
  }

  Task<Result<>> Delete(std::string name) override {
    const auto done = co_await Call("delete " + UrlOf(name), {"DELETE", PathOf(name)});
    if (!done && done.error().kind != ErrorKind::kNotFound) co_return Failure(done.error());
    co_return {};
  }

  // A bucket whose versioning is suspended keeps the versions that it has.
  Task<Result<bool>> KeepsVersions() override {
    NEAP_CO_LET(const pugi::xml_document document,
                co_await Query(fmt::format("learn whether s3://{} keeps versions", bucket_),
                               "versioning=", "VersioningConfiguration"));
    co_return !std::string_view(document.document_element().child_value("Status")).empty();
  }

 private:
  static void AddPage(Listing& listing, pugi::xml_node page, std::string_view prefix) {
    const auto within = [prefix](std::string_view key) {
      if (key.ends_with('/')) key.remove_suffix(1);
      return std::string(key.starts_with(prefix) ? key.substr(prefix.size()) : "");
    };
    // A console makes a folder by storing an object of the folder's own name.
    for (const pugi::xml_node object : page.children("Contents")) {
      if (std::string name = within(object.child_value("Key")); !name.empty())
        listing.objects.push_back({std::move(name), object.child("Size").text().as_ullong()});
    }
    for (const pugi::xml_node folder : page.children("CommonPrefixes")) {
      if (std::string name = within(folder.child_value("Prefix")); !name.empty())
        listing.folders.push_back(std::move(name));
    }
  }

  [[nodiscard]] std::string UrlOf(std::string_view name) const {
    return fmt::format("s3://{}/{}{}", bucket_, prefix_, name);
  }
  [[nodiscard]] std::string PathOf(std::string_view name) const {
    NEAP_CHECK(io::IsObjectName(name));
    return fmt::format("/{}/{}{}", bucket_, prefix_, name);
  }

  Task<Result<S3Client::Response>> Call(std::string what, S3Client::Request request) {
    Result<S3Client::Response> response = co_await client_.Send(std::move(request));
    if (!response)
      co_return Fail(response.error().kind, "cannot {}: {}", what, response.error().message);
    if (response->status != 200 && response->status != 204) co_return Refusal(what, *response);
    co_return response;
  }

  // A page from some other server must not pass for an empty answer.
  Task<Result<pugi::xml_document>> Query(std::string what, std::string query, std::string root) {
    NEAP_CO_LET(const auto response,
                co_await Call(what, {"GET", fmt::format("/{}?{}", bucket_, query)}));
    pugi::xml_document document;
    if (!document.load_buffer(response.body.data(), response.body.size()) ||
        document.document_element().name() != root) {
      co_return Fail(ErrorKind::kInvalid, "cannot {}: the endpoint does not answer as S3 does",
                     what);
    }
    co_return document;
  }

  S3Client client_;
  Random& random_;
  const std::string bucket_;
  const std::string prefix_;  // Empty, or with a slash at its end.
};

}  // namespace

Result<std::unique_ptr<io::ObjectStore>> OpenS3Store(os::Runtime& runtime, std::string_view url,
                                                     S3Access access) {
  constexpr std::string_view kScheme = "s3://";
  std::string_view path = url.starts_with(kScheme) ? url.substr(kScheme.size()) : "";
  if (path.ends_with('/')) path.remove_suffix(1);
  if (!io::IsObjectName(path)) {
    return Fail(ErrorKind::kInvalid,
                "'{}' is not of the form s3://bucket/folder, with only letters, digits, '.', '_' "
                "and '-' between its slashes",
                url);
  }
  std::string& endpoint = access.endpoint;
  if (endpoint.ends_with('/')) endpoint.pop_back();
  if (!endpoint.starts_with("http://") && !endpoint.starts_with("https://"))
    return Fail(ErrorKind::kInvalid, "the endpoint '{}' must begin with https:// or http://",
                endpoint);
  const std::string_view bucket = path.substr(0, path.find('/'));
  const std::string prefix = (std::string(path) + "/").substr(bucket.size() + 1);
  return std::make_unique<S3Store>(runtime, std::string(bucket), prefix, std::move(access));
}

}  // namespace neap::objects
