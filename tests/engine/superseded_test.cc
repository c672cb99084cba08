#include "engine/superseded.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/random.h"
#include "engine/patch.h"
#include "engine/writes.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

using Key = std::pair<FamilyIndex, std::string>;

struct Effect {
  std::map<Key, std::pair<std::string, bool>> values;
  std::vector<Key> new_collections;  // In the order in which blocked clients would learn of them.
  int misfits = 0;                   // Patches that did not meet their bases.

  bool operator==(const Effect&) const = default;
};

Effect EffectOf(std::string_view rest) {
  Effect effect;
  while (!rest.empty()) {
    const auto [family, entry, deletes_range, end, patches] = TakeWrite(rest);
    const Key key(family, entry.key);
    if (entry.tombstone) {
      std::erase_if(effect.values, [&](const auto& one) {
        return deletes_range ? one.first.first == family && one.first >= key : one.first == key;
      });
      continue;
    }
    auto& value = effect.values[key];
    if (entry.typed && !value.second) effect.new_collections.push_back(key);
    value = {
        patches ? Patched(value.first, entry.value).value_or("misfit") : std::string(entry.value),
        entry.typed};
    effect.misfits += value.first == "misfit" ? 1 : 0;
  }
  return effect;
}

std::optional<std::pair<std::string, bool>> ValueAfter(std::string_view writes, const Key& key) {
  const Effect effect = EffectOf(writes);
  const auto found = effect.values.find(key);
  return found == effect.values.end() ? std::nullopt : std::optional(found->second);
}

std::vector<std::size_t> OffsetsOfPatches(std::string_view writes) {
  std::vector<std::size_t> offsets;
  for (std::string_view rest = writes; !rest.empty();) {
    const std::size_t offset = writes.size() - rest.size();
    if (TakeWrite(rest).patches) offsets.push_back(offset);
  }
  return offsets;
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
    } else if (const auto old = kind > 24 ? ValueAfter(writes, {family, key}) : std::nullopt) {
      std::string patch;
      PatchBuilder(old->first, patch).Replace(0, 1, value);
      AppendPatch(writes, family, {.key = key, .value = patch, .typed = old->second});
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
    std::vector<std::size_t> patches = OffsetsOfPatches(writes);
    world.Run(DropSuperseded(writes, kept.size(), patches, Meter::Unlimited()));
    ASSERT_EQ(patches, OffsetsOfPatches(writes)) << seed;
    ASSERT_TRUE(writes.starts_with(kept)) << seed;
    ASSERT_TRUE(EffectOf(writes) == EffectOf(all)) << seed;
    ASSERT_LT(writes.size(), all.size()) << seed;
  }
}

}  // namespace
}  // namespace neap::engine
