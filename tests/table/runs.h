// A plain model of runs, and ways to turn it into files and back.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/random.h"
#include "sim/world.h"
#include "table/compaction.h"
#include "table/run.h"
#include "table/writer.h"

namespace neap::table {

inline constexpr Expiry kNow{1000s};

struct Cell {
  std::string value;
  std::optional<Expiry> expiry;
  bool tombstone = false;

  bool operator==(const Cell&) const = default;
};
inline const Cell kTombstone{.tombstone = true};

using Cells = std::map<std::string, Cell>;

struct Model {
  Cells cells;
  RangeSet deleted;
};

inline std::string Key(std::uint64_t number) { return fmt::format("key:{:06}", number); }

inline std::string Noise(Random& random, std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.Next());
  return bytes;
}

// It repeats itself and other values, as real ones do.
inline std::string Prose(Random& random, std::size_t size) {
  std::string text;
  while (text.size() < size) {
    Random word(random.Below(40));
    text += random.Chance(0.8) ? Noise(word, 3 + word.Below(20)) : Noise(random, 6);
  }
  text.resize(size);
  return text;
}

// Short, and with little that repeats but what other values have too.
inline std::string Record(Random& random) {
  const std::uint64_t id = random.Next() >> 16;
  const char* state = random.Chance(0.5) ? "active" : "suspended";
  return fmt::format(R"({{"id":"{:012x}","state":"{}","region":"eu-west-1","seen":{}}})", id, state,
                     1'800'000'000 + random.Below(10'000'000));
}

// Some of the keys below `key_space`, of every kind, perhaps only from a part of it.
inline Model RandomModel(Random& random, std::uint64_t key_space) {
  Model model;
  const std::uint64_t from = random.Chance(0.5) ? 0 : random.Below(key_space);
  const std::uint64_t span = 1 + random.Below(key_space - from);
  const double odd = random.Chance(0.5) ? 0.002 : 0.3;
  for (std::uint64_t left = random.Below(span * 2) >> random.Below(6); left > 0; --left) {
    Cell cell{Prose(random, random.Below(random.Chance(0.002) ? 40'000 : 200))};
    if (random.Chance(odd)) cell.expiry = kNow + (1ms * random.Below(5)) - 2ms;
    model.cells[Key(from + random.Below(span))] = random.Chance(odd) ? kTombstone : cell;
  }
  while (random.Chance(0.3)) {
    const std::uint64_t start = random.Below(key_space);
    KeyRange range{Key(start), Key(start + (random.Below(key_space) >> random.Below(8)))};
    if (random.Chance(0.1)) range.end.reset();
    model.deleted.Add(range);
  }
  return model;
}

// `runs` is newest first.
inline Cells Merged(const std::vector<Model>& runs) {
  Cells cells;
  for (std::size_t older = runs.size(); older > 0; --older) {
    const Model& run = runs[older - 1];
    for (const KeyRange& range : run.deleted.ranges()) {
      std::erase_if(cells, [&](const auto& item) { return range.Contains(item.first); });
    }
    for (const auto& [key, cell] : run.cells) cells[key] = cell;
  }
  return cells;
}

inline bool Gone(const Cell& cell) {
  return cell.tombstone || (cell.expiry && *cell.expiry <= kNow);
}

inline Cells Live(Cells cells) {
  std::erase_if(cells, [](const auto& item) { return Gone(item.second); });
  return cells;
}

inline Bytes Build(const Model& model, Writer writer) {
  for (const auto& [key, cell] : model.cells) {
    writer.Add({key, cell.value, cell.expiry, cell.tombstone});
  }
  writer.Finish(model.deleted);
  return writer.Take();
}

inline Bytes Build(const Model& model, Compression compression = Compression::kLz4,
                   std::size_t block_bytes = kBlockBytes, Layout layout = Layout::kPacked) {
  if (compression == Compression::kZstd) layout = Layout::kPacked;
  return Build(model, Writer({compression, layout}, block_bytes));
}

class TestSource final : public MemorySource {
 public:
  using MemorySource::MemorySource;

  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) override {
    ++reads;
    read_bytes += size;
    return MemorySource::Read(offset, size, lane);
  }
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    return in_page_cache ? MemorySource::ReadCached(offset, size) : std::nullopt;
  }
  void ReportDamage() override { damaged = true; }

  bool in_page_cache = false;
  std::size_t reads = 0;
  std::size_t read_bytes = 0;
  bool damaged = false;
};

inline Task<Result<Cells>> Collect(Cursor& cursor) {
  Cells cells;
  for (;; cursor.Next()) {
    if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
    if (cursor.done()) co_return cells;
    const Entry& entry = cursor.entry();
    NEAP_CHECK(cells.empty() || cells.rbegin()->first < entry.key);
    cells.emplace(entry.key, Cell{std::string(entry.value), entry.expiry, entry.tombstone});
  }
}

inline Task<Result<Model>> ReadModel(std::shared_ptr<Source> source) {
  Cache cache(kMiB);
  NEAP_CO_LET(const std::shared_ptr<Run> run, co_await Run::Open(std::move(source), cache));
  NEAP_CO_LET(Cells cells, co_await Collect(*run->Scan()));
  co_return Model{std::move(cells), run->summary().deleted};
}

inline Input AsInput(const Bytes& file) {
  return {std::make_shared<TestSource>(file), Checksum(file.view())};
}

// Runs compactions, and keeps their output in memory.
class Bench final : Outlet {
 public:
  Result<std::vector<Bytes>> Compact(const Plan& plan, std::vector<std::vector<Input>> slices) {
    files_.clear();
    file_.clear();
    found_.clear();
    inputs_.clear();
    std::deque<Skimmer> skimmers;
    for (auto& inputs : slices) {
      for (Input& input : inputs) {
        inputs_.push_back(input);
        input.skim = [this,
                      &skimmer = skimmers.emplace_back(runtime_, input.source, input.checksum)](
                         Stride stride) { return Count(skimmer.Next(std::move(stride))); };
      }
    }
    paced_bytes = skimmed_bytes = sent_bytes = 0;
    NEAP_TRY(world.Run(table::Compact(runtime_, plan, std::move(slices), *this, full_root_bytes)));
    NEAP_CHECK(file_.empty());
    return files_;
  }
  Model Read(const Bytes& file) {
    return world.Run(ReadModel(std::make_shared<TestSource>(file))).value();
  }

  Style StyleOf(const Bytes& file) {
    TestSource source(file);
    return world.Run(ReadOutline(source)).value().style;
  }

  sim::World world;
  std::function<void(Piece&)> tamper;
  std::size_t full_root_bytes = kFullRootBytes;
  std::size_t paced_bytes = 0;
  std::size_t skimmed_bytes = 0;
  std::size_t sent_bytes = 0;
  std::size_t largest_piece_bytes = 0;
  Counts last_counts;

 private:
  Task<> Pace(std::size_t input_bytes) override {
    paced_bytes += input_bytes;
    co_return;
  }
  Task<Result<Bytes>> Count(Task<Result<Bytes>> skim) {
    NEAP_CO_LET(const Bytes bytes, co_await skim);
    skimmed_bytes += bytes.size();
    co_return bytes;
  }
  Task<Result<>> Write(Piece piece) override {
    if (tamper) tamper(piece);
    std::vector<Bytes> excerpts;
    for (const auto& [input, offset, size] : piece.patch.excerpts) {
      auto& source = dynamic_cast<MemorySource&>(*inputs_.at(input).source);
      excerpts.push_back(source.MemorySource::ReadCached(offset, size).value());
    }
    NEAP_CO_LET(const Assembled made, Assemble(piece, excerpts, file_.size()));
    found_ += made.found;
    sent_bytes += piece.patch.sent_bytes();
    largest_piece_bytes = std::max(largest_piece_bytes, made.bytes.size());
    file_ += made.bytes.view();
    if (piece.end) {
      last_counts = piece.end->counts;
      files_.emplace_back(std::exchange(file_, {}));
    }
    co_return {};
  }
  Task<Result<SymbolSet>> TakeFoundSymbols() override { co_return std::exchange(found_, {}); }

  io::Runtime& runtime_ = world.AddMachine("worker").runtime();
  std::vector<Input> inputs_;
  SymbolSet found_;
  std::string file_;
  std::vector<Bytes> files_;
};

}  // namespace neap::table
