// A server on a simulated machine, and clients that see its raw bytes.
#pragma once

#include <memory>
#include <string>
#include <utility>

#include "redis/server.h"
#include "sim/world.h"
#include "tests/redis/memory_backend.h"

namespace neap::redis {

struct RigOptions {
  std::size_t max_connections = Server::Options().max_connections;
  std::size_t max_buffered_bytes = tenancy::Shares::kDefaultMemoryBytes;
  std::size_t max_desks = 0;
  bool restless = false;
  std::uint64_t seed = 1;
};

struct Rig {
  static constexpr const char* kAddress = "10.0.0.1:7400";

  explicit Rig(RigOptions options = {})
      : world(options.seed),
        shares(host.runtime(), options.max_buffered_bytes),
        server(host.runtime(), backend, shares,
               {.max_connections = options.max_connections,
                .max_desks = options.max_desks,
                .restless = options.restless}) {
    NEAP_CHECK(server.Listen(host.network(), kAddress).has_value());
  }

  MemoryDatabase& acme() { return backend.databases.at("acme"); }

  sim::World world;
  sim::Machine& host = world.AddMachine("host");
  sim::Machine& laptop = world.AddMachine("laptop");
  tenancy::Shares shares;
  MemoryBackend backend{host.runtime(), shares};
  Server server;
};

class Wire final : io::Stream::Receiver {
 public:
  explicit Wire(Rig& rig)
      : rig_(rig), stream_(rig.laptop.network().Dial(Rig::kAddress, io::Audience::kTenants)) {
    stream_->Start(*this);
  }
  Wire(Rig& rig, const std::string& database) : Wire(rig) {
    NEAP_CHECK(Exchange("AUTH " + database + " secret\r\n") == "+OK\r\n");
  }

  void Send(std::string bytes) { stream_->Write(Bytes(std::move(bytes))); }
  // What has come since the last call, after time for the server to answer.
  std::string Take() {
    rig_.world.RunFor(1s);
    return std::exchange(received_, {});
  }
  std::string Exchange(std::string bytes) {
    Send(std::move(bytes));
    return Take();
  }

  [[nodiscard]] io::Stream& stream() { return *stream_; }
  [[nodiscard]] bool closed() const { return closed_; }

 private:
  void OnData(std::string_view bytes) override { received_.append(bytes); }
  void OnClosed(const Error& /*why*/) override { closed_ = true; }

  Rig& rig_;
  std::unique_ptr<io::Stream> stream_;
  std::string received_;
  bool closed_ = false;
};

}  // namespace neap::redis
