#include "tests/engine/rig.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "engine/memtable.h"

namespace neap::engine {
namespace {

// Applies the entries that commit, and forgets those that a flush covers.
void Advance(Stored& stored, LogIndex index,
             const std::function<void(const Edit&, const std::vector<FileId>&)>& applied) {
  while (stored.committed < index) {
    const Stored::Entry& entry = stored.entries[++stored.committed - stored.entries.front().index];
    if (!entry.edit) continue;
    applied(*entry.edit, Apply(stored.manifest, *entry.edit));
    if (stored.on_edit) stored.on_edit();
    while (stored.entries.front().index <= stored.manifest.flushed_index) {
      stored.entries.pop_front();
    }
  }
}

}  // namespace

OneCopy::OneCopy(Shared& shared, Stored& stored)
    : shared_(shared),
      stored_(stored),
      now_(stored.time),
      sync_(shared.runtime),
      engine_(shared, stored.id, stored.settings, stored.manifest, *this) {
  ++stored.last.epoch;
  Hold(Files(stored.manifest));
  const std::shared_ptr<Memtable> replayed = engine_.NewMemtable();
  for (const Stored::Entry& entry : stored.entries) {
    if (!entry.writes.empty()) replayed->Add(entry.index, entry.time, entry.writes);
  }
  engine_.Adopt(std::move(*replayed));
  engine_.Start();
}

Instant OneCopy::Now() { return now_ = std::max(now_, shared_.runtime.WallTime()); }

LogIndex OneCopy::Log(Stored::Entry entry) {
  entry.index = ++stored_.last.index;
  entry.time = stored_.time = Now();
  stored_.entries.push_back(std::move(entry));
  if (!sync_.pending()) CommitThrough(stored_.committed);
  return stored_.last.index;
}

void OneCopy::CommitThrough(LogIndex index) {
  Advance(stored_, index, [this](const Edit& edit, const std::vector<FileId>& left) {
    for (const FileId file : left) files_.erase(file);
    engine_.OnEdit(edit);
  });
  committed_.NotifyAll();
  if (index == stored_.last.index) return;
  sync_.Set(shared_.runtime.random().Between(200us, 2ms),
            [this, synced = stored_.last.index] { CommitThrough(synced); });
}

Task<> OneCopy::Committed(LogIndex index) {
  while (stored_.committed < index) co_await committed_.Wait();
}

Task<> OneCopy::Ship(std::vector<FileInfo> files) {
  if (!files.empty() && next_shipping_time > 0s) {
    co_await io::Sleep(shared_.runtime, std::exchange(next_shipping_time, 0s));
  }
  co_await io::Sleep(shared_.runtime, shared_.runtime.random().Between(100us, 2ms));
}

Task<Result<>> OneCopy::Commit(Edit edit) {
  const Semaphore::Permit permit = co_await lock_.Acquire();
  co_await Ship({});
  if (shared_.runtime.random().Chance(commit_failure_chance)) {
    co_return Fail(ErrorKind::kUnavailable, "a follower would not take the files");
  }
  Hold(NewFiles(edit));
  co_await Committed(Log({.edit = Decode<Edit>(Bytes(Encode(edit))).value()}));
  co_return {};
}

void OneCopy::Hold(const std::vector<FileInfo>& files) {
  for (const FileInfo& file : files) {
    files_[file.id] = shared_.store.Find(stored_.id, file.id);
    NEAP_CHECK(files_[file.id] != nullptr);
  }
}

Rig::Process::Process(Rig& rig, sim::Machine& machine)
    : store(machine.runtime(), machine.disk(), machine.network(), {}),
      cache(rig.options_.cache_bytes),
      pool(machine.runtime(), machine.network(), store,
           [&rig]() -> const std::vector<Address>& { return rig.addresses_; }),
      shared{machine.runtime(), store, cache, pool, MemoryBudget(rig.options_.memory)} {
  shared.on_rewrite = [&rig](DbId, std::string_view, const schedule::Rewrite& rewrite) {
    rig.rewrites.push_back(rewrite);
  };
}

Rig::Rig(const Options& options) : world(options.seed), options_(options) {
  spdlog::set_level(spdlog::level::off);
  for (std::size_t i = 0; i < options.workers; ++i) {
    addresses_.push_back(fmt::format("worker-{}", i));
    worker_machines_.push_back(&world.AddMachine(addresses_.back()));
  }
  StartPool();
  StartHost();
}

Stored& Rig::Create(Settings settings) {
  if (settings.families.empty()) settings.families = {"default"};
  settings.identity = {options_.seed + databases_.size(), options_.seed};
  Stored& db = databases_.emplace_back(Stored{DbId{databases_.size() + 1}, std::move(settings)});
  process_->copies[db.id] = std::make_unique<OneCopy>(shared(), db);
  return db;
}

void Rig::StopHost() {
  host_.LosePower();
  process_ = nullptr;
  for (Stored& db : databases_) {
    db.last.index -= world.random().Below(db.last.index - db.committed + 1);
    while (!db.entries.empty() && db.entries.back().index > db.last.index) db.entries.pop_back();
  }
  for (Stored& db : databases_) Advance(db, db.last.index, [](const auto&, const auto&) {});
}

void Rig::StartHost() {
  process_ = &host_.Start<Process>(*this, host_);
  const auto found = world.Run(process_->store.Open()).value();
  for (Stored& db : databases_) process_->copies[db.id] = std::make_unique<OneCopy>(shared(), db);
}

pool::Worker& Rig::StartWorker(std::size_t worker, std::uint64_t rate_bytes_per_s) {
  sim::Machine& machine = *worker_machines_[worker];
  machine.Kill();
  auto& started = machine.Start<pool::Worker>(
      machine.runtime(), machine.network(),
      pool::Worker::Options{machine.name(), options_.worker_limits, rate_bytes_per_s});
  machine.Spawn(
      [](pool::Worker& serving) -> Task<> { NEAP_CHECK(co_await serving.Run()); }(started));
  return started;
}

void Rig::StopPool() {
  for (std::size_t worker = 0; worker < options_.workers; ++worker) StopWorker(worker);
}

void Rig::StartPool() {
  for (std::size_t worker = 0; worker < options_.workers; ++worker) StartWorker(worker);
}

Task<Result<>> Rig::Serve(const Stored& db, Intent intent, Engine::Body body) {
  NEAP_CO_LET(const LogIndex awaited, co_await engine(db).Transact(intent, body));
  co_await copy(db).Committed(awaited);
  co_return {};
}

Task<Result<>> Rig::Put(const Stored& db, std::string key, std::string value) {
  const auto body = [&](Transaction& transaction) -> Task<Result<>> {
    transaction.Put(0, key, value, {});
    co_return {};
  };
  co_return co_await Serve(db, {.writes = true, .grows = true}, body);
}

Result<> Rig::Write(const Stored& db, const std::function<void(Transaction&)>& write) {
  const auto body = [&](Transaction& transaction) -> Task<Result<>> {
    write(transaction);
    co_return {};
  };
  return world.Run(Serve(db, {.writes = true}, body));
}

Result<std::optional<std::string>> Rig::Get(const Stored& db, const std::string& key) {
  std::optional<std::string> found;
  const auto body = [&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(const std::optional<Value> value, co_await transaction.Get(0, key));
    found = value ? std::optional<std::string>(value->bytes.view()) : std::nullopt;
    co_return {};
  };
  NEAP_TRY(world.Run(Serve(db, {}, body)));
  return found;
}

std::string Rig::PathOf(FileId file) {
  const std::string name = fmt::format("{:016x}", static_cast<std::uint64_t>(file));
  const std::vector<std::string> paths = host_.disk().Paths();
  const auto path = std::find_if(paths.begin(), paths.end(), [&](const std::string& each) {
    return each.find(name) != std::string::npos;
  });
  NEAP_CHECK(path != paths.end());
  return *path;
}

std::string Noise(Random& random, std::size_t size) {
  std::string noise(size, '\0');
  for (char& byte : noise) byte = static_cast<char>(random.Next() | 0x80);
  return noise;
}

}  // namespace neap::engine
