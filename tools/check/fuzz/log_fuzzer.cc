// One of the log's files is replaced. The log then opens, or says why not, and can still be used.
#include <map>

#include "log/log.h"
#include "sim/world.h"
#include "tools/check/fuzz/fuzzer.h"

namespace neap {
namespace {

// A log whose owner keeps each database's last record.
struct Host final : log::Owner {
  explicit Host(const sim::Disk::Image& image) { machine.disk().Restore(image); }

  bool Open() {
    machine.LosePower();
    last.clear();
    auto& errands = machine.Start<files::Errands>(machine.runtime(), machine.disk());
    log = &machine.Start<log::Log>(machine.runtime(), errands, *this, log::Log::Options{});
    return world.Run(log->Open()).has_value();
  }
  void Commit(DbId db, const std::string& record) {
    last[db] = record;
    world.Run(log->WaitDurable(log->Append(db, record, world.WallTime(), 24h, false)));
  }

  Result<> Replay(DbId db, Bytes record) override {
    last[db] = record.view();
    return {};
  }
  void OnLost(std::optional<DbId> /*db*/) override {}
  Task<log::Summary> Summarize(DbId db) override {
    co_return {[record = last[db]] { return record; }};
  }
  [[nodiscard]] std::uint64_t UnflushedBytes(DbId /*db*/) const override { return 0; }
  void WantFlush(DbId /*db*/) override {}
  void OnDurable(DbId /*db*/) override {}
  void OnFailure(const Error& /*error*/) override { NEAP_CHECK(false); }

  std::map<DbId, std::string> last;
  sim::World world;
  sim::Machine& machine = world.AddMachine("host");
  log::Log* log = nullptr;
};

// It has checkpoints and a segment.
const sim::Disk::Image& SoundImage() {
  static const sim::Disk::Image image = [] {
    Host host({});
    NEAP_CHECK(host.Open());
    host.Commit(DbId{1}, "in a checkpoint");
    host.Commit(DbId{2}, "in another");
    NEAP_CHECK(host.world.Run(host.log->Scour(DbId{1})).has_value());
    for (const auto db : {DbId{1}, DbId{3}, DbId{1}}) host.Commit(db, "in a segment");
    return host.machine.disk().TakeImage();
  }();
  return image;
}

}  // namespace

// The first byte picks the file.
void Fuzz(std::string_view input) {
  if (input.empty()) return;
  sim::Disk::Image image = SoundImage();
  const std::size_t file = static_cast<std::uint8_t>(input[0]) % image.files.size();
  std::next(image.files.begin(), file)->second = input.substr(1);

  Host host(image);
  if (!host.Open()) return;
  host.Commit(DbId{1}, "afterwards");
  const bool out_of_numbers = host.log->durable() >= log::kMaxLsnAtOpen;
  NEAP_CHECK(host.Open() ? host.last[DbId{1}] == "afterwards" : out_of_numbers);
}

std::vector<std::string> Seeds() {
  std::vector<std::string> seeds;
  for (const auto& [path, bytes] : SoundImage().files) {
    // A segment may end in zeros that were written ahead.
    constexpr std::size_t kKeptZeros = 16;
    seeds.push_back(static_cast<char>(seeds.size()) +
                    bytes.substr(0, bytes.find_last_not_of('\0') + kKeptZeros));
  }
  return seeds;
}

}  // namespace neap
