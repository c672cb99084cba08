// Runs tests/redis/transcripts/*.txt. With NEAP_REWRITE=1 it writes the answers into them instead.
//
//   a> SET k v | GET k     client `a`, logged in to acme, sends inline commands in one write
//   guest> PING            clients named guest... start logged out, and other... in `other`
//   ! advance 1500         directives: see Direct()
//       +OK $1 v           indented: what came back, with a space for each CRLF
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <sstream>

#include "tests/base/transcript.h"
#include "tests/redis/rig.h"

namespace neap::redis {
namespace {

class Player {
 public:
  std::string Play(const std::string& line) {
    if (line.starts_with("! ")) return Direct(std::istringstream(line.substr(2)));
    const std::size_t prompt = line.find('>');
    if (line.starts_with('#') || prompt == std::string::npos) return "";
    Wire& wire = Client(line.substr(0, prompt));
    const std::string commands = absl::StrReplaceAll(line.substr(prompt + 1), {{" | ", "\r\n"}});
    std::string answer = absl::StrReplaceAll(wire.Exchange(commands + "\r\n"), {{"\r\n", " "}});
    if (wire.closed()) answer += "(closed)";
    return absl::StrReplaceAll(absl::CHexEscape(absl::StripTrailingAsciiWhitespace(answer)),
                               {{"\\'", "'"}});
  }

 private:
  Wire& Client(const std::string& name) {
    if (name.starts_with("guest")) return clients_.try_emplace(name, rig_).first->second;
    return clients_.try_emplace(name, rig_, name.starts_with("other") ? "other" : "acme")
        .first->second;
  }

  std::string Direct(std::istringstream words) {
    MemoryDatabase& acme = rig_.acme();
    std::string verb;
    std::string object;
    words >> verb >> object;
    if (verb == "advance") {  // milliseconds
      rig_.backend.now += std::chrono::milliseconds(std::stoi(object));
    } else if (verb == "failover") {
      ++acme.mark.epoch;
      std::swap(acme.whereabouts.primary, acme.whereabouts.followers[0]);
      rig_.world.RunFor(1s);
    } else if (verb == "fail") {  // none, growth, writes or all; then refused, quota or unknown
      std::string how;
      words >> how;
      acme.fault = [object, how](const Batch& batch) -> Result<> {
        if (object != "all" && !(object == "writes" && batch.writes) &&
            !(object == "growth" && batch.grows)) {
          return {};
        }
        if (how == "quota") return Fail(ErrorKind::kInvalid, "over quota");
        return Fail(how == "unknown" ? ErrorKind::kUnknown : ErrorKind::kUnavailable, "no primary");
      };
    } else if (verb == "count") {  // since the last count
      return fmt::format("{} batches, {} reads", std::exchange(acme.batches, 0),
                         std::exchange(acme.reads, 0));
    } else {
      ADD_FAILURE() << "no such directive: " << verb;
    }
    return "";
  }

  Rig rig_;
  std::map<std::string, Wire> clients_;
};

class Transcript : public testing::TestWithParam<const char*> {};

TEST_P(Transcript, Matches) {
  Player player;
  CheckTranscript(fmt::format("tests/redis/transcripts/{}.txt", GetParam()),
                  [&](const std::string& line) { return player.Play(line); });
}

INSTANTIATE_TEST_SUITE_P(Redis, Transcript,
                         testing::Values("expiring_fields", "expiry", "faults", "handshake",
                                         "ranges", "scripts", "sentinel", "streams", "strings",
                                         "transactions"),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace neap::redis
