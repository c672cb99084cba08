#include "files/file_store.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <ctime>

#include "base/checksum.h"
#include "rpc/server.h"
#include "sim/world.h"

namespace neap::files {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr DbId kDb{7};
constexpr Instant kFloor = sim::kGenesis;

std::string Noise(std::size_t size, std::uint64_t seed = 1) {
  Random random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.Next());
  return bytes;
}

Task<Result<WrittenFile>> Write(FileStore& store, std::string bytes) {
  NEAP_CO_LET(const auto writer, co_await store.Create(kDb, kFloor));
  for (std::size_t at = 0; at < bytes.size(); at += 100 * kKiB) {
    NEAP_CO_TRY(co_await writer->Append(Bytes(bytes.substr(at, 100 * kKiB))));
  }
  co_return co_await writer->Finish();
}

// Keeps the outcome of a task that runs beside the test.
template <class T>
Task<> Into(std::optional<T>& outcome, Task<T> task) {
  outcome = co_await task;
}

struct Host {
  Host(sim::World& its_world, const char* name)
      : world(its_world), machine(world.AddMachine(name)) {
    Start();
  }

  void Start() {
    store = &machine.Start<FileStore>(machine.runtime(), machine.disk(), machine.network(),
                                      FileStore::Options{.max_open_files = 4});
    found = world.Run(store->Open()).value()[kDb];
    store->OnDamage([this](DbId, FileId file) { damaged.push_back(file); });
    auto& handlers = machine.Start<rpc::Handlers>();
    store->Serve(handlers);
    auto& server = machine.Start<rpc::Server>(machine.runtime(), handlers);
    EXPECT_TRUE(server.Listen(machine.network(), machine.name()));
  }

  WrittenFile Put(const std::string& bytes) { return world.Run(Write(*store, bytes)).value(); }
  [[nodiscard]] Task<Result<FileRef>> Fetch(FileInfo info, std::vector<Address> peers) const {
    return store->Fetch(kDb, info, std::move(peers), kFloor);
  }
  std::string Read(const FileRef& file) {
    return std::string(world.Run(file->Read(0, kGiB, io::Lane::kRead)).value().view());
  }
  void FlipBit() { machine.disk().FlipBit(machine.disk().Paths().at(0), 5); }

  sim::World& world;
  sim::Machine& machine;
  FileStore* store = nullptr;
  std::vector<FileRef> found;
  std::vector<FileId> damaged;
};

struct Hosts {
  explicit Hosts(std::uint64_t seed = 1) : world(seed) { spdlog::set_level(spdlog::level::off); }

  sim::World world;
  Host a{world, "a"};
  Host b{world, "b"};
  Host c{world, "c"};
};

class FileStoreTest : public testing::Test, protected Hosts {};

TEST_F(FileStoreTest, AFinishedFileSurvivesAPowerLoss) {
  for (const std::size_t size : {0UL, 10UL, 3 * kMiB + 1}) {
    const std::string bytes = Noise(size);
    const WrittenFile written = a.Put(bytes);
    EXPECT_EQ(written.info, (FileInfo{written.file->id(), size, Checksum(bytes)}));
    a.machine.LosePower();
    a.Start();
    EXPECT_EQ(a.Read(a.store->Find(kDb, written.info.id)), bytes);
    EXPECT_EQ(a.store->Floor(kDb), Instant{});
  }
}

// As a restore does whose command is suspended.
TEST_F(FileStoreTest, ASourceThatStallsHoldsUpNoOthersFiles) {
  std::vector<WrittenFile> stalled;
  stalled.reserve(8);
  for (int i = 0; i < 8; ++i) stalled.push_back(a.Put(Noise(5 * kMiB, i)));
  const WrittenFile flushed = b.Put(Noise(5 * kMiB));
  Scope fetches;
  for (const WrittenFile& file : stalled) fetches.Spawn(Fulfil(c.Fetch(file.info, {"a"}), {}));
  a.machine.disk().Stall(1h);
  a.machine.disk().conditions().cache_hit_chance = 0;
  world.RunFor(100ms);
  EXPECT_TRUE(world.Run(c.Fetch(flushed.info, {"b"}), 500ms));
}

TEST_F(FileStoreTest, ACopyIsPacedIfEitherSideHasTenants) {
  const auto serve_tenants = [](Host& host) -> Task<> {
    for (;; co_await io::Sleep(host.machine.runtime(), 10ms)) {
      host.store->errands().pace().OnTenant();
    }
  };
  const std::string bytes = Noise(16 * kMiB);
  for (Host* const busy : {&a, &b, &c}) {
    const WrittenFile written = a.Put(bytes);
    Scope tenants;
    world.RunFor(2s);
    tenants.Spawn(serve_tenants(*busy));
    const Duration began = world.elapsed();
    const ErrandRef errand = b.store->errands().Begin({.within = 1h, .write_bytes = bytes.size()});
    const FileRef copy =
        world.Run(b.store->Fetch(kDb, written.info, {"a"}, kFloor, errand)).value();
    EXPECT_EQ(world.elapsed() - began > 300ms, busy != &c);
    EXPECT_EQ(b.Read(copy), bytes);
  }
}

TEST_F(FileStoreTest, ACopyIsWrittenInLargePiecesOnlyWithoutTenants) {
  const std::string bytes = Noise((16 * kMiB) + 1);
  const WrittenFile written = a.Put(bytes);
  const auto changes_by_copy = [&](Host& to) {
    const ErrandRef errand = to.store->errands().Begin({.purpose = Purpose::kCopy});
    const sim::ChangeNumber before = to.machine.disk().changes();
    const FileRef copy =
        world.Run(to.store->Fetch(kDb, written.info, {"a"}, kFloor, errand)).value();
    EXPECT_TRUE(to.Read(copy) == bytes);
    return to.machine.disk().changes() - before;
  };
  EXPECT_LT(changes_by_copy(b), 32);
  c.store->errands().pace().OnTenant();
  EXPECT_GT(changes_by_copy(c), 64);
}

TEST_F(FileStoreTest, ACopyKeepsWhatItHadGatheredWhenItsSourceFailsOrATenantComes) {
  const std::string bytes = Noise(5 * kMiB);
  const WrittenFile written = a.Put(bytes);
  std::map<std::uint64_t, int> asked;
  const auto read = [&](ReadChunk request, Duration /*limit*/) -> Task<Result<Bytes>> {
    if (++asked[request.offset] == 1 && request.offset == 2 * kChunkBytes)
      co_return Fail(ErrorKind::kUnavailable, "it hung up");
    if (request.offset == 12 * kChunkBytes) a.store->errands().pace().OnTenant();
    co_return co_await a.store->ServeChunk(request);
  };
  const ErrandRef errand = a.store->errands().Begin({.purpose = Purpose::kCopy});
  const FileRef copy =
      world.Run(a.store->FetchFrom(DbId{8}, written.info, {kDb, {"a"}, read}, kFloor, errand))
          .value();
  EXPECT_TRUE(a.Read(copy) == bytes);
  EXPECT_EQ(asked[0], 1);
}

TEST_F(FileStoreTest, TheFloorHoldsUntilTheLastCut) {
  FileRef file = a.Put("secret" + Noise(32 * kMiB)).file;
  file->Retire(1h);
  a.store->errands().pace().OnTenant();
  file.reset();
  world.RunFor(100ms);
  EXPECT_THAT(a.machine.disk().Paths(), IsEmpty());
  EXPECT_THAT(a.machine.disk().Search("secret"), SizeIs(1));
  ASSERT_TRUE(world.RunUntil([&] { return !a.store->Floor(kDb); }));
  EXPECT_THAT(a.machine.disk().Search("secret"), IsEmpty());
}

// Every edit asks for it. Simulated work takes no time, so this goes by the processor's.
TEST_F(FileStoreTest, TheFloorCostsNoMoreAmongThousandsOfFiles) {
  std::vector<FileRef> files{a.Put("outside the manifest").file};
  const auto cost_among = [&](std::size_t count) {
    while (files.size() < count) files.emplace_back(a.Put("in it").file)->set_floor(std::nullopt);
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int round = 0; round < 5; ++round) {
      const std::clock_t began = std::clock();
      for (int i = 0; i < 5000; ++i) {
        EXPECT_EQ(a.store->Floor(kDb), kFloor);
        EXPECT_EQ(a.store->KnownFloor(kDb), kFloor);
      }
      least = std::min(least, std::clock() - began);
    }
    return least;
  };
  const std::clock_t among_few = cost_among(2);
  EXPECT_LT(cost_among(2000), (10 * among_few) + (CLOCKS_PER_SEC / 100));
}

TEST_F(FileStoreTest, TheFloorHoldsUntilARemovalIsDurable) {
  FileRef file = a.Put("secret").file;
  EXPECT_EQ(a.Read(file), "secret");
  file->set_floor(std::nullopt);
  EXPECT_EQ(a.store->Floor(kDb), std::nullopt);
  file->set_floor(kFloor + 1s);

  a.machine.disk().conditions().sync_error_chance = 1;
  file.reset();
  world.RunFor(10s);
  EXPECT_EQ(a.store->Floor(kDb), kFloor + 1s);
  a.machine.disk().conditions().sync_error_chance = 0;
  world.Run(a.store->WaitRemoved(kDb));
  EXPECT_EQ(a.store->Floor(kDb), std::nullopt);
  EXPECT_THAT(a.machine.disk().Search("secret"), IsEmpty());
}

TEST_F(FileStoreTest, FewFilesAreOpenAndAnIdleStoreHasNoneAndDoesNothing) {
  std::vector<FileRef> files;
  for (int i = 0; i < 10; ++i) {
    files.push_back(a.Put(std::to_string(i)).file);
    EXPECT_EQ(a.Read(files.back()), std::to_string(i));
  }
  EXPECT_EQ(a.machine.disk().open_files(), 4);
  world.RunFor(11s);
  EXPECT_EQ(a.machine.disk().open_files(), 0);
  const std::uint64_t events = world.timeline().events_run();
  world.RunFor(1h);
  EXPECT_EQ(world.timeline().events_run(), events);
}

TEST_F(FileStoreTest, ConcurrentFetchesShareOneTransfer) {
  const WrittenFile written = a.Put("bytes");
  const std::uint64_t syncs = b.machine.disk().file_syncs();
  std::vector<Task<Result<FileRef>>> fetches;
  fetches.reserve(5);
  for (int i = 0; i < 5; ++i) fetches.push_back(b.Fetch(written.info, {"c", "a"}));
  for (const auto& file : world.Run(WhenAll(std::move(fetches)))) {
    EXPECT_EQ(b.Read(file.value()), "bytes");
  }
  EXPECT_EQ(b.machine.disk().file_syncs() - syncs, 1);
}

TEST_F(FileStoreTest, AStalledTransferGoesOnFromAnotherPeer) {
  const std::string bytes = Noise(8 * kMiB);
  const WrittenFile written = a.Put(bytes);
  const FileRef copy = world.Run(b.Fetch(written.info, {"a"})).value();

  std::optional<Result<FileRef>> fetched;
  c.machine.Spawn(Into(fetched, c.Fetch(written.info, {"a", "b"})));
  ASSERT_TRUE(world.RunUntil([&] { return c.machine.disk().UsedBytes() > kMiB; }));
  a.machine.runtime().Pause();
  b.FlipBit();  // Only a transfer that starts again would meet it.
  ASSERT_TRUE(world.RunUntil([&] { return fetched.has_value(); }, 2s));
  EXPECT_EQ(c.Read(fetched->value()), bytes);
}

TEST_F(FileStoreTest, ASmallFileDoesNotWaitForLargeOnes) {
  std::vector<WrittenFile> large;
  large.reserve(6);
  for (int i = 0; i < 6; ++i) large.push_back(a.Put(std::string(5 * kMiB, 'x')));
  const WrittenFile small = a.Put("urgent");
  a.machine.network().conditions().latency = {5ms, 5ms};

  std::optional<Result<FileRef>> first_large;
  for (const WrittenFile& file : large)
    b.machine.Spawn(Into(first_large, b.Fetch(file.info, {"a"})));
  EXPECT_TRUE(world.Run(b.Fetch(small.info, {"a"})));
  EXPECT_FALSE(first_large);
  b.machine.Kill();
}

TEST_F(FileStoreTest, ADamagedCopyIsRefusedAndItsHolderFindsOut) {
  const WrittenFile written = a.Put("some bytes");
  const FileRef copy = world.Run(b.Fetch(written.info, {"a"})).value();
  a.FlipBit();
  EXPECT_THAT(world.Run(c.Fetch(written.info, {"a"})).error().message,
              testing::HasSubstr("a sent a damaged copy"));
  world.RunFor(1s);
  EXPECT_THAT(c.machine.disk().Paths(), IsEmpty());
  EXPECT_THAT(a.damaged, ElementsAre(written.info.id));
  EXPECT_EQ(a.store->Find(kDb, written.info.id), nullptr);

  std::optional<Result<FileRef>> awaited;
  a.machine.Spawn(Into(awaited, a.store->WaitRepaired(kDb, written.info.id, 1h)));
  EXPECT_EQ(world.Run(a.Fetch(written.info, {"c", "b"})).value(), written.file);
  EXPECT_EQ(a.Read(written.file), "some bytes");
  EXPECT_EQ(awaited.value().value(), written.file);
  EXPECT_TRUE(world.Run(a.store->Verify(kDb, written.info)));
}

TEST_F(FileStoreTest, AMissingFileIsDamage) {
  const WrittenFile written = a.Put("bytes");
  EXPECT_EQ(a.Read(written.file), "bytes");
  ASSERT_TRUE(world.Run(a.machine.disk().Remove(a.machine.disk().Paths().at(0))));
  EXPECT_EQ(world.Run(a.store->Verify(kDb, written.info)).error().kind, ErrorKind::kDamaged);
  EXPECT_THAT(a.damaged, ElementsAre(written.info.id));
  EXPECT_EQ(world.Run(a.store->WaitRepaired(kDb, written.info.id, 1s)).error().kind,
            ErrorKind::kUnavailable);
}

TEST_F(FileStoreTest, AFileThatAStuckReadKeepsOpenStillCounts) {
  FileRef file = a.Put("secret").file;
  const DbId db = file->db();
  ASSERT_EQ(a.Read(file), "secret");
  a.machine.disk().Stall(10s);
  ASSERT_FALSE(
      world.Run(io::WithTimeout(a.machine.runtime(), 1s, file->Read(0, 6, io::Lane::kRead))));
  a.machine.disk().Stall(0s);
  file.reset();
  ASSERT_TRUE(world.RunUntil([&] { return !a.store->Floor(db); }));
  EXPECT_THAT(a.machine.disk().Search("secret"), testing::IsEmpty());
}

TEST_F(FileStoreTest, APassingReadErrorDoesNotCostTheOnlyCopy) {
  const WrittenFile written = a.Put("bytes");
  a.machine.disk().conditions().read_error_chance = 1;
  EXPECT_EQ(world.Run(written.file->Read(0, 5, io::Lane::kRead)).error().kind, ErrorKind::kDamaged);
  EXPECT_THAT(a.damaged, SizeIs(1));
  a.machine.disk().conditions().read_error_chance = 0;
  EXPECT_EQ(a.Read(world.Run(a.Fetch(written.info, {"b"})).value()), "bytes");
}

TEST_F(FileStoreTest, ACopyIsFoundSoundWithoutWaitingOutADeadPeer) {
  const WrittenFile written = a.Put("bytes");
  a.store->ReportDamage(kDb, written.info.id);
  b.machine.runtime().Pause();
  std::optional<Result<FileRef>> fetched;
  a.machine.Spawn(Into(fetched, a.Fetch(written.info, {"b", "c"})));
  ASSERT_TRUE(world.RunUntil([&] { return fetched.has_value(); }, 2s));
  EXPECT_EQ(a.Read(fetched->value()), "bytes");
}

// Bug 12.84.
TEST_F(FileStoreTest, ASourceThatRefusedIsAskedAgainWhileADeadOneIsWaitedFor) {
  const WrittenFile written = a.Put("bytes");
  const FileRef copy = world.Run(b.Fetch(written.info, {"a"})).value();
  a.machine.runtime().Pause();
  b.store->ReportDamage(kDb, written.info.id);
  std::optional<Result<FileRef>> fetched;
  c.machine.Spawn(Into(fetched, c.Fetch(written.info, {"b", "a"})));
  world.RunFor(100ms);
  ASSERT_TRUE(world.Run(b.Fetch(written.info, {})));  // It finds its copy sound after all.
  ASSERT_TRUE(world.RunUntil([&] { return fetched.has_value(); }, 2s));
  EXPECT_EQ(c.Read(fetched->value()), "bytes");
}

TEST_F(FileStoreTest, AFileWhoseCreationOutlastsItsWriterIsRemoved) {
  std::optional<Result<WrittenFile>> written;
  Scope work;
  a.machine.disk().conditions().latency = {1s, 1s};
  work.Spawn(Into(written, Write(*a.store, "bytes")));
  world.RunFor(1ms);
  a.machine.disk().conditions().latency = {1us, 1us};
  work.Cancel();
  world.RunFor(2s);
  EXPECT_THAT(a.machine.disk().Paths(), IsEmpty());
}

TEST(FileStoreFaults, ACrashAfterAnyChangeLeavesAWholeFileOrNone) {
  const std::string bytes = Noise(1200 * kKiB);
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    for (std::uint64_t changes = 1;; ++changes) {
      SCOPED_TRACE(fmt::format("seed {}, after {} changes", seed, changes));
      Hosts hosts(seed);
      Host& b = hosts.b;
      const WrittenFile written = hosts.a.Put(bytes);
      const std::uint64_t limit = b.machine.disk().changes() + changes;
      std::optional<Result<FileRef>> fetched;
      b.machine.Spawn(Into(fetched, b.Fetch(written.info, {"a"})));
      ASSERT_TRUE(
          hosts.world.RunUntil([&] { return fetched || b.machine.disk().changes() >= limit; }));
      b.machine.LosePower();
      b.Start();
      ASSERT_THAT(b.machine.disk().Paths(), SizeIs(b.found.size()));
      for (const FileRef& file : b.found) ASSERT_TRUE(b.Read(file) == bytes);
      if (fetched) {
        ASSERT_THAT(b.found, SizeIs(1));
        break;
      }
    }
  }
}

TEST(FileStoreFaults, CancelledAndFailedWorkLeavesNothingBehind) {
  const std::string bytes = Noise(300 * kKiB);
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Hosts hosts(seed);
    Host& b = hosts.b;
    Random& random = hosts.world.random();
    const WrittenFile written = hosts.a.Put(bytes);
    b.machine.disk().conditions().sync_error_chance = 0.05;
    b.machine.disk().conditions().write_error_chance = 0.05;
    for (int round = 0; round < 30; ++round) {
      std::optional<Result<FileRef>> fetched;
      std::optional<Result<WrittenFile>> own;
      Scope work;
      work.Spawn(Into(fetched, b.Fetch(written.info, {"a"})));
      work.Spawn(Into(own, Write(*b.store, bytes)));
      hosts.world.RunFor(random.Between(0ms, random.Chance(0.2) ? 50ms : 5ms));
      if (fetched && *fetched) ASSERT_TRUE(b.Read(**fetched) == bytes);
    }
    hosts.world.Run(b.store->WaitRemoved(kDb));
    ASSERT_EQ(b.store->Floor(kDb), std::nullopt);
    hosts.world.RunFor(1s);
    ASSERT_EQ(b.machine.disk().UsedBytes(), 0);
  }
}

}  // namespace
}  // namespace neap::files
