// A batch as another host forwards it. The primary runs it or refuses it.
#include "redis/pending_batch.h"
#include "sim/world.h"
#include "tests/redis/memory_backend.h"
#include "tools/check/fuzz/fuzzer.h"

namespace neap {

void Fuzz(std::string_view input) {
  sim::World world;
  redis::MemoryDatabase database;
  redis::MemoryTransaction transaction(database, world.WallTime());
  const redis::Batch batch{.commands = Bytes(std::string(input)), .writes = true};
  std::string result;
  if (world.Run(redis::Execute(batch, transaction, result))) {
    NEAP_CHECK(redis::TakeFooter(result, 0).has_value());
  }
  std::string forged(input);
  if (redis::TakeFooter(forged, 0)) NEAP_CHECK(forged.size() < input.size());
}

std::vector<std::string> Seeds() {
  redis::PendingBatch batch;
  for (const std::vector<std::string_view>& args : {
           std::vector<std::string_view>{"mset", "a", "1", "b", "2"},
           {"set", "c", "3", "px", "100"},
           {"incrby", "a", "5"},
           {redis::kScanStep, "7", "a", "count", "1"},
           {redis::kMarkStep, "a"},
           {redis::kCountStep, ""},
           {redis::kReplyStep, "+OK\r\n"},
       }) {
    batch.Add(redis::Access::kGrow, 0, args);
  }
  redis::Header header{.room_bytes = kMiB};
  std::vector<std::string> seeds{std::string(batch.Seal(header).commands.view())};
  header.block_steps = batch.size();
  header.watched.push_back({.key = "w"});
  seeds.emplace_back(batch.Seal(header).commands.view());
  return seeds;
}

}  // namespace neap
