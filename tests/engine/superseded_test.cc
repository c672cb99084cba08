#include "engine/superseded.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/random.h"
#include "engine/writes.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

using Key = std::pair<FamilyIndex, std::string>;

struct Effect {
  std::map<Key, std::pair<std::string, bool>> values;
  std::vector<Key> new_collections;  // In the order in which blocked clients would learn of them.

  bool operator==(const Effect&) const = default;
};

Effect EffectOf(std::string_view rest) {
  Effect effect;
  while (!rest.empty()) {
    const auto [family, entry, deletes_range, end] = TakeWrite(rest);
    const Key key(family, entry.key);
    if (entry.tombstone) {
      std::erase_if(effect.values, [&](const auto& one) {
        return deletes_range ? one.first.first == family && one.first >= key : one.first == key;
      });
      continue;
    }
    auto& value = effect.values[key];
    if (entry.typed && !value.second) effect.new_collections.push_back(key);
    value = {std::string(entry.value), entry.typed};
  }
  return effect;
}

void AppendRandomWrites(std::string& writes, Random& random) {
  for (int i = 0; i < 100; ++i) {
    const FamilyIndex family = random.Next() % 2;
    const std::string key = std::to_string(random.Next() % 4);
    const std::string value = std::to_string(random.Next()).append(random.Next() % 1000, 'v');
    if (const std::uint64_t kind = random.Next() % 30; kind == 0) {
      AppendWrite(writes, family, table::KeyRange{key});
    } else if (kind < 4) {
      AppendWrite(writes, family, table::Entry::Tombstone(key));
    } else {
      AppendWrite(writes, family, table::Entry{.key = key, .value = value, .typed = kind > 12});
    }
  }
}

TEST(Superseded, DroppingThemChangesNeitherTheValuesNorWhoIsWokenFirst) {
  sim::World world;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    std::string kept;
    AppendRandomWrites(kept, random);
    std::string writes = kept;
    AppendRandomWrites(writes, random);
    const std::string all = writes;
    world.Run(DropSuperseded(writes, kept.size(), Meter::Unlimited()));
    ASSERT_TRUE(writes.starts_with(kept)) << seed;
    ASSERT_TRUE(EffectOf(writes) == EffectOf(all)) << seed;
    ASSERT_LT(writes.size(), all.size()) << seed;
  }
}

}  // namespace
}  // namespace neap::engine
