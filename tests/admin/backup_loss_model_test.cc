// What a repeated backup takes for lost, after random changes, against a model of the rule.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>

#include "admin/backup_loss.h"
#include "admin/settings.h"
#include "tests/admin/rig.h"

namespace neap::admin {

void PrintTo(const Weight& weight, std::ostream* out) {  // NOLINT(misc-use-internal-linkage)
  *out << weight.keys << " keys, " << weight.entries << " entries, " << weight.bytes << " bytes";
}

namespace {

enum Kind : std::uint8_t { kString, kHash, kSet, kList, kSortedSet, kStream, kKinds };

struct Key {
  Kind kind = kString;
  std::multimap<std::string, std::uint64_t> entries;  // Their sizes, by name.
};
using Family = std::map<std::string, Key>;

BackupLoss LossOf(const Family& before, const Family& after) {
  BackupLoss loss;
  for (const auto& [name, key] : before) {
    const auto now = after.find(name);
    const bool stays = now != after.end() && now->second.kind == key.kind;
    auto left = stays ? now->second.entries : Key().entries;
    std::uint64_t gone = 0;
    for (const auto& [entry, size] : key.entries) {
      const std::uint64_t bytes = size + (key.kind == kString ? name.size() : 0);
      const auto match = left.extract(entry);
      gone += match ? 0 : 1;
      loss.held.bytes += bytes;
      loss.lost.bytes += match ? size - std::min(size, match.mapped()) : bytes;
    }
    ++loss.held.keys;
    loss.held.entries += key.entries.size();
    loss.lost.keys += !stays || 2 * gone > key.entries.size() ? 1 : 0;
    loss.lost.entries += gone;
  }
  return loss;
}

class BackupLossModel : public testing::TestWithParam<std::uint64_t> {
 protected:
  BackupLossModel() {
    rig.Must(
        ChangeDatabase(rig.admin(), "acme",
                       {.settings = {.slice_bytes = kSmallestSlice}, .add_families = {"other"}}));
  }

  template <class... Words>
  void Call(const Words&... words) {
    const std::array quoted{fmt::format("'{}'", words)...};
    script += fmt::format("redis.call({}) ", fmt::join(quoted, ", "));
  }

  void AddEntry(const std::string& name, Key& key) {
    const std::string value(random.Below(40), 'v');
    std::string entry = fmt::format("member-{}", random.Below(400));
    std::uint64_t bytes = entry.size();
    if (key.kind == kString) {
      Call("SET", name, value);
      entry.clear();
      bytes = value.size();
    } else if (key.kind == kHash) {
      Call("HSET", name, entry, value);
      bytes += value.size();
    } else if (key.kind == kSortedSet) {
      Call("ZADD", name, value.size(), entry);
      bytes += sizeof(double);
    } else if (key.kind == kStream) {
      Call("XADD", name, entry = fmt::format("{}-0", ++ids), "f", value);
      bytes = 21 + value.size();  // With its id, its field and their lengths.
    } else {
      const char* const push = random.Chance(0.5) ? "LPUSH" : "RPUSH";
      Call(key.kind == kSet ? "SADD" : push, name, entry);
    }
    if (key.kind != kList) key.entries.erase(entry);
    key.entries.emplace(entry, bytes);
  }

  void RemoveSome(const std::string& name, Key& key) {
    constexpr std::array kRemove = {"", "HDEL", "SREM", "", "ZREM", "XDEL"};
    const double share = random.Chance(0.5) ? 0.1 : 0.7;
    std::erase_if(key.entries, [&](const auto& entry) {
      if (key.kind == kString || !random.Chance(share)) return false;
      key.kind == kList ? Call("LREM", name, 1, entry.first)
                        : Call(kRemove.at(key.kind), name, entry.first);
      return true;
    });
  }

  void Change() {
    const std::size_t number = random.Below(families.size());
    Family& family = families.at(number);
    const std::uint64_t which = random.Below(8);
    const std::string name = fmt::format("key-{}", which);
    Call("SELECT", number);
    const std::uint64_t roll = random.Below(30);
    if (roll < 1) {
      Call("FLUSHDB");
      family.clear();
    } else if (roll < 7) {
      Call("DEL", name);
      family.erase(name);
    }
    if (roll < 20 && roll != 1) {
      const auto kind = static_cast<Kind>((random.Chance(0.8) ? which : random.Next()) % kKinds);
      Key& key = family.try_emplace(name, Key{kind}).first->second;
      for (auto left = 1 + random.Below(random.Chance(0.5) ? 10 : 400); left > 0; --left)
        AddEntry(name, key);
    } else if (family.contains(name) && roll < 28) {
      Key& key = family.at(name);
      RemoveSome(name, key);
      if (key.entries.empty() && key.kind != kStream) family.erase(name);
    } else if (family.contains(name)) {
      const std::string to = fmt::format("key-{}", random.Below(8));
      Call("RENAME", name, to);
      Key moved = std::move(family.extract(name).mapped());
      family[to] = std::move(moved);
    }
    ASSERT_EQ(rig.Do(0, {"EVAL", std::exchange(script, ""), "0"}), "(nil)");
  }

  // Between the folder's backup and the database as it is.
  std::vector<BackupLoss> Measure() {
    BackupFolder folder(rig.desk().disk());
    BackupFolder scratch(rig.desk().disk(1));
    const auto agree = [](std::string_view) { return Result<>(); };
    rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk(1), "another", agree));
    const BackupIndex earlier = rig.Must(folder.ReadIndex()).value();
    const BackupIndex later = rig.Must(scratch.ReadIndex()).value();
    for (const FileInfo& file : earlier.Files()) {
      rig.Must(scratch.Add(file, [&](std::uint64_t at) { return folder.Read(file.id, at, kMiB); }));
    }
    return rig.Must(MeasureLoss(rig.admin(), scratch, earlier, later));
  }

  Rig rig{GetParam()};
  Random random{GetParam()};
  std::array<Family, 2> families;
  std::string script;
  std::uint64_t ids = 0;
};

TEST_P(BackupLossModel, AsksExactlyIfAFamilyHasLostMoreThanHalf) {
  for (int changes = 0; changes < 25; ++changes) Change();
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  for (int round = 0; round < 8 && !HasFailure(); ++round) {
    const auto before = families;
    for (auto left = random.Below(12); left > 0; --left) Change();
    if (random.Chance(0.3)) rig.Must(PurgeDatabase(rig.admin(), "acme", true));

    const std::vector<BackupLoss> measured = Measure();
    bool must_ask = false;
    for (std::size_t family = 0; family < families.size(); ++family) {
      const auto [name, held, lost] = LossOf(before.at(family), families.at(family));
      EXPECT_EQ(measured.at(family).held, held);
      EXPECT_EQ(measured.at(family).lost, lost);
      must_ask |= 2 * lost.keys > held.keys || 2 * lost.entries > held.entries ||
                  2 * lost.bytes > held.bytes;
    }
    bool asked = false;
    rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk(), "a folder", [&](std::string_view) {
      asked = true;
      return Result<>();
    }));
    EXPECT_EQ(asked, must_ask);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupLossModel, testing::Range<std::uint64_t>(0, 16));

}  // namespace
}  // namespace neap::admin
