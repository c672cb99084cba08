// A database as a map that remembers every version, and when each thing in it was last needed.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/transaction.h"

namespace neap::engine {

struct Cell {
  std::string value;
  std::optional<Expiry> expiry;

  bool operator==(const Cell&) const = default;
};

// The end of a key is the only place where its marker appears, so sharing prefixes cannot hide it.
inline std::string KeyName(std::uint64_t number) { return fmt::format("{0:04}<k{0}>", number); }

class Model {
 public:
  struct Version {
    LogIndex index;
    Instant time;
    std::optional<Cell> cell;
  };
  using Key = std::pair<FamilyIndex, std::string>;

  void Set(const Key& key, Version version) { keys_[key].push_back(std::move(version)); }
  // A client sent the key's name, so it may be stored for an interval more.
  void Mention(const Key& key, Instant time) { mentions_[key] = time; }

  void DeleteRange(FamilyIndex family, const KeyRange& range, LogIndex index, Instant time) {
    for (auto& [key, versions] : keys_) {
      if (key.first != family || !range.Contains(key.second)) continue;
      if (!versions.empty() && versions.back().cell) versions.push_back({index, time, {}});
    }
  }

  void ForgetAfter(LogIndex index) {
    for (auto& [key, versions] : keys_) {
      std::erase_if(versions, [&](const Version& version) { return version.index > index; });
    }
  }

  [[nodiscard]] std::optional<Cell> Get(const Key& key, LogIndex index) const {
    const auto found = keys_.find(key);
    return found == keys_.end() ? std::nullopt : At(found->second, index);
  }

  [[nodiscard]] std::map<std::string, Cell> Range(FamilyIndex family, const KeyRange& range,
                                                  LogIndex index) const {
    std::map<std::string, Cell> cells;
    for (auto at = keys_.lower_bound({family, range.start});
         at != keys_.end() && at->first.first == family && range.EndsAfter(at->first.second);
         ++at) {
      if (const auto cell = At(at->second, index)) cells[at->first.second] = *cell;
    }
    return cells;
  }

  // When the key stopped having a value that starts so. An empty `prefix` matches any.
  [[nodiscard]] Instant NeededUntil(const Key& key, std::string_view prefix) const {
    Instant until{};
    if (prefix.empty() && mentions_.contains(key)) until = mentions_.at(key);
    if (!keys_.contains(key)) return until;
    const std::vector<Version>& versions = keys_.at(key);
    for (std::size_t i = 0; i < versions.size(); ++i) {
      const auto& [index, time, cell] = versions[i];
      if (!cell || !cell->value.starts_with(prefix)) continue;
      Instant end = i + 1 < versions.size() ? versions[i + 1].time : Instant::max();
      if (cell->expiry) end = std::min(end, std::max<Instant>(time, *cell->expiry));
      until = std::max(until, end);
    }
    return until;
  }

 private:
  static std::optional<Cell> At(const std::vector<Version>& versions, LogIndex index) {
    const auto found = std::find_if(versions.rbegin(), versions.rend(),
                                    [&](const Version& each) { return each.index <= index; });
    return found == versions.rend() ? std::nullopt : found->cell;
  }

  std::map<Key, std::vector<Version>> keys_;
  std::map<Key, Instant> mentions_;
};

}  // namespace neap::engine
