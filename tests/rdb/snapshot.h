// A whole snapshot in memory: read from bytes, written again, and printed.
#pragma once

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "rdb/reader.h"
#include "rdb/writer.h"

namespace neap::rdb {

class Snapshot final : public Sink {
 public:
  struct Value {
    struct OwnItem {
      std::string bytes;
      std::string field_value;
      double score = 0;
      std::optional<std::int64_t> field_expires_ms;
    };

    Key key;
    std::vector<OwnItem> items;
    std::vector<std::pair<StreamId, std::vector<std::string>>> entries;
    StreamSummary summary;
    std::vector<Group> groups;
  };

  static Result<Snapshot> Of(std::string_view bytes, std::size_t piece_bytes = 4096,
                             std::size_t most_string_bytes = kMiB) {
    Snapshot snapshot;
    const auto next = [&]() -> Result<std::string_view> {
      const std::string_view piece = bytes.substr(0, piece_bytes);
      bytes.remove_prefix(piece.size());
      return piece;
    };
    NEAP_TRY(Read(next, snapshot, most_string_bytes));
    return snapshot;
  }

  [[nodiscard]] std::string Written(Writer::Version version, bool for_valkey = false) const {
    Writer writer(version);
    if (for_valkey) writer.UseValkeysWords();
    std::string bytes;
    for (const auto& [key, items, entries, summary, groups] : values) {
      const auto expires = [](const auto& item) { return item.field_expires_ms.has_value(); };
      if (std::ranges::any_of(items, expires)) {
        NEAP_CHECK(writer.BeginExpiringHash(key, items.size()));
      } else {
        writer.BeginKey(key, items.size() + entries.size());
      }
      for (const auto& item : items)
        writer.Add({item.bytes, item.field_value, item.score, item.field_expires_ms});
      for (const auto& [id, words] : entries) NEAP_CHECK(writer.AddEntry(id, words));
      if (key.type == Type::kStream) writer.AddSummary(summary);
      for (const Group& group : groups) writer.AddGroup(group);
      bytes += writer.TakeBytes();
    }
    writer.Finish();
    return bytes + writer.TakeBytes();
  }

  // A line for each key, as make_sample.py has it.
  [[nodiscard]] std::vector<std::string> Lines() const {
    constexpr std::array kTypes = {"string", "list", "set", "zset", "hash", "stream"};
    std::multimap<std::pair<std::uint64_t, std::string>, std::string> sorted;
    for (const Value& value : values) {
      const auto& [database, name, type, expires_ms] = value.key;
      sorted.emplace(
          std::pair(database, name),
          fmt::format(
              "{} {} {} {}: {}", database, Show(name), kTypes.at(static_cast<std::size_t>(type)),
              expires_ms.value_or(-1),
              absl::StrJoin(type == Type::kStream ? StreamParts(value) : Parts(value), ", ")));
    }
    std::vector<std::string> lines;
    lines.reserve(sorted.size());
    for (const auto& [key, line] : sorted) lines.push_back(line);
    return lines;
  }

  Result<> OnKey(const Key& key) override { return Note(values, Value{key}); }
  Result<> OnItem(const Item& item) override {
    return Note(values.back().items, {std::string(item.bytes), std::string(item.field_value),
                                      item.score, item.field_expires_ms});
  }
  Result<> OnEntry(StreamId id, std::span<const std::string> words) override {
    return Note(values.back().entries, {id, {words.begin(), words.end()}});
  }
  Result<> OnSummary(const StreamSummary& summary) override {
    values.back().summary = summary;
    return {};
  }
  Result<> OnGroup(const Group& group) override { return Note(values.back().groups, group); }
  Result<> OnOmitted(std::string_view what) override { return Note(omitted, std::string(what)); }

  std::vector<Value> values;
  std::vector<std::string> omitted;

 private:
  template <class T>
  static Result<> Note(std::vector<T>& all, std::type_identity_t<T> one) {
    all.push_back(std::move(one));
    return {};
  }

  static std::string Show(std::string_view bytes) {
    if (bytes.size() > 100)
      return fmt::format("{}*{}{}", bytes.size(), Show(bytes.substr(0, 1)),
                         Show(bytes.substr(bytes.size() - 1)));
    std::string text = bytes.empty() ? "%" : "";
    for (const unsigned char byte : bytes)
      text += byte > 32 && byte < 127 ? std::string(1, static_cast<char>(byte))
                                      : fmt::format("%{:02x}", byte);
    return text;
  }
  static std::string Show(StreamId id) {
    return fmt::format("{}-{}", id.milliseconds, id.sequence);
  }

  static std::vector<std::string> Parts(const Value& value) {
    std::vector<std::string> parts;
    for (const auto& [bytes, field_value, score, expires_ms] : value.items) {
      std::string& part = parts.emplace_back(Show(bytes));
      if (value.key.type == Type::kSortedSet) part += fmt::format(" {:.17g}", score);
      if (value.key.type == Type::kHash)
        part += fmt::format(" {} {}", Show(field_value), expires_ms.value_or(-1));
    }
    if (value.key.type != Type::kList) std::ranges::sort(parts);
    return parts;
  }

  static std::vector<std::string> StreamParts(const Value& value) {
    std::vector<std::string> parts;
    for (const auto& [id, words] : value.entries) {
      std::string& part = parts.emplace_back("entry " + Show(id));
      for (const std::string& word : words) part += " " + Show(word);
    }
    parts.push_back(fmt::format("summary {} {} {}", Show(value.summary.last),
                                Show(value.summary.greatest_deleted), value.summary.added));
    for (const Group& group : value.groups) {
      parts.push_back(fmt::format("group {} {} {}", Show(group.name), Show(group.last),
                                  static_cast<std::int64_t>(group.read.value_or(-1))));
      for (const auto& [name, seen_ms] : group.consumers)
        parts.push_back(fmt::format("consumer {} {}", Show(name), seen_ms));
      for (const auto& [id, delivered_ms, deliveries, consumer] : group.pending) {
        parts.push_back(fmt::format("pending {} {} {} {}", Show(id),
                                    Show(consumer ? group.consumers[*consumer].name : ""),
                                    delivered_ms, deliveries));
      }
    }
    return parts;
  }
};

}  // namespace neap::rdb
