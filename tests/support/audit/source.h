// audit/source.h: as much of a Redis server as its replicas see, and a client that writes to it.
//
// It raises two counters together, and renews short-lived keys just before they expire. So a
// command that is lost, repeated or judged by the wrong time leaves a trace.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "redis/client.h"

namespace neap::audit {

class Source {
 public:
  static constexpr const char* kPassword = "the source's secret";

  Source(io::Runtime& runtime, io::Network& network, const Address& address);
  ~Source();

  void StartWriting();
  // Whatever is still alive then lives for good.
  void StopWriting();
  // Replicas get it as it is, and its own keys don't change.
  void Send(std::vector<std::string> command);
  // While it is held, replicas are sent nothing.
  void HoldStream(bool held);
  void Disconnect();
  // As when one of its own replicas has taken over.
  void FailOver();
  void Restart();
  void SetVersion(std::string version) { version_ = std::move(version); }
  void ForgetBacklog() { backlog_start_ = stream_.size(); }

  // Once writing has stopped. It fails with kDamaged if the client's database differs.
  Task<Result<>> Compare(redis::Client& client) const;
  // The counters' value there. It fails with kDamaged if they differ, or are ahead of its own.
  Task<Result<std::int64_t>> ReadCounters(redis::Client& client) const;

 private:
  class Replica;
  struct Value {
    std::vector<std::string> items;  // A string has one.
    bool list = false;
    std::optional<std::int64_t> expires_ms;
  };
  using Name = std::pair<std::uint64_t, std::string>;

  Task<> Write();
  void Raise(const Name& name);
  void Renew(const Name& name, bool list);
  void Expire();
  void SendIn(std::uint64_t database, std::vector<std::string> command);
  [[nodiscard]] std::int64_t NowMs() const;
  [[nodiscard]] std::string NewHistory();
  [[nodiscard]] std::string Snapshot() const;

  io::Runtime& runtime_;
  std::map<Name, Value> keys_;
  std::string version_ = "7.0.0";
  std::int64_t steps_ = 0;
  std::string stream_;
  bool stream_held_ = false;
  std::size_t backlog_start_ = 0;
  std::optional<std::uint64_t> selected_;
  std::string history_ = NewHistory();
  std::map<std::string, std::size_t> former_histories_;  // With where each ended.
  std::list<Replica> replicas_;
  std::unique_ptr<io::Listener> listener_;
  Scope writing_;
};

}  // namespace neap::audit
