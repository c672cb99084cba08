// RocksDB's side of the restart benchmark.
//
//   reopen_peer crash FOLDER COUNT    fills databases, and exits without closing them
//   reopen_peer reopen FOLDER COUNT   prints the seconds until each family has answered a read
#include <fmt/core.h>
#include <rocksdb/db.h>
#include <sys/resource.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <functional>
#include <memory>
#include <thread>

#include "base/check.h"

namespace {

constexpr int kThreads = 16;
constexpr int kKeys = 10;
constexpr std::size_t kValueBytes = 200;

struct Database {
  void Open(const std::string& path) {
    rocksdb::Options options;
    options.create_if_missing = options.create_missing_column_families = true;
    options.compression = rocksdb::kLZ4Compression;
    // These three make reopening quickest.
    options.avoid_flush_during_recovery = options.skip_stats_update_on_db_open = true;
    options.max_file_opening_threads = 1;
    // Or each log would reserve 70 MB of the disk.
    options.allow_fallocate = false;
    const std::vector<rocksdb::ColumnFamilyDescriptor> named = {
        {"default", options}, {"b", options}, {"c", options}};
    NEAP_CHECK(rocksdb::DB::Open(options, path, named, &families, &db).ok());
  }

  void Write(char filler) const {
    for (rocksdb::ColumnFamilyHandle* family : families) {
      for (int key = 0; key < kKeys; ++key) {
        NEAP_CHECK(db->Put({}, family, std::to_string(key), std::string(kValueBytes, filler)).ok());
      }
    }
    NEAP_CHECK(db->SyncWAL().ok());
  }

  void Expect(char filler) const {
    for (rocksdb::ColumnFamilyHandle* family : families) {
      std::string value;
      NEAP_CHECK(db->Get({}, family, "0", &value).ok() &&
                 value == std::string(kValueBytes, filler));
    }
  }

  std::unique_ptr<rocksdb::DB> db;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
};

void InParallel(std::size_t count, const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t i = next++; i < count; i = next++) work(i);
    });
  }
}

}  // namespace

int main(int argc, char** argv) {
  NEAP_CHECK(argc == 4);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  const bool crash = std::string_view(argv[1]) == "crash";
  std::vector<Database> databases(std::stoul(argv[3]));
  const auto start = std::chrono::steady_clock::now();
  InParallel(databases.size(), [&](std::size_t i) {
    Database& database = databases[i];
    database.Open(fmt::format("{}/{}", argv[2], i));
    if (!crash) return database.Expect('n');
    database.Write('o');
    NEAP_CHECK(database.db->Flush({}, database.families).ok());
    database.Write('n');
  });
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
  if (!crash) fmt::print("{}\n", taken.count());
  (void)std::fflush(stdout);
  std::_Exit(0);
}
