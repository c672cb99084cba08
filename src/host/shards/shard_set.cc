#include "host/shards/shard_set.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/rare.h"
#include "host/descriptors.h"
#include "host/shards/memory_parts.h"
#include "host/shards/permits.h"
#include "host/shards/through_main.h"
#include "io/crossing.h"
#include "redis/attendance.h"
#include "redis/held_up.h"

namespace neap::host {
namespace {

constexpr Duration kWatchPause = 250ms;
// In pauses, so that a machine which stands still as a whole counts for only one. Its databases
// have long had other primaries by then, but only a new start lets the host answer for itself
// again.
constexpr int kStuckPauses = 1min / kWatchPause;

// What a further loop's copies start from.
struct Beginning {
  catalog::Directory::Copy directory;
  std::vector<std::string> etcd_addresses;
  Stretch stretch;
};

// On a shard, by the main loop.
struct Seen {
  bool accounted = false;
  Uptime catalog_slow_until;
  std::uint64_t connections_gone = 0;
};

Task<bool> AfterPauses(io::Runtime& runtime, int pauses) {
  for (int i = 0; i < pauses; ++i) co_await io::Sleep(runtime, kWatchPause);
  co_return false;
}

}  // namespace

// A shard on a loop of its own, with what stands in there for the main loop's parts.
struct ShardSet::Further {
  // Of `main`, it uses only what never changes, and keeps the rest for calls to the main loop.
  Further(io::Loop& loop, const Shard::Parts& main, io::Consensus& store, Beginning beginning)
      : consensus(loop, store, std::move(beginning.etcd_addresses)),
        catalog(loop.runtime(), consensus),
        directory(loop.runtime(), consensus, std::move(beginning.directory)),
        incarnation(loop.runtime(), catalog, main.options.self.name),
        shard({loop.runtime(), loop.network(), catalog, directory, incarnation, main.folders,
               main.options, StoresThroughMain(loop, main.open_store),
               [&loop, &main](RecordedRewrite row) {
                 loop.Post(loop.loops().main(),
                           [&main, row = std::move(row)] { main.record_rewrite(row); });
               },
               beginning.stretch}) {}

  ConsensusThroughMain consensus;
  catalog::Catalog catalog;
  catalog::Directory directory;
  catalog::Incarnation incarnation;
  Shard shard;
  std::uint64_t connections_given = 0;
};

ShardSet::ShardSet(const Shard::Parts& parts) : parts_(parts), main_(parts) {}

ShardSet::~ShardSet() { Close(); }

void ShardSet::Close() {
  scope_.Cancel();
  usher_.reset();
  if (loops_) loops_->Stop();
  main_.Close();
}

template <class Work>
void ShardSet::TellFurther(const Work& work) {
  for (std::size_t index = 0; index < further_.size(); ++index)
    loops_->main().Post(loops_->at(index), [work, further = further_[index]] { work(*further); });
}

Task<Result<>> ShardSet::Spread(std::uint32_t count) {
  NEAP_CHECK(count > 1 && count <= kMostShards && !loops_);
  Rare<"host: it started with several shards">();
  NEAP_CO_LET(loops_, parts_.network.OpenLoops(count));
  io::Consensus& store = parts_.catalog.consensus();
  std::vector<Task<Further*>> makings;
  for (std::uint32_t index = 0; index < count; ++index) {
    io::Loop& loop = loops_->at(index);
    Beginning beginning{parts_.directory.MakeCopy(), store.Addresses(), {index, count}};
    makings.push_back(io::Call(loops_->main(), loop, [&loop, &parts = parts_, &store, beginning] {
      const auto further = std::make_shared<Further>(loop, parts, store, beginning);
      loop.House(further);
      return further.get();
    }));
  }
  further_ = co_await WhenAll(std::move(makings));

  std::vector<replication::Shards::Member> members;
  std::vector<Switchboard*> boards;
  owners_.clear();
  for (std::uint32_t index = 0; index <= count; ++index) {
    Shard& shard = index < count ? *owners_.emplace_back(&further_[index]->shard) : main_;
    members.push_back({index < count ? &loops_->at(index) : &loops_->main(), &shard.replicas()});
    boards.push_back(&shard.switchboard());
  }
  main_.Join(members, boards, count);
  accounted_.resize(count);
  const auto join = [&](std::uint32_t index) {
    return Ask(index, [=](Shard& shard) { shard.Join(members, boards, index); });
  };
  co_await shards().AskEach<void>(join);
  scope_.Spawn(ShareDirectory());
  scope_.Spawn(KeepPermitsDivided(*this));
  scope_.Spawn(DivideMemory());
  for (std::uint32_t index = 0; index < count; ++index)
    scope_.Spawn(Fulfil(Watch(index), failure_));
  co_return {};
}

Task<> ShardSet::ShareDirectory() {
  for (;; co_await parts_.directory.changed().Wait()) {
    TellFurther([copy = parts_.directory.MakeCopy()](Further& further) {
      further.directory.Replace(copy);
    });
  }
}

Task<> ShardSet::DivideMemory() {
  MemoryParts caches(parts_.options.cache_bytes, further_.size());
  MemoryParts unflushed(parts_.options.memory_bytes, further_.size());
  for (;; co_await io::Sleep(parts_.runtime, kWatchPause)) {
    const auto exchange = [&](std::uint32_t index) {
      return Ask(index,
                 [given = Shard::Memory{caches.of(index), unflushed.of(index)}](Shard& shard) {
                   shard.SetMemory(given);
                   return shard.WantedMemory();
                 });
    };
    std::vector<std::size_t> cache_bytes;
    std::vector<std::size_t> unflushed_bytes;
    for (const Shard::Memory& wanted : co_await shards().AskEach<Shard::Memory>(exchange)) {
      cache_bytes.push_back(wanted.cache_bytes);
      unflushed_bytes.push_back(wanted.unflushed_bytes);
    }
    caches.Review(cache_bytes);
    unflushed.Review(unflushed_bytes);
  }
}

void ShardSet::ShareIncarnation() {
  const catalog::Incarnation& own = parts_.incarnation;
  TellFurther([start = own.own().value_or(catalog::Start{}),
               moved = own.moved()](Further& further) { further.incarnation.Share(start, moved); });
  for (std::size_t index = 0; index < further_.size(); ++index) {
    const auto superseded = [further = further_[index]] {
      return further->incarnation.Superseded();
    };
    scope_.Spawn(Fulfil(io::Call(loops_->main(), loops_->at(index), superseded), failure_));
  }
}

// It also keeps up to date what each loop knows of the other, and that changes without a word.
Task<Error> ShardSet::Watch(std::uint32_t index) {
  for (;; co_await io::Sleep(parts_.runtime, kWatchPause)) {
    const io::Consensus& store = parts_.catalog.consensus();
    const auto look = [further = further_[index], frozen = store.frozen(),
                       addresses = store.Addresses(), slow_until = main_.locator().slow_until(),
                       format = parts_.runtime.format(), known = bool{accounted_[index]}] {
      Shard& shard = further->shard;
      further->consensus.set_frozen(frozen);
      further->consensus.set_addresses(addresses);
      shard.replicas().context().runtime.set_format(format);
      shard.locator().NoteSlowUntil(slow_until);
      return Seen{known || shard.replicas().Accounted(), shard.locator().slow_until(),
                  further->connections_given - shard.tenants().counters().connections};
    };
    const auto answered = [&]() -> Task<bool> {
      const Seen seen = co_await io::Call(loops_->main(), loops_->at(index), look);
      accounted_[index] = seen.accounted;
      main_.locator().NoteSlowUntil(seen.catalog_slow_until);
      if (usher_) usher_->OnGone(index, seen.connections_gone);
      co_return true;
    };
    if (co_await WhenEither(answered(), AfterPauses(parts_.runtime, kStuckPauses))) continue;
    Rare<"host: one of its shards stayed stuck">();
    co_return Error{ErrorKind::kSystem, fmt::format("shard {} has not answered for {:.0f} s", index,
                                                    ToSeconds(kStuckPauses * kWatchPause))};
  }
}

bool ShardSet::Accounted() {
  if (further_.empty()) return main_.replicas().Accounted();
  return std::ranges::count(accounted_, false) == 0;
}

Task<Result<>> ShardSet::Start() {
  const Options& options = parts_.options;
  // No replica hears from the catalog until the main loop has started too.
  if (!further_.empty()) co_await AskAll([](Shard& shard) { shard.Start(); });
  NEAP_CO_TRY(main_.switchboard().Listen(parts_.network, options.self.peer));
  if (further_.empty()) {
    NEAP_CO_TRY(main_.tenants().Listen(parts_.network, options.self.client));
  } else {
    io::Runtime& runtime = main_.replicas().context().runtime;
    const auto give = [this, &runtime, stalls = std::make_shared<redis::Stalls>(runtime)](
                          std::uint32_t index, std::unique_ptr<io::Stream> stream,
                          std::string input, std::size_t room) {
      std::ignore = stalls->Ended();
      io::Move(loops_->main(), loops_->at(index), std::move(stream),
               [further = further_[index], room, input = std::move(input),
                held_up = stalls->Uncounted(runtime.Now())](std::unique_ptr<io::Stream> moved) {
                 redis::Server& tenants = further->shard.tenants();
                 ++further->connections_given;
                 tenants.set_descriptors(room);
                 tenants.Admit(std::make_unique<redis::HeldUp>(std::move(moved), held_up), input);
               });
    };
    usher_.emplace(main_.replicas(), give, ShareOutDescriptors(options.open_file_limit).tenants);
    NEAP_CO_TRY(usher_->Listen(parts_.network, options.self.client));
  }
  main_.Start();
  scope_.Spawn(Fulfil(main_.AwaitFailure(), failure_));
  for (std::uint32_t index = 0; index < further_.size(); ++index)
    scope_.Spawn(Fulfil(Ask(index, [](Shard& shard) { return shard.AwaitFailure(); }), failure_));
  co_return {};
}

Task<Error> ShardSet::AwaitFailure() { return failure_.Get(); }

Task<> ShardSet::HandOver() {
  const std::vector<std::size_t> left =
      co_await AskAll([](Shard& shard) { return shard.GiveUpDuties(); });
  if (const std::size_t duties = std::reduce(left.begin(), left.end()); duties > 0)
    spdlog::warn("stopping while {} databases still depend on this host", duties);
  usher_.reset();
  co_await AskAll([](Shard& shard) { return shard.Drain(); });
}

}  // namespace neap::host
