#include "rdb/stream_reader.h"

#include <algorithm>

#include "rdb/packs.h"

namespace neap::rdb {
namespace {

constexpr std::string_view kFlaw = "a stream is damaged";

StreamId RawId(Input& input) { return {input.BigEndian(8), input.BigEndian(8)}; }
StreamId ShortId(Input& input) { return {input.Length(), input.Length()}; }

struct Entries {
  std::uint64_t count = 0;
  StreamId last;
};

// Two bytes of the file may stand for a field, which takes 64 in memory.
std::int64_t NextFieldCount(Input& input, PackReader& pack) {
  constexpr std::int64_t kMostFields = 131'072;
  const std::int64_t count = pack.NextInteger();
  if (count <= kMostFields) return count;
  input.Stop({ErrorKind::kInvalid, fmt::format("a stream entry has {} fields, and the limit is {}",
                                               count, kMostFields)});
  return 0;
}

// Its flags, two for its id, and its length.
constexpr std::size_t kWordsAroundEntry = 4;

// A node's first element says which names its entries usually have.
void ReadNode(Input& input, Entries& entries, Sink& sink) {
  const std::string base_bytes = input.String();
  input.Expect(base_bytes.size() == 16, kFlaw);
  Input base_input(base_bytes);
  const StreamId base = RawId(base_input);
  PackReader pack(input, Pack::kListpack);
  pack.Next();  // The numbers of live and deleted entries.
  pack.Next();
  std::vector<std::string> usual;
  for (auto left = NextFieldCount(input, pack); left > 0 && input.ok(); --left) {
    usual.push_back(pack.Next());
    usual.emplace_back();
  }
  pack.Next();

  while (!pack.AtEnd()) {
    const std::uint64_t flags = pack.NextInteger();
    const StreamId id{base.milliseconds + pack.NextInteger(), base.sequence + pack.NextInteger()};
    std::vector<std::string> own;
    if ((flags & kEntryWithUsualNames) != 0) {
      for (std::size_t i = 1; i < usual.size(); i += 2) usual[i] = pack.Next();
    } else {
      for (auto left = NextFieldCount(input, pack); left > 0 && input.ok(); --left) {
        own.push_back(pack.Next());
        own.push_back(pack.Next());
      }
    }
    pack.Next();  // For walking backwards.
    const std::vector<std::string>& words = (flags & kEntryWithUsualNames) != 0 ? usual : own;
    if ((flags & kDeletedEntry) != 0) {
      Heed(input, sink.OnPassedOver(kWordsAroundEntry + words.size()));
      continue;
    }
    input.Expect(id > entries.last && !words.empty(), kFlaw);
    entries = {entries.count + 1, id};
    if (input.ok()) Heed(input, sink.OnEntry(id, words));
  }
}

// Takes a list of the group's pending entries, and gives each to `consumer`.
void Assign(Input& input, Group& group, std::optional<std::size_t> consumer,
            std::size_t& assigned) {
  for (auto left = input.Length(); left > 0 && input.ok(); --left, ++assigned) {
    const StreamId id = RawId(input);
    const auto found = std::ranges::lower_bound(group.pending, id, {}, &Group::Pending::id);
    input.Expect(found != group.pending.end() && found->id == id && !found->consumer, kFlaw);
    if (input.ok()) found->consumer = consumer;
  }
}

Group ReadGroup(Input& input, int encoding) {
  Group group{.name = input.String(), .last = ShortId(input)};
  if (const std::uint64_t read = encoding >= 2 ? input.Length() : UINT64_MAX; read != UINT64_MAX)
    group.read = read;
  for (auto left = input.Length(); left > 0 && input.ok(); --left) {
    const Group::Pending next{RawId(input), input.Signed(8), input.Length()};
    input.Expect(group.pending.empty() || group.pending.back().id < next.id, kFlaw);
    group.pending.push_back(next);
  }
  std::size_t assigned = 0;
  for (auto left = input.Length(); left > 0 && input.ok(); --left) {
    group.consumers.push_back({input.String(), input.Signed(8)});
    if (encoding >= 3) input.Take(8);  // When it last got an entry.
    Assign(input, group, group.consumers.size() - 1, assigned);
  }
  if (encoding >= 5) Assign(input, group, std::nullopt, assigned);
  input.Expect(assigned == group.pending.size(), kFlaw);
  return group;
}

// What `XADD IDMP` remembers.
void PassOverProducers(Input& input, Sink& sink) {
  ShortId(input);  // Two limits.
  const std::uint64_t producers = input.Length();
  for (auto left = producers; left > 0 && input.ok(); --left) {
    input.String();
    for (auto ids = input.Length(); ids > 0 && input.ok(); --ids) {
      input.String();
      ShortId(input);
    }
  }
  ShortId(input);  // Two counts.
  if (producers > 0 && input.ok()) Heed(input, sink.OnOmitted("the ids of idempotent producers"));
}

}  // namespace

void ReadStream(Input& input, int encoding, Sink& sink) {
  Entries entries;
  for (auto left = input.Length(); left > 0 && input.ok(); --left) ReadNode(input, entries, sink);
  input.Expect(input.Length() == entries.count, kFlaw);
  StreamSummary summary{.last = ShortId(input), .added = entries.count};
  input.Expect(summary.last >= entries.last, kFlaw);
  if (encoding >= 2) {
    ShortId(input);  // The first.
    summary.greatest_deleted = ShortId(input);
    summary.added = input.Length();
  }
  summary.groups = input.Length();
  if (input.ok()) Heed(input, sink.OnSummary(summary));
  for (auto left = summary.groups; left > 0 && input.ok(); --left) {
    const Group group = ReadGroup(input, encoding);
    if (input.ok()) Heed(input, sink.OnGroup(group));
  }
  if (encoding >= 4) PassOverProducers(input, sink);
}

}  // namespace neap::rdb
