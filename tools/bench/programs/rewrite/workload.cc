#include "workload.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <map>

#include "base/checksum.h"
#include "base/random.h"

namespace neap::rewrite_bench {
namespace {

constexpr double kDeletedShare = 0.25;  // Of the changes.

// The same draws for a key in a round, whenever they are asked for.
Random Dice(const Workload& workload, int round, std::uint64_t number) {
  return Random(Random(Random(workload.seed + round).Next() + number).Next());
}

bool IsChanged(const Workload& workload, int round, std::uint64_t number) {
  if (round == 0) return true;
  if (!workload.contiguous) return Dice(workload, -round, number).Chance(workload.changed);
  const double start = Dice(workload, -round, 0).Fraction() * (1 - workload.changed);
  const double place = static_cast<double>(number) / static_cast<double>(workload.keys);
  return start <= place && place < start + workload.changed;
}

// Half random, then that half again: what RocksDB's db_bench writes. It compresses 2:1.
void WriteHalves(Random& random, std::size_t size, std::string& value) {
  while (value.size() < (size + 1) / 2) value += static_cast<char>(' ' + random.Below(95));
  value += value;
}

// Records whose field names and words recur from value to value, so that most of what compression
// saves on one value it owes to others. About 2:1 as well.
void WriteJson(Random& random, std::size_t size, std::string& value) {
  constexpr std::array kStates = {"active", "pending", "suspended", "closed"};
  constexpr std::array kRegions = {"eu-west-1", "us-east-2", "ap-south-1", "sa-east-1", "eu-north"};
  while (value.size() < size) {
    // Drawn in statements of their own, since arguments are evaluated in no fixed order.
    const std::uint64_t id = random.Next() >> 16;
    const char* state = kStates.at(random.Below(kStates.size()));
    const char* region = kRegions.at(random.Below(kRegions.size()));
    const std::uint64_t seen = 1'800'000'000 + random.Below(10'000'000);
    fmt::format_to(std::back_inserter(value),
                   R"({{"id":"{:012x}","state":"{}","region":"{}","seen":{},"balance":{:.2f}}})",
                   id, state, region, seen, 10'000 * random.Fraction());
  }
}

// What the key is set to in a round that changes it.
void VisitVersion(const Workload& workload, int round, std::uint64_t number, std::string& value,
                  const Workload::Visit& visit) {
  // Spaced as ids are once some have been skipped.
  const std::string key =
      fmt::format("user:{:015}", (number * 16) + Dice(workload, 0, ~number).Below(16));
  Random random = Dice(workload, round, number);
  if (round > 0 && random.Chance(kDeletedShare)) return visit(key, std::nullopt);
  value.clear();
  (workload.json ? WriteJson : WriteHalves)(random, workload.value_bytes, value);
  value.resize(workload.value_bytes);
  visit(key, value);
}

}  // namespace

Workload Workload::FromFlags(int argc, char** argv) {
  const std::map<std::string, Compression> compressions = {
      {"none", Compression::kNone}, {"lz4", Compression::kLz4}, {"zstd", Compression::kZstd}};
  Workload workload;
  CLI::App app("Times rewrites of generated data, and checks their output.");
  app.add_option("folder", workload.folder, "An empty folder")->required();
  app.add_option("--seed", workload.seed);
  app.add_option("--keys", workload.keys)->check(CLI::PositiveNumber);
  app.add_option("--value-bytes", workload.value_bytes)->check(CLI::Range(1, 1 << 24));
  app.add_flag("--json", workload.json, "Values are JSON, not random bytes said twice");
  app.add_option("--changed", workload.changed, "Share of keys")->check(CLI::Range(0.0, 1.0));
  app.add_flag("--contiguous", workload.contiguous, "The changed keys are neighbours");
  app.add_flag("--warm", workload.warm, "Neap's primary has its files in the page cache");
  app.add_flag("--busy", workload.busy, "Neap's hosts go at the pace that spares their tenants");
  app.add_option("--rounds", workload.rounds)->check(CLI::PositiveNumber);
  app.add_option("--compression", workload.compression)
      ->transform(CLI::CheckedTransformer(compressions));
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error));
  }
  return workload;
}

void Workload::Changes(int round, const Visit& visit) const {
  std::string value;
  for (std::uint64_t number = 0; number < keys; ++number) {
    if (IsChanged(*this, round, number)) VisitVersion(*this, round, number, value, visit);
  }
}

void Workload::Live(int round, const Visit& visit) const {
  const Visit if_live = [&](std::string_view key, std::optional<std::string_view> value) {
    if (value) visit(key, value);
  };
  std::string value;
  for (std::uint64_t number = 0; number < keys; ++number) {
    int last = round;
    while (!IsChanged(*this, last, number)) --last;
    VisitVersion(*this, last, number, value, if_live);
  }
}

void Round::Print() const {
  fmt::print(R"({{"input_bytes": {}, "output_bytes": {}, "network_bytes": {}, )"
             R"("rewriter_cpu_s": {:.6f}, "hosts_cpu_s": {:.6f}, "wall_s": {:.6f}, )"
             R"("packing_cpu_s": {:.6f}}})"
             "\n",
             input_bytes, output_bytes, network_bytes, rewriter_cpu_s, hosts_cpu_s, wall_s,
             packing_cpu_s);
}

void Digest::Add(std::string_view key, std::string_view value) {
  hash_ = Checksum(value, Checksum(key, hash_));
}

void Digest::Check(const Workload& workload) const {
  Digest expected;
  workload.Live(workload.rounds, [&](std::string_view key, std::optional<std::string_view> value) {
    expected.Add(key, value.value_or(""));
  });
  if (hash_ != expected.hash_) Die("the rewritten data is wrong");
}

double Seconds(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) Die("cannot read a clock");
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

void Die(std::string_view why) {
  fmt::print(stderr, "{}\n", why);
  std::exit(1);
}

}  // namespace neap::rewrite_bench
