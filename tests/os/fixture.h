// What the tests of the real environment share.
#pragma once

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <filesystem>
#include <functional>
#include <list>

#include "base/check.h"
#include "os/credentials.h"
#include "os/environment.h"
#include "os/temporary_folder.h"

namespace neap::os {

namespace fs = std::filesystem;

MATCHER_P2(FailsWith, kind, text, "") {
  if (arg) return false;
  *result_listener << "kind " << static_cast<int>(arg.error().kind) << ": " << arg.error().message;
  return arg.error().kind == kind && arg.error().message.find(text) != std::string::npos;
}

template <class T>
T Must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

inline void RunUntil(Runtime& runtime, const std::function<bool()>& done) {
  for (const Uptime deadline = runtime.Now() + 60s; !done();) {
    if (runtime.Now() > deadline) throw std::runtime_error("it never happened");
    runtime.Run(io::Sleep(runtime, 200us));
  }
}

class OsTest : public testing::Test {
 protected:
  [[nodiscard]] const fs::path& folder() const { return folder_.path(); }

  fs::path CredentialsOf(const std::string& cluster) {
    fs::path path = folder() / cluster;
    Must(CreateAuthority(path));
    if (!fs::exists(path / kKeyFile)) Must(IssueCredentials(path, path, {}));
    return path;
  }

  // The port stays bound, which keeps other tests off it but lets a server listen there.
  Address FreeAddress() {
    SocketAddress address = *ResolveLocally({"127.0.0.1", 0});
    const Descriptor& socket = reserved_.emplace_back(OpenSocket(address, io::Audience::kTenants));
    NEAP_CHECK(bind(socket.get(), address.get(), address.size) == 0);
    sockaddr_in bound{};
    getsockname(socket.get(), reinterpret_cast<sockaddr*>(&bound), &address.size);
    return JoinAddress({"127.0.0.1", ntohs(bound.sin_port)});
  }

 private:
  TemporaryFolder folder_ = Must(TemporaryFolder::Create("neap-os"));
  std::list<Descriptor> reserved_;
};

// One end of a stream, which records what happens to it.
struct End final : io::Stream::Receiver {
  explicit End(std::unique_ptr<io::Stream> opened) : stream(std::move(opened)) {
    stream->Start(*this);
  }
  void OnData(std::string_view bytes) override {
    received += bytes;
    if (on_data) on_data();
  }
  void OnDrained() override { ++drains; }
  void OnClosed(const Error& why) override { closed = why.message; }
  void Write(std::string text) const { stream->Write(Bytes(std::move(text))); }

  std::unique_ptr<io::Stream> stream;
  std::function<void()> on_data;
  std::string received;
  int drains = 0;
  std::optional<std::string> closed;
};

}  // namespace neap::os
