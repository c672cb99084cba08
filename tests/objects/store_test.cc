// Every form of store keeps one contract. S3's runs against a real SeaweedFS, where that is
// installed, and against a server that gives the replies of a store in trouble.
#include <csignal>

#include "objects/folder_store.h"
#include "objects/s3_store.h"
#include "os/files.h"
#include "os/http_server.h"
#include "os/network.h"
#include "os/process.h"
#include "sim/object_store.h"
#include "sim/world.h"
#include "tests/os/fixture.h"

namespace neap::objects {
namespace {

using io::ObjectStore;
using os::FailsWith;
using os::Must;
using testing::ElementsAre;
using testing::IsEmpty;
using Object = ObjectStore::Object;

Bytes Text(std::string text) { return Bytes(std::move(text)); }

// `loop` runs a task to its end.
template <class Loop>
void CheckReservations(Loop& loop, ObjectStore& store) {
  const Bytes data = Text("more than a reservation's bytes");
  const auto reserve = [&] { return Must(loop.Run(store.Reserve("r/x"))).value_or("filled"); };
  const std::string deleted = reserve();
  const std::vector<Object> listed = Must(loop.Run(store.List("r"))).objects;
  ASSERT_EQ(listed.size(), 1);
  EXPECT_TRUE(listed[0].name.starts_with("x.") ||
              listed[0].size_bytes == ObjectStore::kReservationBytes);
  Must(loop.Run(store.Delete("r/" + listed[0].name)));
  EXPECT_THAT(loop.Run(store.Fill("r/x", deleted, data)), FailsWith(ErrorKind::kNotFound, "r/x"));
  EXPECT_THAT(Must(loop.Run(store.List("r"))).objects, IsEmpty());

  reserve();  // As if its answer were lost.
  const std::string latest = reserve();
  EXPECT_THAT(loop.Run(store.Fill("r/x", deleted, data)), FailsWith(ErrorKind::kNotFound, "r/x"));
  Must(loop.Run(store.Fill("r/x", latest, data)));
  EXPECT_EQ(reserve(), "filled");
  EXPECT_EQ(Must(loop.Run(store.Get("r/x"))), data);
}

template <class Loop>
void CheckContract(Loop& loop, ObjectStore& store) {
  EXPECT_THAT(Must(loop.Run(store.List(""))).objects, IsEmpty());
  EXPECT_THAT(loop.Run(store.Get("a/absent")), FailsWith(ErrorKind::kNotFound, "a/absent"));
  EXPECT_FALSE(Must(loop.Run(store.KeepsVersions())));

  std::string large(5 * kMiB, '\0');
  for (Random random(1); char& byte : large) byte = static_cast<char>(random.Next());
  for (const auto& [name, bytes] : {std::pair("a/b/large", large),
                                    {"a/b-2/x", "1"},
                                    {"a/empty", ""},
                                    {"a/text", "old"},
                                    {"a/text", "newer"},
                                    {"ab", "top"}}) {
    Must(loop.Run(store.Put(name, Text(bytes))));
    EXPECT_TRUE(Must(loop.Run(store.Get(name))).view() == bytes) << name;
  }
  const ObjectStore::Listing listing = Must(loop.Run(store.List("a")));
  EXPECT_THAT(listing.objects, ElementsAre(Object{"empty", 0}, Object{"text", 5}));
  EXPECT_THAT(listing.folders, ElementsAre("b", "b-2"));
  EXPECT_THAT(Must(loop.Run(store.List(""))).objects, ElementsAre(Object{"ab", 3}));
  EXPECT_THAT(Must(loop.Run(store.List("absent"))).objects, IsEmpty());

  for (const char* name : {"a/text", "a/text", "never/was"}) Must(loop.Run(store.Delete(name)));
  EXPECT_THAT(loop.Run(store.Get("a/text")), FailsWith(ErrorKind::kNotFound, "a/text"));
  EXPECT_THAT(Must(loop.Run(store.List("a"))).objects, ElementsAre(Object{"empty", 0}));

  // More than one of S3's pages.
  std::vector<Object> many;
  many.reserve(1100);
  for (int i = 0; i < 1100; ++i) many.push_back({fmt::format("{:04}", i), 1});
  Must(loop.Run(ForEach(many.size(), 16, [&](std::size_t i) {
    return store.Put("many/" + many[i].name, Text("x"));
  })));
  EXPECT_EQ(Must(loop.Run(store.List("many"))).objects, many);
  CheckReservations(loop, store);
}

TEST(ObjectNames, CannotLeaveTheirFolderOrNeedEscaping) {
  for (const char* name : {"a", "a/b.c/d_e-0", "..a"}) EXPECT_TRUE(io::IsObjectName(name)) << name;
  for (const char* name : {"", "/a", "a/", "a//b", "a/../b", ".", "a b", "a?b", "a%2Fb", "é"})
    EXPECT_FALSE(io::IsObjectName(name)) << name;
}

class SimulatedStore : public testing::Test {
 protected:
  sim::World world;
  sim::Bucket bucket;
  sim::ObjectStore store{world.AddMachine("host-0").runtime(), bucket};
};

TEST_F(SimulatedStore, KeepsTheContract) { CheckContract(world, store); }

TEST_F(SimulatedStore, ALatePutCanUndoADelete) {
  store.conditions().late_request_chance = 1;
  for (int i = 0; i < 20; ++i) {
    ASSERT_THAT(world.Run(store.Put("a", Text("1"))), FailsWith(ErrorKind::kUnknown, "answer"));
  }
  store.conditions() = {};
  Must(world.Run(store.Delete("a")));
  world.RunFor(1min);
  EXPECT_TRUE(bucket.objects.contains("a"));
}

TEST_F(SimulatedStore, WithVersionsKeepsWhatIsDeleted) {
  bucket.keeps_versions = true;
  Must(world.Run(store.Put("a", Text("secret"))));
  Must(world.Run(store.Delete("a")));
  EXPECT_TRUE(Must(world.Run(store.KeepsVersions())));
  EXPECT_THAT(bucket.old_versions, ElementsAre(Text("secret")));
}

struct RealStore : os::OsTest {
  std::unique_ptr<ObjectStore> Open(std::string_view url) {
    return Must(OpenS3Store(runtime, url, access));
  }

  void ExpectEveryCallToFail(ObjectStore& store, ErrorKind kind, const std::string& text) {
    EXPECT_THAT(runtime.Run(store.Get("a/b")), FailsWith(kind, text));
    EXPECT_THAT(runtime.Run(store.List("a")), FailsWith(kind, text));
    EXPECT_THAT(runtime.Run(store.Delete("a/b")), FailsWith(kind, text));
    EXPECT_THAT(runtime.Run(store.KeepsVersions()), FailsWith(kind, text));
    EXPECT_THAT(runtime.Run(store.Put("a/b", Text("1"))), FailsWith(kind, text));
  }

  os::Runtime runtime;
  std::unique_ptr<os::Network> network =
      Must(os::Network::Open(runtime, {.credentials = CredentialsOf("ours")}));
  Address address = FreeAddress();
  S3Access access{"http://" + address, "us-east-1", "key", "secret"};
};

TEST_F(RealStore, AFolderKeepsTheContract) {
  CheckContract(runtime, *OpenFolderStore(runtime, folder()));
}

TEST_F(RealStore, AFolderThatHasGoneIsNotAnEmptyStore) {
  ExpectEveryCallToFail(*OpenFolderStore(runtime, folder() / "gone"), ErrorKind::kInvalid, "gone");
  EXPECT_FALSE(os::fs::exists(folder() / "gone"));
}

TEST_F(RealStore, AWrongAddressIsRefusedByItsForm) {
  for (const char* url : {"bucket", "s3://", "s3://bucket//a", "s3://bucket/a b", "https://b/a"})
    EXPECT_THAT(OpenS3Store(runtime, url, access), FailsWith(ErrorKind::kInvalid, url));
  access.endpoint = address;
  EXPECT_THAT(OpenS3Store(runtime, "s3://bucket", access), FailsWith(ErrorKind::kInvalid, "http"));
}

TEST_F(RealStore, AnEndpointThatIsDownIsNamed) {
  ExpectEveryCallToFail(*Open("s3://bucket"), ErrorKind::kUnknown, address);
}

TEST_F(RealStore, OnlyTheStoresOwnWordMakesAnObjectAbsentOrAListingWhole) {
  os::HttpResponse reply;
  os::HttpServer server(runtime,
                        [&](os::HttpRequest) -> Task<os::HttpResponse> { co_return reply; });
  Must(server.Listen(*network, address));
  const auto store = Open("s3://bucket/folder/");
  const auto error = [](const char* code) {
    return fmt::format("<Error><Code>{}</Code></Error>", code);
  };
  for (const auto& [status, body, kind] :
       {std::tuple(404U, error("NoSuchKey"), ErrorKind::kNotFound),
        {404, error("NoSuchBucket"), ErrorKind::kInvalid},
        {404, "<html>Not found</html>", ErrorKind::kInvalid},
        {301, error("PermanentRedirect"), ErrorKind::kInvalid},
        {503, error("SlowDown"), ErrorKind::kUnavailable},
        {500, error("InternalError"), ErrorKind::kUnknown},
        {504, "", ErrorKind::kUnknown}}) {
    reply = {.status = status, .body = body};
    EXPECT_THAT(runtime.Run(store->Get("a")), FailsWith(kind, "s3://bucket/folder/a")) << body;
  }
  reply = {.body = "<html>Welcome</html>"};
  EXPECT_THAT(runtime.Run(store->List("")), FailsWith(ErrorKind::kInvalid, "as S3 does"));
  EXPECT_THAT(runtime.Run(store->KeepsVersions()), FailsWith(ErrorKind::kInvalid, "as S3 does"));
  reply = {.body = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"};
  EXPECT_THAT(runtime.Run(store->List("")), FailsWith(ErrorKind::kUnavailable, "cut short"));
  reply = {.body = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"};
  EXPECT_TRUE(Must(runtime.Run(store->KeepsVersions())));
}

// Bug 25.41.
TEST_F(RealStore, AWrongRegionAndAnExpiredTokenGetTheirRemedies) {
  os::HttpResponse reply{.status = 301};
  os::HttpServer server(runtime,
                        [&](os::HttpRequest) -> Task<os::HttpResponse> { co_return reply; });
  Must(server.Listen(*network, address));
  const auto store = Open("s3://bucket");
  EXPECT_THAT(runtime.Run(store->Get("a")), FailsWith(ErrorKind::kInvalid, "AWS_REGION"));
  reply = {.status = 400, .body = "<Error><Code>ExpiredToken</Code></Error>"};
  EXPECT_THAT(runtime.Run(store->Get("a")), FailsWith(ErrorKind::kInvalid, "fresh credentials"));
}

TEST_F(RealStore, NoProxyIsTakenFromTheEnvironment) {
  os::HttpServer server(
      runtime, [](os::HttpRequest) -> Task<os::HttpResponse> { co_return {.body = "direct"}; });
  Must(server.Listen(*network, address));
  // NOLINTBEGIN(concurrency-mt-unsafe): no request is under way.
  setenv("http_proxy", ("http://" + FreeAddress()).c_str(), 1);
  unsetenv("no_proxy");
  unsetenv("NO_PROXY");
  const Result<Bytes> got = runtime.Run(Open("s3://bucket")->Get("a"));
  unsetenv("http_proxy");
  // NOLINTEND(concurrency-mt-unsafe)
  EXPECT_EQ(got.value_or(Bytes()), Text("direct"));
}

TEST_F(RealStore, ACancelledRequestHangsUp) {
  std::unique_ptr<os::End> silent;
  const auto listener = Must(
      network->Listen(address, io::Audience::kTenants, [&](std::unique_ptr<io::Stream> stream) {
        silent = std::make_unique<os::End>(std::move(stream));
      }));
  const auto store = Open("s3://bucket");
  Scope scope;
  scope.Spawn([](ObjectStore& to) -> Task<> { std::ignore = co_await to.Get("a"); }(*store));
  os::RunUntil(runtime, [&] { return silent && silent->received.ends_with("\r\n\r\n"); });
  EXPECT_THAT(silent->received, testing::Not(testing::HasSubstr("secret")));
  const Uptime cancelled = runtime.Now();
  scope.Cancel();
  os::RunUntil(runtime, [&] { return silent->closed.has_value(); });
  EXPECT_LT(runtime.Now() - cancelled, 25s);  // Sooner than a stall would have ended it.
}

struct SeaweedFs : RealStore {
  ~SeaweedFs() override {
    server.Send(SIGKILL);
    os::RunUntil(runtime, [this] { return !server.Running(); });
  }

  void Start(const os::fs::path& program) {
    Must(os::WritePrivateFile(folder() / "s3.json", R"({"identities": [{"name": "neap",
        "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin"]}]})"));
    const auto port = [](const Address& of) { return of.substr(of.find(':') + 1); };
    std::vector<std::string> command = {program,
                                        "server",
                                        "-dir=" + folder().native(),
                                        "-ip=127.0.0.1",
                                        "-ip.bind=127.0.0.1",
                                        "-master.telemetry=false",
                                        "-master.volumeSizeLimitMB=64",
                                        "-volume.max=32",
                                        "-volume.minFreeSpace=0",
                                        "-s3",
                                        "-s3.config=" + (folder() / "s3.json").native(),
                                        "-s3.port=" + port(address),
                                        "-s3.port.iceberg=0",
                                        "-filer.localSocket=" + (folder() / "filer").native(),
                                        "-s3.localSocket=" + (folder() / "s3").native()};
    for (const char* flag : {"master.port", "master.port.grpc", "volume.port", "volume.port.grpc",
                             "filer.port", "filer.port.grpc", "s3.port.grpc"}) {
      command.push_back(fmt::format("-{}={}", flag, port(FreeAddress())));
    }
    server = Must(os::Spawn(command, folder() / "log"));
    // It is ready once it takes bytes, which is later than it takes a bucket.
    for (const Uptime deadline = runtime.Now() + 3min;; runtime.Run(io::Sleep(runtime, 200ms))) {
      Send("/bucket", "");
      if (Send("/bucket/probe", std::string(kMiB, 'x'))) return;
      if (runtime.Now() > deadline || !server.Running())
        throw std::runtime_error(Must(os::ReadFile(folder() / "log")));
    }
  }

  bool Send(std::string target, std::string body) {
    const auto response =
        runtime.Run(client.Send({"PUT", std::move(target), Text(std::move(body))}));
    return response && response->status == 200;
  }

  os::Process server;
  S3Client client{runtime, access};
};

// One test, since the server takes seconds to start.
TEST_F(SeaweedFs, KeepsTheContractAndNamesWhatIsWrong) {
  const std::optional<os::fs::path> program = os::FindProgram("weed");
  if (!program) GTEST_SKIP() << "SeaweedFS is not installed: see packaging/install-servers";
  Start(*program);
  CheckContract(runtime, *Open("s3://bucket/some/folder"));
  EXPECT_THAT(Must(runtime.Run(Open("s3://bucket")->List(""))).folders, ElementsAre("some"));

  EXPECT_THAT(runtime.Run(Open("s3://absent")->Get("a")),
              FailsWith(ErrorKind::kInvalid, "NoSuchBucket"));
  EXPECT_THAT(runtime.Run(Open("s3://absent")->List("")),
              FailsWith(ErrorKind::kInvalid, "NoSuchBucket"));

  ASSERT_TRUE(Send("/bucket?versioning=",
                   "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"));
  EXPECT_TRUE(Must(runtime.Run(Open("s3://bucket")->KeepsVersions())));

  access.secret_key = "wrong";
  ExpectEveryCallToFail(*Open("s3://bucket"), ErrorKind::kInvalid, "SignatureDoesNotMatch");
}

}  // namespace
}  // namespace neap::objects
