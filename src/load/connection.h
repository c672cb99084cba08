// load/connection.h: sends requests for one stripe's keys, and checks every answer.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "load/fleet.h"
#include "load/tally.h"
#include "redis/client.h"

namespace neap::load {

// Any server that speaks the Redis protocol.
struct Target {
  std::vector<Address> addresses;  // Tenants are spread over them.
  std::string password;            // Every tenant's. With none, there is no AUTH.
  bool sentinel = false;           // Ask them for each tenant's primary, and go there.
  int wait = 0;  // For servers that replicate later: a write counts once WAIT gives this many.
  bool wait_synced = false;  // It sends WAITAOF instead.
  bool cluster =
      false;  // Each connection's keys share a hash tag, and it goes to that slot's primary.
};

// By SENTINEL, on a connection that is logged in as the tenant.
Task<Result<Address>> FindPrimary(redis::Client& client, std::size_t tenant);

enum class Operation : std::uint8_t { kGet, kSet, kDelete, kWait };

// What the connections of one thread share.
struct Context {
  io::Runtime& runtime;
  io::Network& network;
  Target target;
  Shape shape;
  Tally tally;
};

class Connection {
 public:
  Connection(Context& context, const Stripe& stripe)
      : context_(context), stripe_(stripe), keys_(stripe.keys) {}

  [[nodiscard]] const Stripe& stripe() const { return stripe_; }
  [[nodiscard]] bool open() const { return client_ && !client_->closed(); }
  // Only while no request is waiting.
  Task<Result<>> Open();
  void Close() { client_.reset(); }

  // `index` counts the stripe's keys. While the connection is closed, requests fail.
  void Send(Operation operation, std::uint64_t index, Uptime due);
  // Ends a batch of requests with WAIT, if the target needs that.
  void EndBatch();
  [[nodiscard]] bool waiting() const { return !requests_.empty(); }
  // Tallies the requests that are waiting, and any sent meanwhile. False if one failed.
  Task<bool> ReceiveAll();
  // A kind of request whose latest failed.
  [[nodiscard]] std::optional<Operation> failing() const;

  // The key's last acknowledged value, if it has one.
  [[nodiscard]] std::optional<std::string> ValueOf(std::uint64_t index) const;

 private:
  struct Key {
    Version sent = 0;
    Version acknowledged = 0;
  };
  struct Request {
    Operation operation;
    std::uint64_t index;
    Version version;  // That it writes.
    Uptime due;
  };

  Task<Result<std::unique_ptr<redis::Client>>> LogIn(Address address);
  [[nodiscard]] std::string NameOf(std::uint64_t key) const;
  bool Settle(const Request& request, const Result<redis::Reply>& reply);
  [[nodiscard]] Result<> Check(const Request& request, const redis::Reply& reply) const;
  void TallyWrite(Uptime due);
  void NoteFailure(std::string_view why);
  void NotePause(Operation operation, Uptime due, bool over);

  Context& context_;
  Stripe stripe_;
  std::unique_ptr<redis::Client> client_;
  std::size_t attempts_ = 0;
  std::deque<Request> requests_;
  std::vector<Uptime> unconfirmed_;  // When the writes that await a WAIT were due.
  std::vector<Key> keys_;
  // Writes whose outcome is unknown. Each may take effect at any time.
  std::set<std::pair<std::uint64_t, Version>> in_doubt_;
  // When the first was due, of the reads and of the writes that have failed in a row.
  std::optional<Uptime> reads_failing_since_;
  std::optional<Uptime> writes_failing_since_;
};

}  // namespace neap::load
