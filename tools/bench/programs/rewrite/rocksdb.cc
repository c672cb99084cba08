// RocksDB's side of the rewrite benchmark: a local CompactFiles, which passes over the data once.
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/memtablerep.h>
#include <rocksdb/table.h>

#include <memory>

#include "workload.h"

namespace neap::rewrite_bench {
namespace {

constexpr int kBottomLevel = 6;

void Must(const rocksdb::Status& status) {
  if (!status.ok()) Die(status.ToString());
}

rocksdb::CompressionType Translate(Compression compression) {
  if (compression == Compression::kNone) return rocksdb::kNoCompression;
  return compression == Compression::kLz4 ? rocksdb::kLZ4Compression : rocksdb::kZSTD;
}

// Neap's block size, filter and checksum. All else is whatever makes a compaction cheapest.
rocksdb::Options BestOptions(const Workload& workload) {
  rocksdb::BlockBasedTableOptions table;
  table.block_size = 16 * kKiB;
  table.checksum = rocksdb::kXXH3;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = Translate(workload.compression);
  options.disable_auto_compactions = true;
  options.allow_mmap_reads = true;
  options.info_log_level = rocksdb::InfoLogLevel::ERROR_LEVEL;
  // These only make loading quicker.
  options.write_buffer_size = 4 * kGiB;
  options.memtable_factory = std::make_shared<rocksdb::VectorRepFactory>();
  options.allow_concurrent_memtable_write = false;
  return options;
}

void Write(rocksdb::DB& db, const Workload& workload, int round) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  workload.Changes(round, [&](std::string_view key, std::optional<std::string_view> value) {
    Must(value ? db.Put(options, key, *value) : db.Delete(options, key));
  });
  Must(db.Flush({}));
}

struct Files {
  explicit Files(rocksdb::DB& db) {
    std::vector<rocksdb::LiveFileMetaData> live;
    db.GetLiveFilesMetaData(&live);
    for (const auto& file : live) {
      names.push_back(file.name);
      bytes += file.size;
    }
  }

  std::vector<std::string> names;
  std::uint64_t bytes = 0;
};

void Rewrite(rocksdb::DB& db, const Workload& workload, const Files& files) {
  rocksdb::CompactionOptions options;
  options.compression = Translate(workload.compression);
  Must(db.CompactFiles(options, files.names, kBottomLevel));
}

void Measure(const Workload& workload) {
  std::unique_ptr<rocksdb::DB> db;
  Must(rocksdb::DB::Open(BestOptions(workload), workload.folder, &db));
  Write(*db, workload, 0);
  Rewrite(*db, workload, Files(*db));  // It zeroes the sequence numbers, as in any old file.

  for (int round = 1; round <= workload.rounds; ++round) {
    Write(*db, workload, round);
    const Files inputs(*db);
    const double start_s = Seconds();
    const double wall_start_s = Seconds(CLOCK_MONOTONIC);
    Rewrite(*db, workload, inputs);
    Round cost{.input_bytes = inputs.bytes,
               .rewriter_cpu_s = Seconds() - start_s,
               .wall_s = Seconds(CLOCK_MONOTONIC) - wall_start_s};
    cost.output_bytes = Files(*db).bytes;
    cost.Print();
  }

  Digest digest;
  const std::unique_ptr<rocksdb::Iterator> entry(db->NewIterator({}));
  for (entry->SeekToFirst(); entry->Valid(); entry->Next()) {
    digest.Add(entry->key().ToStringView(), entry->value().ToStringView());
  }
  Must(entry->status());
  digest.Check(workload);
}

}  // namespace
}  // namespace neap::rewrite_bench

int main(int argc, char** argv) {
  neap::rewrite_bench::Measure(neap::rewrite_bench::Workload::FromFlags(argc, argv));
}
