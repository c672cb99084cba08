#include "os/rotation.h"

#include "os/files.h"
#include "os/network.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

struct RotationTest : OsTest {
  RotationTest() { Must(CreateAuthority(authority)); }

  void Step() {
    Must(PrepareNextStep(authority, next));
    Must(TakeNextStep(authority, next));
  }

  fs::path authority = folder() / "authority";
  fs::path next = folder() / "next";
};

TEST_F(RotationTest, RepeatsAStepWithTheSameNewAuthority) {
  for (int step = 0; step < 3; ++step) {
    Must(PrepareNextStep(authority, next));
    const std::vector<std::string> secrets = Must(ReadSecrets(next));
    Step();
    EXPECT_EQ(Must(ReadSecrets(authority)), secrets);
  }
}

// Each step ends by removing the former authority, a file at a time, in no particular order.
TEST_F(RotationTest, TakesNothingFromWhatIsLeftOfAFormerAuthority) {
  const fs::path former = folder() / "former";
  const fs::path present = folder() / "present";
  const auto copy = [](const fs::path& from, const fs::path& to) {
    fs::remove_all(to);
    fs::copy(from, to, fs::copy_options::recursive);
  };
  const std::string leaked = Must(ReadSecrets(authority)).front();
  const std::string leaked_key = Must(ReadFile(authority / kAuthorityKeyFile));
  Step();
  copy(authority, former);
  Step();
  copy(authority, present);
  for (const char* gone : {"new", "old", "secret", "ca.pem"}) {
    copy(present, authority);
    copy(former, next);
    fs::remove_all(next / gone);
    Step();
    EXPECT_THAT(Must(ReadSecrets(authority)), testing::Not(testing::Contains(leaked))) << gone;
    EXPECT_NE(Must(ReadFile(authority / kAuthorityKeyFile)), leaked_key) << gone;
  }
  // Nor does the next rotation begin from it.
  copy(former, next);
  Step();
  EXPECT_THAT(Must(ReadSecrets(authority)), testing::Not(testing::Contains(leaked)));
}

TEST_F(RotationTest, ACertificateEndsForANodeThatWasRunningBeforeItDid) {
  Runtime runtime;
  Must(IssueCredentials(authority, folder() / "node", {}, 2s));
  const auto node = Must(Network::Open(runtime, {.credentials = folder() / "node", .tls = true}));
  const Address address = FreeAddress();
  std::list<End> accepted;
  const auto listener =
      Must(node->Listen(address, io::Audience::kMembers, [&](std::unique_ptr<io::Stream> stream) {
        accepted.emplace_back(std::move(stream));
      }));
  const End early(node->Dial(address, io::Audience::kMembers));
  runtime.Run(io::Sleep(runtime, 3s));
  End late(node->Dial(address, io::Audience::kMembers));
  late.Write("a");
  RunUntil(runtime, [&] { return late.closed.has_value(); });
  for (const End& end : accepted) EXPECT_EQ(end.received, "");
}

TEST_F(RotationTest, EndsOnlyTheConnectionsThatWereMadeWithWhatIsNoLongerAccepted) {
  struct Pair {
    Address address;
    std::unique_ptr<Network> node;
    std::unique_ptr<io::Listener> listener;
    std::list<std::unique_ptr<Network>> callers;
    std::list<End> accepted;
    std::list<End> dialled;
  };
  Runtime runtime;
  const fs::path node = folder() / "node";
  const auto open = [&](const fs::path& credentials, bool tls) {
    return Must(Network::Open(runtime, {.credentials = credentials, .tls = tls}));
  };
  std::array<Pair, 2> pairs;  // Without TLS, and with it.
  Step();
  Must(IssueCredentials(authority, node, {}));
  Scope following;
  for (const bool tls : {false, true}) {
    Pair& pair = pairs.at(tls ? 1 : 0);
    pair.address = FreeAddress();
    pair.node = open(node, tls);
    pair.listener = Must(pair.node->Listen(pair.address, io::Audience::kMembers,
                                           [&pair](std::unique_ptr<io::Stream> stream) {
                                             pair.accepted.emplace_back(std::move(stream));
                                           }));
    following.Spawn(pair.node->keyring().Follow(runtime));
  }
  // One caller shows the old credentials, and one the new.
  for (const char* caller : {"old", "new"}) {
    Must(IssueCredentials(authority, folder() / caller, {}));
    for (const bool tls : {false, true}) {
      Pair& pair = pairs.at(tls ? 1 : 0);
      Network& network = *pair.callers.emplace_back(open(folder() / caller, tls));
      pair.dialled.emplace_back(network.Dial(pair.address, io::Audience::kMembers)).Write("a");
      RunUntil(runtime, [&] {
        return pair.accepted.size() == pair.dialled.size() && pair.accepted.back().received == "a";
      });
    }
    Step();
  }
  Must(IssueCredentials(authority, node, {}));
  for (Pair& pair : pairs) {
    RunUntil(runtime, [&] {
      pair.dialled.front().Write("b");
      return pair.accepted.front().closed.has_value();
    });
    pair.dialled.back().Write("b");
    RunUntil(runtime, [&] { return pair.accepted.back().received == "ab"; });
  }
}

}  // namespace
}  // namespace neap::os
