// RocksDB's side of the write amplification benchmark: levelled compaction with its default shape.
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/statistics.h>
#include <rocksdb/table.h>

#include <memory>

#include "workload.h"

namespace neap::write_amp {
namespace {

class Rocks final : public Store {
 public:
  explicit Rocks(const Workload& workload) {
    rocksdb::BlockBasedTableOptions table;
    table.block_size = 16 * kKiB;
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));

    rocksdb::Options options;
    options.create_if_missing = true;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    options.compression = rocksdb::kNoCompression;
    options.statistics = statistics_;
    options.write_buffer_size = workload.memtable_bytes;
    options.target_file_size_base = workload.memtable_bytes;
    options.max_bytes_for_level_base = 4 * workload.memtable_bytes;
    NEAP_CHECK(rocksdb::DB::Open(options, workload.folder, &db_).ok());
  }

  void Write(const Batch& batch) override {
    rocksdb::WriteBatch writes;
    for (const auto& [key, value] : batch) NEAP_CHECK(writes.Put(key, value).ok());
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    NEAP_CHECK(db_->Write(options, &writes).ok() && db_->WaitForCompact({}).ok());
  }

  std::optional<std::string> Get(const std::string& key) override {
    std::string value;
    return db_->Get({}, key, &value).ok() ? std::optional(value) : std::nullopt;
  }

  State Measure() override {
    rocksdb::ColumnFamilyMetaData family;
    db_->GetColumnFamilyMetaData(&family);
    State state{statistics_->getTickerCount(rocksdb::FLUSH_WRITE_BYTES) +
                    statistics_->getTickerCount(rocksdb::COMPACT_WRITE_BYTES),
                family.size};
    for (const rocksdb::LevelMetaData& level : family.levels) {
      const auto files = static_cast<double>(level.files.size());
      state.runs += level.level == 0 ? files : std::min(files, 1.0);
    }
    return state;
  }

 private:
  std::shared_ptr<rocksdb::Statistics> statistics_ = rocksdb::CreateDBStatistics();
  std::unique_ptr<rocksdb::DB> db_;
};

}  // namespace
}  // namespace neap::write_amp

int main(int argc, char** argv) {
  const neap::write_amp::Workload workload(argc, argv);
  neap::write_amp::Rocks store(workload);
  workload.Run(store);
}
