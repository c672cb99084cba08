// Neap's side of the write amplification benchmark: the engine and its workers in a simulated
// world, which changes how long things take but not the bytes that they write.
#include "tests/engine/rig.h"
#include "workload.h"

namespace neap::write_amp {
namespace {

class Neap final : public Store {
 public:
  explicit Neap(const Workload& workload)
      : rig_({.seed = workload.seed, .memory = {.flush_bytes = workload.memtable_bytes}}),
        db_(rig_.Create({.slice_bytes = engine::Settings().slice_bytes /
                                        engine::MemoryBudget::Limits().flush_bytes *
                                        workload.memtable_bytes,
                         .compression = Compression::kNone})) {}

  void Write(const Batch& batch) override {
    NEAP_CHECK(rig_.Write(db_, [&](engine::Transaction& transaction) {
      for (const auto& [key, value] : batch) transaction.Put(0, key, value, {});
    }));
    if (std::exchange(edits_, db_.manifest.edits) == db_.manifest.edits) return;
    while (rig_.engine(db_).Report().merges_running > 0) rig_.world.RunFor(100ms);
  }

  std::optional<std::string> Get(const std::string& key) override {
    return rig_.Get(db_, key).value();
  }

  State Measure() override {
    const engine::Counters& counters = rig_.shared().counters;
    const engine::FamilyReport family = rig_.engine(db_).Report().families.at(0);
    return {
        counters.flush_output_bytes + counters.merge_output_bytes + counters.rewrite_output_bytes,
        family.bytes, static_cast<double>(family.runs) / static_cast<double>(family.slices)};
  }

 private:
  engine::Rig rig_;
  engine::Stored& db_;
  std::uint64_t edits_ = 0;
};

}  // namespace
}  // namespace neap::write_amp

int main(int argc, char** argv) {
  const neap::write_amp::Workload workload(argc, argv);
  neap::write_amp::Neap store(workload);
  workload.Run(store);
}
