// os/etcd_gateway.h: calls to etcd's JSON gateway, at whichever member works.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/network.h"
#include "io/runtime.h"

namespace neap::os {

class HttpSocket;
class Guard;
class Network;

struct Endpoint {
  Address address;
  bool tls = true;
};

Result<std::vector<Endpoint>> ParseEndpoints(const std::vector<std::string>& urls);

// The gateway writes bytes as base64 and 64-bit numbers as strings, and omits what is zero or
// empty.
const nlohmann::json& Field(const nlohmann::json& object, const char* name);
std::string BytesOf(const nlohmann::json& field);
std::int64_t NumberOf(const nlohmann::json& field);
std::int64_t RevisionOf(const nlohmann::json& reply);

class EtcdGateway {
 public:
  using Json = nlohmann::json;

  // The guard is the stream's own, and null without TLS.
  using Connect =
      std::function<std::pair<std::unique_ptr<io::Stream>, const Guard*>(const Endpoint&)>;

  EtcdGateway(io::Runtime& runtime, Connect connect, std::vector<Endpoint> endpoints);
  EtcdGateway(io::Runtime& runtime, Network& network, std::vector<Endpoint> endpoints);
  ~EtcdGateway();

  // Tries each member in turn. Fails with kUnavailable, or with kInvalid if etcd refuses it.
  Task<Result<Json>> Read(std::string path, Json request);

  // For what a member answers from its own state, however old. It first has to catch up.
  Task<Result<Json>> ReadOnceCurrent(std::string path);

  // Sent at most once. Fails with kUnknown if it may take effect all the same.
  Task<Result<Json>> Write(std::string path, Json request);

  // Asks that very member, over a connection of its own.
  Task<Result<Json>> Ask(std::size_t endpoint, std::string path);
  // Likewise for its clock, rounded down to the second.
  Task<Result<Instant>> AskTime(std::size_t endpoint, Duration limit);
  [[nodiscard]] const std::vector<Endpoint>& endpoints() const { return endpoints_; }
  // By endpoint, as each member that has answered last showed it.
  [[nodiscard]] const std::map<std::size_t, Instant>& certificates_end() const {
    return certificates_end_;
  }

  // Passes on each message of a streamed reply, until `receive` fails or the member does. A member
  // that says nothing for `silence` has failed.
  Task<Error> Stream(std::string path, Json request, Duration silence,
                     std::function<Result<>(const Json&)> receive);

  // Ends each stream whose member has been quiet for a second, and now proves to be frozen.
  void CheckStreams() { check_streams_.NotifyAll(); }

  // How often etcd was found to have been replaced. See io::kRebuiltKey for what Write does then.
  [[nodiscard]] std::size_t replacements() const { return replacements_; }
  [[nodiscard]] bool frozen() const { return !replaced_.empty(); }

  // Whether its recent answers were so late that it should be asked less often.
  [[nodiscard]] bool slow() const;

 private:
  struct Line {
    std::unique_ptr<HttpSocket> socket;
    std::size_t endpoint = 0;
    const Guard* guard = nullptr;
  };

  // `usual`, or longer while answers are slow. Silence means less then, and each check would make
  // etcd slower still.
  [[nodiscard]] Duration Stretched(Duration usual) const;
  [[nodiscard]] Duration slowest() const;
  void NoteAnswer(Duration took);

  Line Open(std::size_t endpoint);
  Task<Error> ReadStream(Line& line, Duration silence,
                         const std::function<Result<>(const Json&)>& receive);
  Task<Error> OnceCheckFails(std::size_t endpoint);
  Task<> PreferMemberThatAnswers();
  std::shared_ptr<Result<>> BeginCheck(std::size_t endpoint);
  Task<> Check(Line line, std::shared_ptr<Result<>> outcome);
  Task<Result<Line>> Acquire(Uptime deadline);
  Task<Result<Line>> AwaitLine(std::size_t endpoint, Uptime until);
  Task<> Dial(std::size_t endpoint, std::shared_ptr<Result<>> outcome);
  std::shared_ptr<Result<>> BeginDial(std::size_t endpoint);
  Task<Result<Json>> OnceFrozen(std::size_t endpoint);
  Task<Result<Json>> OnceLeaderChanges(std::int64_t term);
  void Keep(Line line);
  Task<Result<>> Probe(Line& line);
  Task<Result<Json>> Call(Line line, const std::string& path, const Json& request);
  Task<Result<Json>> Exchange(Line& line, const std::string& path, const Json& request,
                              Duration silence);
  Task<Result<Json>> Parse(std::string text);
  void Send(Line& line, const std::string& path, const Json& request);
  void Abandon(std::size_t endpoint);

  io::Runtime& runtime_;
  Connect connect_;
  const std::vector<Endpoint> endpoints_;
  std::size_t current_;     // The member to dial.
  std::vector<Line> idle_;  // The last to have answered is last, and is used first.
  std::map<std::size_t, std::shared_ptr<Result<>>> dials_;  // One to a member at most.
  std::map<std::size_t, Uptime> dialled_;                   // When each of those began.
  Signal lines_changed_;
  Signal check_streams_;
  std::map<std::size_t, Uptime> last_heard_;  // By endpoint.
  Duration slowest_{};                        // Of recent answers, from any member.
  Uptime last_answer_{};
  std::map<std::size_t, Instant> certificates_end_;

  std::string cluster_;
  std::int64_t revision_ = 0;  // The highest that it has reported.
  std::int64_t term_ = 0;      // Likewise. Each of its leaders has a higher one.
  std::size_t replacements_ = 0;
  std::string replaced_;         // How that showed, unless the catalog has been rebuilt since.
  std::int64_t rebuilt_at_ = 0;  // The highest mark of a rebuild that it has seen.
  std::int64_t mark_found_ = 0;  // The one that the replacement came with.
  Scope scope_;
};

}  // namespace neap::os
