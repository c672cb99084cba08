#include "transfer/sorter.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <span>

namespace neap::transfer {
namespace {

constexpr std::size_t kChunksInBatch = 512;
constexpr std::size_t kChunksInWrite = 16;
constexpr std::size_t kPlaceKeyBytes = 256;
// A larger value goes to the scratch by itself, or a merge might hold one from every batch.
constexpr std::size_t kMostInlineBytes = 64 * kKiB;

// A record is this, the key, the value or its Extent, and any expiry.
struct Header {
  std::uint32_t key_bytes : 24;
  std::uint32_t family : 8;
  std::uint32_t value_bytes : 29;
  std::uint32_t typed : 1;
  std::uint32_t expires : 1;
  std::uint32_t apart : 1;
};

template <class T>
std::string_view BytesOf(const T& plain) {
  return {reinterpret_cast<const char*>(&plain), sizeof plain};
}

template <class T>
T At(const char* bytes) {
  T plain;
  std::memcpy(&plain, bytes, sizeof plain);
  return plain;
}

// It has the family and the start of the key at hand, so most comparisons touch no other memory.
class Record {
 public:
  Record() = default;
  explicit Record(const char* start) : start_(start) {
    std::array<unsigned char, 16> lead{family()};
    key().copy(reinterpret_cast<char*>(&lead[1]), lead.size() - 1);
    lead_ = {boost::endian::load_big_u64(lead.data()), boost::endian::load_big_u64(&lead[8])};
  }

  [[nodiscard]] std::uint8_t family() const { return header().family; }
  [[nodiscard]] std::string_view key() const {
    return {start_ + sizeof(Header), header().key_bytes};
  }
  [[nodiscard]] std::string_view bytes() const {
    const Header sizes = header();
    return {start_, sizeof(Header) + sizes.key_bytes + sizes.value_bytes +
                        (sizes.expires * sizeof(table::Expiry))};
  }
  [[nodiscard]] bool Precedes(const Sorter::Place& place) const {
    return family() != place.first ? family() < place.first : key() < place.second;
  }
  bool operator<(const Record& other) const {
    return lead_ != other.lead_ ? lead_ < other.lead_ : key() < other.key();
  }

  Result<> Show(Scratch& scratch, Sorter::Visitor visit) const {
    const Header fields = header();
    table::Entry entry{
        .key = key(), .value = {key().end(), fields.value_bytes}, .typed = fields.typed != 0};
    if (fields.expires != 0) entry.expiry = At<table::Expiry>(entry.value.end());
    if (fields.apart == 0) return visit(family(), entry);
    std::string value;
    NEAP_TRY(scratch.Read(At<Extent>(key().end()), value));
    entry.value = value;
    return visit(family(), entry);
  }

 private:
  [[nodiscard]] Header header() const { return At<Header>(start_); }

  std::pair<std::uint64_t, std::uint64_t> lead_;
  const char* start_ = nullptr;
};

std::vector<Record> Sorted(std::string_view bytes) {
  std::vector<Record> records;
  while (!bytes.empty()) bytes.remove_prefix(records.emplace_back(bytes.begin()).bytes().size());
  std::ranges::sort(records, std::less());
  return records;
}

}  // namespace

class Sorter::Cursor {
 public:
  Cursor(Scratch& scratch, std::span<const Chunk> chunks) : scratch_(scratch), chunks_(chunks) {}

  [[nodiscard]] const Record& record() const { return record_; }
  // Returns whether there is another.
  Result<bool> Next() {
    if (rest_.empty()) {
      if (chunks_.empty()) return false;
      chunk_.clear();
      NEAP_TRY(scratch_.Read(chunks_.front().extent, chunk_));
      chunks_ = chunks_.subspan(1);
      rest_ = chunk_;
    }
    record_ = Record(rest_.begin());
    rest_.remove_prefix(record_.bytes().size());
    return true;
  }

 private:
  Record record_;
  Scratch& scratch_;
  std::span<const Chunk> chunks_;
  std::string chunk_;
  std::string_view rest_;
};

void Sorter::Add(std::uint8_t family, const table::Entry& entry) {
  if (!health_) return;
  const bool apart = entry.value.size() > kMostInlineBytes;
  const Result<Extent> extent = apart ? scratch_.Put(entry.value) : Extent();
  if (!extent) {
    health_ = Failure(extent.error());
    return;
  }
  const std::string_view value = apart ? BytesOf(*extent) : entry.value;
  const Header header{static_cast<std::uint32_t>(entry.key.size()),
                      family,
                      static_cast<std::uint32_t>(value.size()),
                      entry.typed ? 1U : 0U,
                      entry.expiry ? 1U : 0U,
                      apart ? 1U : 0U};
  records_.append(BytesOf(header)).append(entry.key).append(value);
  if (entry.expiry) records_ += BytesOf(*entry.expiry);
  if (records_.size() < options_.batch_bytes) return;
  Spill();
  records_.reserve(options_.batch_bytes + (4 * kMostInlineBytes));
}

void Sorter::Spill() {
  spills_.push_back(std::async(options_.threads > 0 ? std::launch::async : std::launch::deferred,
                               [this, records = std::exchange(records_, {})]() mutable {
                                 return Spilled{Store(records), std::move(records)};
                               }));
  AwaitSpills(options_.threads);
}

void Sorter::AwaitSpills(std::size_t left) {
  const auto oldest_is_done = [this] {
    return spills_.front().wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  };
  for (; !spills_.empty() && (spills_.size() > left || oldest_is_done()); spills_.pop_front()) {
    auto [batch, memory] = spills_.front().get();
    records_ = std::move(memory);
    records_.clear();
    if (!batch && health_) health_ = Failure(batch.error());
    if (batch) batches_.push_back(*std::move(batch));
  }
}

Result<Sorter::Batch> Sorter::Store(std::string_view records) const {
  Batch batch;
  std::string unwritten;
  std::size_t written_chunks = 0;
  const auto write = [&]() -> Result<> {
    NEAP_LET(const Extent extent, scratch_.Put(unwritten));
    while (written_chunks < batch.size()) batch[written_chunks++].extent.offset += extent.offset;
    unwritten.clear();
    return {};
  };
  for (const Record& record : Sorted(records)) {
    if (batch.empty() || batch.back().extent.size_bytes > options_.batch_bytes / kChunksInBatch) {
      if (batch.size() == written_chunks + kChunksInWrite) NEAP_TRY(write());
      batch.push_back(
          {Place(record.family(), record.key().substr(0, kPlaceKeyBytes)), {unwritten.size(), 0}});
    }
    unwritten += record.bytes();
    batch.back().extent.size_bytes += record.bytes().size();
  }
  NEAP_TRY(write());
  return batch;
}

Result<> Sorter::Drain(Visitor visit) {
  NEAP_TRY(health_);
  if (batches_.empty() && spills_.empty()) {
    for (const Record& record : Sorted(records_)) NEAP_TRY(record.Show(scratch_, visit));
  } else {
    NEAP_TRY(Divide(1));
    NEAP_TRY(Merge({}, std::nullopt, visit));
  }
  records_.clear();
  batches_.clear();
  return {};
}

Result<std::vector<Sorter::Place>> Sorter::Divide(std::size_t most) {
  Spill();
  AwaitSpills(0);
  records_.shrink_to_fit();
  NEAP_TRY(health_);
  std::vector<const Chunk*> chunks;
  std::uint64_t total_bytes = 0;
  for (const Batch& batch : batches_) {
    for (const Chunk& chunk : batch) total_bytes += chunks.emplace_back(&chunk)->extent.size_bytes;
  }
  std::ranges::sort(chunks, {}, &Chunk::first);
  const std::uint64_t range_bytes = std::max(options_.batch_bytes / 8, (total_bytes / most) + 1);
  std::vector<Place> starts(1);
  for (std::uint64_t bytes = 0; const Chunk* const chunk : chunks) {
    if (bytes >= range_bytes && chunk->first > starts.back()) {
      starts.push_back(chunk->first);
      bytes = 0;
    }
    bytes += chunk->extent.size_bytes;
  }
  return starts;
}

Result<> Sorter::Merge(const Place& start, const std::optional<Place>& end, Visitor visit) const {
  std::deque<Cursor> cursors;
  std::vector<Cursor*> heap;
  for (const Batch& batch : batches_) {
    // `start` is no longer than a key that was cut short, so cutting changes no comparison with it.
    auto first = std::ranges::lower_bound(batch, start, {}, &Chunk::first);
    if (first != batch.begin()) --first;
    Cursor& cursor = cursors.emplace_back(scratch_, std::span(first, batch.end()));
    bool more = false;
    do {
      NEAP_LET(more, cursor.Next());
    } while (more && cursor.record().Precedes(start));
    if (more) heap.push_back(&cursor);
  }
  const auto later = [](const Cursor* a, const Cursor* b) { return b->record() < a->record(); };
  std::ranges::make_heap(heap, later);
  while (!heap.empty() && (!end || heap.front()->record().Precedes(*end))) {
    std::ranges::pop_heap(heap, later);
    NEAP_TRY(heap.back()->record().Show(scratch_, visit));
    NEAP_LET(const bool more, heap.back()->Next());
    more ? void(std::ranges::push_heap(heap, later)) : heap.pop_back();
  }
  return {};
}

}  // namespace neap::transfer
