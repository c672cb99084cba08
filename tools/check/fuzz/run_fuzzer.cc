// A run file is looked into, scanned, merged and rewritten. Each gives an answer or kDamaged.
#include "sim/world.h"
#include "table/compaction.h"
#include "table/run.h"
#include "table/writer.h"
#include "tools/check/fuzz/fuzzer.h"

namespace neap {
namespace {

constexpr table::Expiry kNow{1000ms};

std::string Key(int number) { return fmt::format("key:{:03}", number); }

std::string SoundRun(const table::Style& style, int keys, Format format = Format::kV5) {
  table::Writer writer(style, 256, format);
  for (int i = 0; i < keys; ++i) {
    const std::string key = Key(i);
    const std::string value(i, 'v');
    const auto expiry = i % 5 == 0 ? std::optional(table::Expiry(i * 100ms)) : std::nullopt;
    writer.Add(i % 7 == 3 ? table::Entry::Tombstone(key) : table::Entry{key, value, expiry});
  }
  table::RangeSet deleted;
  deleted.Add({Key(2), Key(4)});
  writer.Finish(deleted, style.symbols ? style.symbols->all() : "");
  return std::string(writer.Take().view());
}

table::Input AsInput(std::string_view bytes) {
  return {std::make_shared<table::MemorySource>(Bytes(std::string(bytes))), Checksum(bytes)};
}

Task<Result<>> Read(std::string_view bytes, table::Cache& cache) {
  NEAP_CO_LET(const auto run, co_await table::Run::Open(AsInput(bytes).source, cache));
  for (const std::string& key : {Key(1), Key(20), run->summary().last_key}) {
    if (!run->GetCached(table::Probe(key))) NEAP_CO_TRY(co_await run->Get(table::Probe(key)));
  }
  table::Trail trail;
  for (const std::string& key : {Key(2), Key(40), Key(30)}) {
    table::Probe probe(key);
    probe.trail = &trail;
    NEAP_CO_TRY(co_await run->Get(probe));
  }
  const auto cursor = run->Scan(Key(1));
  for (int step = 1;; ++step) {
    if (cursor->blocked()) NEAP_CO_TRY(co_await cursor->Load());
    if (cursor->done()) co_return {};
    const std::string target = std::string(cursor->entry().key) + "+";
    step % 3 == 0 ? cursor->SkipTo(target) : cursor->Next();
  }
}

struct Drain final : table::Outlet {
  Task<> Pace(std::size_t /*input_bytes*/) override { co_return; }
  Task<Result<>> Write(table::Piece /*piece*/) override { co_return {}; }
  Task<Result<table::SymbolSet>> TakeFoundSymbols() override { co_return "\1\2"; }
};

void Expect(const Result<>& outcome) {
  NEAP_CHECK(outcome || outcome.error().kind == ErrorKind::kDamaged ||
             outcome.error().kind == ErrorKind::kInvalid);
}

}  // namespace

void Fuzz(std::string_view input) {
  static const std::string other = SoundRun({Compression::kLz4}, 12);
  sim::World world;
  io::Runtime& runtime = world.AddMachine("worker").runtime();
  // With no room for a block, a lookup picks its entry out of the stored one.
  for (const std::size_t cache_bytes : {0 * kKiB, 4 * kKiB}) {
    table::Cache cache(cache_bytes);
    Expect(world.Run(Read(input, cache)));
  }
  Drain drain;
  Expect(world.Run(table::Compact(runtime, {.kind = table::Plan::Kind::kMerge, .now = kNow},
                                  {{AsInput(input), AsInput(other)}}, drain)));
  Expect(world.Run(table::Compact(
      runtime, {.kind = table::Plan::Kind::kRewrite, .now = kNow, .format = Format::kV6},
      {{AsInput(other), AsInput(input)}}, drain)));
}

std::vector<std::string> Seeds() {
  const std::vector<std::string_view> texts = {"vv", "vvvvv", "v"};
  const auto symbols = std::make_shared<table::Symbols>(table::Symbols::Of(texts).value());
  return {SoundRun({Compression::kLz4, table::Layout::kLoose}, 50),
          SoundRun({Compression::kLz4, table::Layout::kLoose, symbols}, 50),
          SoundRun({Compression::kLz4, table::Layout::kLoose}, 50, Format::kV6),
          SoundRun({Compression::kLz4}, 160, Format::kV6),
          SoundRun({Compression::kNone}, 0),
          SoundRun({Compression::kNone}, 30),
          SoundRun({Compression::kLz4}, 50),
          SoundRun({Compression::kZstd}, 50)};
}

}  // namespace neap
