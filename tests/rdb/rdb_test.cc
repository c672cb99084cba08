// The samples are from real servers, with what each said that it held: see make_sample.py.
#include <absl/strings/str_split.h>

#include <csignal>
#include <thread>

#include "os/files.h"
#include "os/process.h"
#include "rdb/crc64.h"
#include "tests/os/fixture.h"
#include "tests/rdb/snapshot.h"

namespace neap::rdb {
namespace {

using namespace std::string_literals;
using os::FailsWith;
using os::Must;

std::string Sample(const std::string& file) {
  return Must(os::ReadFile("tests/rdb/samples/" + file));
}

class Samples : public testing::TestWithParam<std::string> {
 protected:
  std::string bytes = Sample(GetParam() + ".rdb");
  std::vector<std::string> held =
      absl::StrSplit(Sample(GetParam() + ".txt"), '\n', absl::SkipEmpty());
};

INSTANTIATE_TEST_SUITE_P(Servers, Samples,
                         testing::Values("redis-6.2", "redis-7.0", "redis-7.2", "redis-7.4",
                                         "redis-8.8", "valkey-9.1"));

TEST_P(Samples, HoldWhatTheirServerSaidHoweverTheyAreCut) {
  for (const std::size_t piece_bytes : {1, 7, 1 << 20})
    EXPECT_EQ(Must(Snapshot::Of(bytes, piece_bytes)).Lines(), held);
}

TEST_P(Samples, AreTheSameOnceWrittenAgain) {
  for (const auto version : {Writer::Version::kRedis74, Writer::Version::kValkey9}) {
    const std::string written = Must(Snapshot::Of(bytes)).Written(version);
    EXPECT_EQ(Must(Snapshot::Of(written)).Lines(), held);
  }
}

TEST_P(Samples, AreRefusedIfCutShortOrDamaged) {
  Random random(1);
  for (int i = 0; i < 100; ++i) {
    const std::size_t at = 9 + random.Below(bytes.size() - 9);
    EXPECT_THAT(Snapshot::Of(bytes.substr(0, at)), FailsWith(ErrorKind::kDamaged, "at byte")) << at;
    std::string damaged = bytes;
    damaged[at] = static_cast<char>(damaged[at] ^ (1 << random.Below(8)));
    EXPECT_FALSE(Snapshot::Of(damaged)) << at;
  }
}

// With no checksum.
std::string File(const std::string& records) {
  return "REDIS0011" + records + "\xff" + std::string(8, '\0');
}

TEST(Rdb, NamesWhatItCannotTake) {
  EXPECT_THAT(Snapshot::Of(""), FailsWith(ErrorKind::kInvalid, "not an RDB file"));
  EXPECT_THAT(Snapshot::Of("\x1f\x8b a gzip file"), FailsWith(ErrorKind::kInvalid, "unpack"));
  EXPECT_THAT(Snapshot::Of("REDIS0099\x63\x01k"), FailsWith(ErrorKind::kTooNew, "type 99"));
  EXPECT_THAT(Snapshot::Of("REDIS0006"), FailsWith(ErrorKind::kInvalid, "before Redis 5"));
  EXPECT_THAT(Snapshot::Of(File("") + "*1\r\n"), FailsWith(ErrorKind::kInvalid, "append-only"));
  EXPECT_THAT(
      Snapshot::Of(File("\xfe\x02\x07\x04json")),
      FailsWith(ErrorKind::kInvalid, "module's type (at byte 17, in key 'json' of database 2)"));
  EXPECT_THAT(Snapshot::Of(File("\x1c\x03new")), FailsWith(ErrorKind::kTooNew, "key 'new'"));
  EXPECT_THAT(Snapshot::Of(File("\x16\x03old")), FailsWith(ErrorKind::kTooNew, "type 22"));
  EXPECT_THAT(Snapshot::Of(File("\0\x03one\x81\0\0\0\xff\0\0\0\0"s)),
              FailsWith(ErrorKind::kInvalid, "the limit is 1048576 (at byte 23, in key 'one'"));
}

TEST(Rdb, ReadsKnownTypesUnderANewVersion) {
  const std::string file = File("\0\x01k\x01v"s);
  for (const std::string header : {"REDIS0017", "VALKEY081"}) {
    EXPECT_EQ(Must(Snapshot::Of(header + file.substr(header.size()))).Lines(),
              Must(Snapshot::Of(file)).Lines());
  }
  for (const char version : {17, 81}) {
    std::string payload = "\0\x01v"s + version + '\0';
    const std::uint64_t checksum = Crc64(payload);
    for (int shift = 0; shift < 64; shift += 8) payload += static_cast<char>(checksum >> shift);
    EXPECT_TRUE(IsSoundPayload(payload));
  }
}

TEST(Rdb, PassesOverTheMarkThatEndsATransferAndNothingElse) {
  const std::string mark(40, 'c');
  EXPECT_TRUE(Snapshot::Of(File("") + mark, 7));
  for (const std::string& more :
       {mark.substr(1), mark + "c", mark.substr(1) + "*", mark + "*1\r\n"})
    EXPECT_THAT(Snapshot::Of(File("") + more), FailsWith(ErrorKind::kInvalid, "more follows"));
}

TEST(Rdb, TellsOfWhatItPassesOver) {
  const Snapshot snapshot =
      Must(Snapshot::Of(File("\xf5\x02{}"
                             "\xf7\x09\x02\x02\x05\x01x\0"
                             "\0\x01k\x01v"s)));
  EXPECT_THAT(snapshot.omitted,
              testing::ElementsAre("a library of functions", "a module's own data"));
  EXPECT_THAT(snapshot.Lines(), testing::ElementsAre("0 k string -1: v"));
}

TEST(Rdb, ARealServerLoadsWhatIsWritten) {
  const std::string program = os::FindProgram("redis-server").value();
  const os::TemporaryFolder folder = Must(os::TemporaryFolder::Create("neap-rdb"));
  const Snapshot original = Must(Snapshot::Of(Sample("redis-7.0.rdb")));
  // Valkey answers to that name too, and the sample has a word that the two disagree about.
  const bool valkey = std::filesystem::canonical(program).filename() == "valkey-server";
  const std::string written = original.Written(Writer::Version::kCommon, valkey);
  Must(os::WritePrivateFile(folder.path() / "dump.rdb", written));

  // It checks every collection as it loads it, and saves them as it stops.
  const os::Process server =
      Must(os::Spawn({program, "--port", "0", "--unixsocket", folder.path() / "socket", "--dir",
                      folder.path(), "--sanitize-dump-payload", "yes"},
                     folder.path() / "log"));
  const auto log = [&] { return Must(os::ReadFile(folder.path() / "log")); };
  while (server.Running() && log().find("DB loaded") == std::string::npos)
    std::this_thread::sleep_for(10ms);
  server.Send(SIGTERM);
  while (server.Running()) std::this_thread::sleep_for(10ms);

  const std::string saved = Must(os::ReadFile(folder.path() / "dump.rdb"));
  ASSERT_TRUE(saved != written) << log();
  EXPECT_EQ(Must(Snapshot::Of(saved)).Lines(), original.Lines());
}

}  // namespace
}  // namespace neap::rdb
