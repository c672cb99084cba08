#include "os/disk.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>

#include "os/files.h"
#include "tests/os/fixture.h"

namespace {
std::atomic<int> range_sync_error = 0;
std::atomic<int> submit_error = 0;
}  // namespace

// It takes the place of the C library's.
extern "C" int sync_file_range(int fd, off64_t offset, off64_t count, unsigned flags) {
  if (range_sync_error == 0) return syscall(SYS_sync_file_range, fd, offset, count, flags);
  errno = range_sync_error;
  return -1;
}

// And this of liburing's.
extern "C" int io_uring_submit(io_uring* ring) {
  return submit_error == 0 ? io_uring_submit_and_wait(ring, 0) : -submit_error;
}

namespace neap::os {
namespace {

using io::Lane;
using testing::ElementsAre;
using testing::FieldsAre;

struct DiskTest : OsTest {
  template <class T>
  T Do(Task<Result<T>> task) {
    return Must(runtime.Run(std::move(task)));
  }
  std::shared_ptr<io::File> Put(const std::string& path, std::string text) {
    auto file = Do(disk->Create(path));
    Do(file->WriteAndSync(0, Bytes(std::move(text)), Lane::kCommit));
    return file;
  }

  Runtime runtime;
  std::unique_ptr<io::Disk> disk = Must(OpenDisk(runtime, folder() / "a" / "node"));
};

// Bug 25.31.
TEST_F(DiskTest, AKernelThatCannotSyncARangeStillTakesWrites) {
  const auto file = Do(disk->Create("file"));
  const auto write = [&](int error) {
    range_sync_error = error;
    return runtime.Run(file->Write(0, Bytes(std::string("text")), Lane::kBulk)).has_value();
  };
  EXPECT_TRUE(write(ENOSYS));
  EXPECT_FALSE(write(EIO));
  EXPECT_TRUE(write(0));
}

// Bug 25.43.
TEST_F(DiskTest, ThreadsReadIfTheRingCannotBeEntered) {
  if (runtime.ring() == nullptr) GTEST_SKIP() << "there is no io_uring here";
  const auto file = Put("file", "text");
  submit_error = EPERM;
  for (int i = 0; i < 2; ++i) {
    const auto read = runtime.Run(io::WithTimeout(runtime, 30s, file->Read(0, 4, Lane::kRead)));
    EXPECT_EQ(read.value_or(Bytes()).view(), "text");
  }
  submit_error = 0;
}

// The disk of a host, which has a span and a segment. Another program then copies files in.
struct CustodyTest : DiskTest {
  CustodyTest() {
    disk.reset();
    disk = Must(Reopen());
    Do(disk->List(""));
    Put("span-1", "");
    segment = Put("segment-1", kOwn);
  }
  Result<std::unique_ptr<io::Disk>> Reopen() {
    return OpenDisk(runtime, node, [](std::string_view name) -> std::optional<std::size_t> {
      if (name.starts_with("span")) return 0;
      return name.starts_with("segment") ? std::optional(16) : std::nullopt;
    });
  }
  void CopyIn(const std::string& name, std::string_view text) {
    std::ofstream(node / name) << text;
  }
  template <class T>
  void ExpectRefused(Task<Result<T>> change, const std::string& name, std::string_view text) {
    CopyIn(name, text);
    EXPECT_THAT(runtime.Run(std::move(change)), FailsWith(ErrorKind::kSystem, name));
    EXPECT_EQ(Must(ReadFile(node / name)), text);
    EXPECT_THAT(runtime.Run(disk->Remove("span-1")), FailsWith(ErrorKind::kSystem, name));
    EXPECT_THAT(runtime.Run(disk->CheckInPlace()), FailsWith(ErrorKind::kNotFound, name));
    disk.reset();
    EXPECT_THAT(Reopen(), FailsWith(ErrorKind::kSystem, "files were copied into"));
    std::filesystem::remove(node / "files-were-copied-in");
    EXPECT_TRUE(Reopen());
  }
  // A lease holds up the check as it opens the old file, and the stranger takes its name meanwhile.
  void ExpectKeptIfMovedInDuring(Task<Result<>> change) {
    segment.reset();
    CopyIn("arriving", kOther);
    const Descriptor leased(open((node / "segment-1").c_str(), O_RDONLY | O_CLOEXEC));
    ASSERT_EQ(fcntl(leased.get(), F_SETSIG, SIGURG), 0);
    ASSERT_EQ(fcntl(leased.get(), F_SETLEASE, F_WRLCK), 0);
    const std::jthread mover([&](const std::stop_token& stop) {
      while (fcntl(leased.get(), F_GETLEASE) == F_WRLCK && !stop.stop_requested()) {
        std::this_thread::sleep_for(1ms);
      }
      std::filesystem::rename(node / "arriving", node / "segment-1");
      fcntl(leased.get(), F_SETLEASE, F_UNLCK);
    });
    EXPECT_THAT(runtime.Run(std::move(change)), FailsWith(ErrorKind::kSystem, "segment-1"));
    EXPECT_EQ(ReadFile(node / "segment-1").value_or("nothing"), kOther);
  }
  // The disk's calls begin when they are made.
  template <class Call>
  static std::invoke_result_t<Call> Later(Call call) {
    co_return co_await call();
  }

  static constexpr const char* kOwn = "neap.log11111111 and its records";
  static constexpr const char* kOther = "neap.log22222222 and its records";
  const std::filesystem::path node = folder() / "a/node";
  std::shared_ptr<io::File> segment;
};

TEST_F(CustodyTest, NoFileIsCreatedOverAStranger) {
  ExpectRefused(Later([&] { return disk->Create("segment-2"); }), "segment-2", kOther);
}

TEST_F(CustodyTest, NoneIsRenamedOverOne) {
  Put("segment-1.part", kOwn);
  ExpectRefused(Later([&] { return disk->Rename("segment-1.part", "segment-1"); }), "segment-1",
                kOther);
}

TEST_F(CustodyTest, ASecondNameIsNoStranger) {
  Do(disk->Link("segment-1", "segment-2"));
  Do(disk->List(""));
  Do(disk->Remove("segment-1"));
  EXPECT_EQ(Must(ReadFile(node / "segment-2")), kOwn);
  Do(disk->Remove("segment-2"));
}

TEST_F(CustodyTest, AStrangerIsNotRemoved) {
  ExpectRefused(Later([&] { return disk->Remove("segment-1"); }), "segment-1", kOther);
}

TEST_F(CustodyTest, NorOneThatIsMovedInJustAfterTheCheck) {
  ExpectKeptIfMovedInDuring(Later([&] { return disk->Remove("segment-1"); }));
}

TEST_F(CustodyTest, NorIsAnyRenamedOverSuchAOne) {
  Put("segment-1.part", kOwn);
  ExpectKeptIfMovedInDuring(Later([&] { return disk->Rename("segment-1.part", "segment-1"); }));
}

TEST_F(CustodyTest, NorCreatedOverIt) {
  const auto create = [&]() -> Task<Result<>> {
    NEAP_CO_TRY(co_await disk->Create("segment-1"));
    co_return {};
  };
  ExpectKeptIfMovedInDuring(create());
}

TEST_F(CustodyTest, ARemovalThatGotHalfwayIsFinishedByTheNext) {
  std::filesystem::rename(node / "segment-1", node / "segment-1-0.part");
  Do(disk->Remove("segment-1"));
  EXPECT_FALSE(std::filesystem::exists(node / "segment-1-0.part"));
}

// On a full disk, a new name may not fit into the folder. Here it is taken.
TEST_F(CustodyTest, AFileThatCannotBeMovedAsideIsRemovedAllTheSame) {
  std::filesystem::create_directory(node / "segment-1-0.part");
  Do(disk->Remove("segment-1"));
  EXPECT_FALSE(std::filesystem::exists(node / "segment-1"));
}

TEST_F(CustodyTest, NorWrittenToThroughAFileThatWasOpen) {
  ExpectRefused(Later([&] { return segment->WriteAndSync(20, Bytes("more"), Lane::kCommit); }),
                "segment-1", kOther);
}

TEST_F(CustodyTest, NorWhileItHasYetToBeFilled) {
  ExpectRefused(Later([&] { return segment->Write(20, Bytes("more"), Lane::kBulk); }), "segment-1",
                "");
}

TEST_F(CustodyTest, AListingFindsOne) {
  ExpectRefused(Later([&] { return disk->List(""); }), "span-2", "");
}

TEST_F(CustodyTest, EvenUnderAKnownName) {
  ExpectRefused(Later([&] { return disk->List(""); }), "segment-1", kOther);
}

TEST_F(CustodyTest, SoDoesOpeningAFileThatWasThereAtTheStart) {
  disk.reset();
  disk = Must(Reopen());
  Do(disk->Open("segment-1"));
  ExpectRefused(Later([&] { return disk->Edit("segment-1"); }), "segment-1", kOther);
}

TEST_F(CustodyTest, DamageAndNotesAndACopyOfItsOwnAreNoStrangers) {
  CopyIn("notes.txt", "mine");
  std::filesystem::remove(node / "span-1");
  CopyIn("span-1", "");
  for (const char* text : {kOwn, "neap.log11111311 and its records", "################"}) {
    CopyIn("segment-1", text);
    Do(segment->WriteAndSync(20, Bytes("more"), Lane::kCommit));
    Do(disk->Open("segment-1"));
    Do(disk->List(""));
  }
  Do(disk->Rename("span-1", "span-2"));
  Do(disk->Remove("segment-1"));
  Do(disk->CheckInPlace());
}

TEST_F(CustodyTest, NorAreItsOwnCallsWhenTheyOverlap) {
  const auto done = [](auto call) -> Task<bool> { co_return (co_await call).has_value(); };
  const auto replace = [&](std::string text) -> Task<Result<>> {
    NEAP_CO_LET(const auto file, co_await disk->Create("segment-1.part"));
    NEAP_CO_TRY(co_await file->Write(0, Bytes(std::move(text)), Lane::kBulk));
    co_return co_await disk->Rename("segment-1.part", "segment-1");
  };
  for (int round = 0; round < 200; ++round) {
    std::vector<Task<bool>> calls;
    calls.push_back(done(replace(round % 2 == 0 ? kOther : kOwn)));
    for (int i = 0; i < 4; ++i) {
      calls.push_back(done(disk->Create("span-2")));
      calls.push_back(done(disk->Remove("span-2")));
      calls.push_back(done(disk->Rename("span-2", "span-3")));
      calls.push_back(done(disk->Open("segment-1")));
      calls.push_back(done(disk->List("")));
    }
    runtime.Run(WhenAll(std::move(calls)));
  }
  Do(disk->CheckInPlace());
}

TEST_F(DiskTest, ManyReadsAtOnceAreRightInThePageCacheOrPastIt) {
  std::string all;
  for (int i = 0; all.size() < 100'000; ++i) all += std::to_string(i);
  Put("f", all);
  for (const std::uint64_t memory_bytes : {std::uint64_t{0}, MemoryBytes()}) {
    disk.reset();
    disk = Must(OpenDisk(runtime, folder() / "a" / "node", {}, {}, memory_bytes));
    const auto file = Do(disk->Open("f"));
    // More than a ring holds. The last ones reach past the end.
    std::vector<Task<Result<Bytes>>> reads;
    for (std::size_t at = 0; at < all.size(); at += 101) {
      reads.push_back(file->Read(at, 5000, Lane::kRead));
    }
    for (std::size_t at = 0; const Result<Bytes>& bytes : runtime.Run(WhenAll(std::move(reads)))) {
      ASSERT_EQ(bytes.value().view(), all.substr(std::exchange(at, at + 101), 5000));
    }
    EXPECT_EQ(runtime.Run(file->TryRead(runtime, 1, 3)),
              runtime.ring() != nullptr ? std::optional(Bytes("123")) : std::nullopt);
    EXPECT_EQ(runtime.Run(file->TryRead(runtime, all.size() - 1, 2)), std::nullopt);
    EXPECT_EQ(disk->OldestCalls().prompt, Duration{});
  }
}

TEST_F(DiskTest, ReadsWhatWasWritten) {
  Do(Put("f", "hello")->Write(5, Bytes(" world"), Lane::kBulk));
  const auto file = Do(disk->Open("f"));
  EXPECT_EQ(Do(file->Read(6, 100, Lane::kRead)).view(), "world");
  EXPECT_EQ(Do(file->Read(50, 1, Lane::kRead)).view(), "");
  EXPECT_EQ(file->ReadCached(6, 100), std::nullopt);
  // Some file systems can't tell what is cached.
  EXPECT_EQ(file->ReadCached(0, 5).value_or(Bytes("hello")).view(), "hello");
  EXPECT_THAT(runtime.Run(file->Write(0, Bytes("x"), Lane::kBulk)),
              FailsWith(ErrorKind::kSystem, "node/f"));
}

TEST_F(DiskTest, CutsOnlyAFileThatNobodyElseCanRead) {
  Put("f", std::string(3 * 4096, 'x'));
  const std::filesystem::path path = folder() / "a/node/f";
  const std::filesystem::path link = folder() / "link";
  std::filesystem::create_hard_link(path, link);
  const auto file = Do(disk->Edit("f"));
  auto reader = Do(disk->Open("f"));
  const auto size = [&] { return Do(file->Read(0, kMiB, Lane::kRead)).size(); };

  Do(disk->Remove("f"));
  std::filesystem::rename(link, path);
  EXPECT_EQ(runtime.Run(file->Cut(4096)), 0);
  Do(disk->Remove("f"));
  EXPECT_EQ(runtime.Run(file->Cut(4096)), 0);
  EXPECT_EQ(size(), 3 * 4096);

  reader.reset();  // It is closed on another thread.
  while (runtime.Run(file->Cut(4096)) == 0 && size() == 3 * 4096) std::this_thread::yield();
  EXPECT_EQ(size(), 2 * 4096);
  EXPECT_EQ(runtime.Run(file->Cut(UINT64_MAX)), 0);
  EXPECT_EQ(size(), 0);
}

TEST_F(DiskTest, ColdWritesMayHaveAnySizeAndPlace) {
  const auto file = Do(disk->Create("f"));
  std::string all;
  for (const std::size_t size : {8192, 100, 4096, 3996, 4096, 7}) {
    const Bytes bytes(std::string(size, static_cast<char>('a' + (all.size() % 23))));
    Do(size == 4096 ? file->WriteAndSync(all.size(), bytes, Lane::kCold)
                    : file->Write(all.size(), bytes, Lane::kCold));
    all += bytes.view();
    EXPECT_EQ(Do(file->Read(1, all.size(), Lane::kRead)).view(), all.substr(1));
  }
}

TEST_F(DiskTest, AReplacedOrRemovedFileStaysReadable) {
  const auto first = Put("f", "first");
  const auto second = Put("f", "2nd");
  Do(disk->Remove("f"));
  EXPECT_EQ(Do(first->Read(0, 9, Lane::kRead)).view(), "first");
  EXPECT_EQ(Do(second->Read(0, 9, Lane::kRead)).view(), "2nd");
}

TEST_F(DiskTest, AFileIsNotGoneWhileACopyInItsFoldersPlaceHasIt) {
  const std::filesystem::path node = folder() / "a/node";
  const std::filesystem::path copy = node.string() + ".copy";
  Put("f", "deleted");
  std::filesystem::copy(node, copy, std::filesystem::copy_options::recursive);
  std::filesystem::remove_all(node);
  std::filesystem::rename(copy, node);
  EXPECT_THAT(runtime.Run(disk->Remove("f")), FailsWith(ErrorKind::kSystem, "has replaced"));
  EXPECT_THAT(runtime.Run(disk->Remove("none")), FailsWith(ErrorKind::kNotFound, "node/none"));
  EXPECT_TRUE(std::filesystem::exists(node / "f"));
}

TEST_F(DiskTest, ListsFilesByName) {
  Do(disk->CreateFolder("d"));
  Do(disk->CreateFolder("d"));
  Do(disk->CreateFolder("d/inner"));
  Put("d/b", "bb");
  Put("c", "c");
  Do(disk->Rename("c", "d/a"));
  EXPECT_THAT(Do(disk->List("d")), ElementsAre(FieldsAre("a", 1), FieldsAre("b", 2)));
  EXPECT_THAT(Do(disk->List("")), ElementsAre());
  const io::DiskSpace space = Do(disk->Space());
  EXPECT_LT(space.free_bytes, space.total_bytes);
}

TEST_F(DiskTest, MissingPathsAreNotFound) {
  const auto not_found = FailsWith(ErrorKind::kNotFound, "node/none");
  EXPECT_THAT(runtime.Run(disk->Open("none")), not_found);
  EXPECT_THAT(runtime.Run(disk->Create("none/f")), not_found);
  EXPECT_THAT(runtime.Run(disk->Remove("none")), not_found);
  EXPECT_THAT(runtime.Run(disk->Rename("none", "f")), not_found);
  EXPECT_THAT(runtime.Run(disk->List("none")), not_found);
  EXPECT_THAT(runtime.Run(disk->SyncFolder("none")), not_found);
}

// A sync of a folder that does not exist fails, which shows which sync a caller was given.
TEST_F(DiskTest, AFolderSyncNeverJoinsOneThatBeganBeforeIt) {
  Scope cancelled;
  cancelled.Spawn([](io::Disk& on) -> Task<> { (void)co_await on.SyncFolder("d"); }(*disk));
  RunReady();
  std::this_thread::sleep_for(20ms);  // It has failed by now, but the loop has not heard.
  cancelled.Cancel();
  fs::create_directory(folder() / "a/node/d");

  std::vector<Task<Result<>>> syncs;
  syncs.reserve(100);
  for (int i = 0; i < 100; ++i) syncs.push_back(disk->SyncFolder("d"));
  EXPECT_TRUE(runtime.Run(AllSucceed(std::move(syncs))));
}

TEST_F(DiskTest, OneFolderHasOneUser) {
  EXPECT_THAT(OpenDisk(runtime, folder() / "a/node"),
              FailsWith(ErrorKind::kUnavailable, "another process is using"));
  disk.reset();
  EXPECT_TRUE(OpenDisk(runtime, folder() / "a/node"));
}

TEST_F(DiskTest, EveryCallStaysInTheFolderThatWasOpened) {
  const std::filesystem::path path = folder() / "a/node";
  Do(disk->CheckInPlace());
  Put("f", "ours");
  std::filesystem::rename(path, folder() / "moved");
  Must(CreatePrivateFolder(path));
  for (const char* name : {"f", "g", "h"}) Must(WritePrivateFile(path / name, "theirs"));

  EXPECT_EQ(Must(std::move(runtime.Run(disk->ReadFiles({"f"})).front())), "ours");
  Put("g", "ours");
  Do(disk->Rename("g", "h"));
  Do(disk->Remove("f"));
  Do(disk->CreateFolder("d"));
  EXPECT_THAT(Do(disk->List("")), ElementsAre(FieldsAre("h", 4)));
  EXPECT_THAT(runtime.Run(disk->CheckInPlace()), FailsWith(ErrorKind::kNotFound, "no longer"));
  for (const char* name : {"f", "g", "h"}) EXPECT_EQ(Must(ReadFile(path / name)), "theirs");
  EXPECT_FALSE(std::filesystem::exists(path / "d"));
}

TEST_F(DiskTest, AFolderThatWasRemovedIsMadeAnewOnlyIfNothingHasItsPlace) {
  const std::filesystem::path path = folder() / "a/node";
  std::filesystem::remove_all(path);
  Do(disk->CheckInPlace());
  Put("f", "ours");
  EXPECT_EQ(Must(ReadFile(path / "f")), "ours");
  EXPECT_THAT(OpenDisk(runtime, path), FailsWith(ErrorKind::kUnavailable, "another process"));

  std::filesystem::copy(path, folder() / "copy");
  std::filesystem::remove_all(path);
  std::filesystem::create_directory_symlink(folder() / "copy", path);
  EXPECT_THAT(runtime.Run(disk->CheckInPlace()), FailsWith(ErrorKind::kNotFound, "no longer"));
}

TEST_F(DiskTest, AFileKnowsWhenACopyHasTakenItsName) {
  const auto file = Put("f", "ours");
  EXPECT_FALSE(runtime.Run(file->Displaced()));
  Put("f", "ours");
  EXPECT_TRUE(runtime.Run(file->Displaced()));
}

TEST_F(DiskTest, ReadsFromTheDeviceEndWithTheFile) {
  const auto file = Put("f", std::string(5000, 'x'));
  EXPECT_EQ(Do(file->Read(4000, 8192, Lane::kDevice)).view(), std::string(1000, 'x'));
  EXPECT_EQ(Do(file->Read(8192, 8192, Lane::kDevice)).view(), "");
}

}  // namespace
}  // namespace neap::os
