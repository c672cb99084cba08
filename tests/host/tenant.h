// A client of a simulated cluster whose connection stays open.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {

class Tenant {
 public:
  Tenant(Cluster& cluster, sim::Machine& at, std::size_t host, const std::string& database = "acme")
      : world_(cluster.world()),
        client_(at.runtime(), at.network(), fmt::format("host-{}:1", host)) {
    NEAP_CHECK(world_.Run(client_.LogIn(database, "secret", 15s)));
  }

  void Send(const std::vector<std::string>& command) {
    client_.Send(std::vector<std::string_view>(command.begin(), command.end()));
  }
  // As Cluster::Send gives it, with an array's items between brackets. "(closed)" if the host has
  // closed the connection. If nothing comes it is "(silence)", and the connection is of no more
  // use.
  std::string Receive(Duration limit = 15s) {
    const Result<redis::Reply> reply = world_.Run(client_.Receive(limit));
    if (reply) return Text(*reply);
    return reply.error().message.starts_with("no answer") ? "(silence)" : "(closed)";
  }
  std::string Do(const std::vector<std::string>& command) {
    Send(command);
    return Receive();
  }

 private:
  static std::string Text(const redis::Reply& reply) {
    std::vector<std::string> items;
    switch (reply.kind) {
      case redis::Reply::Kind::kNull:
        return "(nil)";
      case redis::Reply::Kind::kInteger:
        return std::to_string(reply.integer);
      case redis::Reply::Kind::kError:
        return "-" + reply.text;
      case redis::Reply::Kind::kArray:
        std::ranges::transform(reply.items, std::back_inserter(items), Text);
        return fmt::format("[{}]", fmt::join(items, " "));
      default:
        return reply.text;
    }
  }

  sim::World& world_;
  redis::Client client_;
};

}  // namespace neap::host
