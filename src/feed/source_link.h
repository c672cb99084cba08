// feed/source_link.h: a connection to a Redis or Valkey server, as one of its replicas.
//
// Its errors never have the password. They are kInvalid if the server refused, and otherwise
// kUnavailable.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/live_import.h"
#include "io/network.h"
#include "io/runtime.h"
#include "transfer/position.h"

namespace neap::feed {

// From "redis://user:password@host:port", where all but the host may be left out.
Result<catalog::SourceServer> ParseSourceUrl(std::string_view url);

// From INFO.
struct SourceInfo {
  bool cluster = false;
  std::string role;
  std::string history;
  std::uint64_t offset = 0;
  std::uint64_t backlog_bytes = 0;
  bool before_redis_7 = false;
  std::string eviction_policy;  // Empty if it evicts nothing.
  bool needs_replicas = false;  // It has min-replicas-to-write.
};

// What a snapshot does not hold. Each is absent if the server would not say.
struct SourceSetup {
  std::optional<std::uint64_t> databases;
  std::optional<std::string> notifications;
  std::optional<std::vector<std::string>> users;
};

class SourceLink final : io::Stream::Receiver {
 public:
  SourceLink(io::Runtime& runtime, io::Network& network, catalog::SourceServer server);

  Task<Result<>> LogIn();
  Task<Result<SourceInfo>> Describe();
  Task<Result<SourceSetup>> DescribeSetup();
  // Gives `store` a snapshot piece by piece, and returns where in the stream that was taken.
  Task<Result<transfer::Position>> FetchSnapshot(std::function<Result<>(std::string_view)> store);
  // Returns the history that continues that one, or nothing if the server can't.
  Task<Result<std::optional<std::string>>> Resume(transfer::Position from);

  // After either of those two: the next bytes of the stream, or none after a short while. A server
  // pings its replicas every 10 s.
  Task<Result<std::string>> Read(Duration most_silence);
  // From now on, tells the server that the link is alive, and never how far it has got.
  void KeepAlive();

 private:
  void OnData(std::string_view bytes) override;
  void OnClosed(const Error& why) override;
  void Send(const std::vector<std::string>& words);
  [[nodiscard]] std::string Take(std::size_t most_bytes);
  [[nodiscard]] Failure Unexpected() const;
  [[nodiscard]] Failure Refused(std::string_view line) const;
  // Waits a short while for more input.
  Task<Result<>> Wait(Duration most_silence);
  // Passes over the empty ones with which a server shows that it is still there.
  Task<Result<std::string>> ReadLine(Duration most_silence);
  Task<Result<std::string>> Ask(std::vector<std::string> words, Duration most_silence);
  // The string that follows that line.
  Task<Result<std::string>> ReadBulk(std::string line);
  // Absent if the answer is no list, as when the user may not ask.
  Task<Result<std::optional<std::vector<std::string>>>> AskForList(std::vector<std::string> words);
  Task<Result<std::optional<std::string>>> AskForSetting(std::string name);
  Task<Result<std::string>> AskToSync(std::string history, std::string offset);

  io::Runtime& runtime_;
  catalog::SourceServer server_;
  std::unique_ptr<io::Stream> stream_;
  std::string input_;
  std::optional<Error> closed_;
  Uptime heard_;
  Signal changed_;
  io::Timer acknowledging_;
};

}  // namespace neap::feed
