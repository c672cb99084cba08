#include "torture/rewinds.h"

#include <algorithm>
#include <sstream>

#include "admin/erasing.h"
#include "admin/rewinding.h"
#include "admin/splitting.h"
#include "base/rare.h"
#include "redis/client.h"

namespace neap::torture {
namespace {

constexpr const char* kPassword = "secret";
constexpr std::uint32_t kKeys = 3;
constexpr int kMostCopies = 12;
constexpr Duration kTimeError = 200ms;  // As docs/promises.md allows.
constexpr Duration kFurthestBack = 4s;
constexpr Duration kSurelyKept = 8s;  // Less than the archive's --keep.
constexpr Duration kPatience = 5s;
constexpr Duration kPause = 500ms;
constexpr Duration kServeWithin = 30s;

// Each is in another partition.
std::string Key(std::size_t number) {
  const SlotSet slots = SlotSet::EvenShare(number, kKeys);
  int key = 0;
  while (!slots.Contains(SlotOf(std::to_string(key)))) ++key;
  return std::to_string(key);
}

bool SaysThatItIsGone(std::string_view reply) {
  return reply.starts_with("WRONGPASS") || reply.starts_with("ERR the database was dropped");
}

// Whether it is starting, or has a failed folder for which it will be restarted.
bool IsBeingTended(const Node* node) {
  if (node->destroyed || node->folders < 2) return false;
  const auto failed = [](const replication::Context& folder) { return folder.failure.has_value(); };
  return node->host == nullptr || !node->listed() ||
         std::ranges::any_of(node->host->replicas().contexts(), failed);
}

}  // namespace

Task<> Rewinds::Live() {
  Random& random = runtime_.random();
  partitioned_ = random.Chance(0.5);
  while (!co_await Create()) co_await io::Sleep(runtime_, kPause);
  scope_.Spawn(Write());
  while (kept_until_ == Instant::max()) {
    co_await io::Sleep(runtime_, random.Between(0s, kFurthestBack / 2));
    if (random.Chance(0.1)) {
      partitioned_ = true;
      std::ignore = co_await desk_.Run("db set undone --partitions", [](Session& session) {
        return admin::ChangePartitions(session, kName, {.count = kKeys + 1});
      });
    } else if (copies_ < kMostCopies && random.Chance(0.6)) {
      std::ignore =
          co_await Restore(cluster_.world().WallTime() - random.Between(0s, kFurthestBack));
    } else {
      rewinding_ = true;
      std::ignore = co_await Rewind();
      rewinding_ = false;
    }
  }
}

Task<Result<>> Rewinds::Create() {
  admin::CreateRequest request{.names = {kName}, .password = kPassword, .if_not_exists = true};
  if (partitioned_) request.partitions = kKeys;
  std::vector<admin::Created> created;
  NEAP_CO_TRY(co_await desk_.Insist("db create undone", [&](Session& session) {
    return admin::CreateDatabases(session, request, created);
  }));
  created_ = true;
  colleague_.Keep(kName, true);
  co_return {};
}

Task<> Rewinds::Write() {
  while (true) {
    const std::size_t number = steps_.size();
    steps_.push_back({cluster_.world().WallTime()});
    std::vector<std::string> append{"APPEND", Key(number % kKeys), fmt::format("{} ", number)};
    const Result<std::string> sent = co_await Send(kName, std::move(append));
    const bool done = sent.has_value();
    // Under format 6, the loss of the catalog at a switch loses the name.
    if (!done && cluster_.catalog_losses == 0 && SaysThatItIsGone(sent.error().message))
      Note(Fail(ErrorKind::kDamaged, "a rewound database is said to be gone\n{}",
                sent.error().message));
    if (done) steps_[number].acknowledged = cluster_.world().WallTime();
    co_await io::Sleep(runtime_, done ? runtime_.random().Between(0s, 100ms) : kPause);
  }
}

Task<Result<Rewinds::Numbers>> Rewinds::Restore(Instant at) {
  const admin::ArchiveRestore request{fmt::format("{}-{}", kName, copies_++), kName, at, kPassword};
  NEAP_CO_LET(const admin::Restored restored,
              co_await desk_.Run("db restore " + request.name, [&](Session& session) {
                return admin::RestoreFromArchive(session, cluster_.StoresOf(cluster_.outside()),
                                                 request);
              }));
  if (restored.moment > at ||
      (!partitioned_ && !cluster_.clock_has_stepped && restored.moment < at - kTimeError))
    Note(Fail(ErrorKind::kDamaged, "a restore is not of the moment that was asked for"));
  NEAP_CO_LET(Numbers found, co_await Read(request.name));
  CheckMoment(found, restored.moment);
  if (partitioned_) Rare<"torture: partitions were restored from the archive">();
  std::ignore = co_await Drop(request.name);
  co_return found;
}

Task<Result<>> Rewinds::Rewind() {
  const std::size_t first = steps_.size() - 1;
  const Instant to = cluster_.world().WallTime() - runtime_.random().Between(0s, kFurthestBack);
  // Only the moment that it asks about says how far back a run that is cut off may go.
  const auto agree = [this](std::string_view action) {
    const auto before = [&](const Step& step) {
      return archive::FormatMoment(step.sent) < action.substr(action.find(" to ") + 4);
    };
    const auto lost = std::ranges::find_if_not(steps_, before);
    kept_until_ = std::min(kept_until_, lost == steps_.begin() ? Instant{} : std::prev(lost)->sent);
    before_rewind_();
    return Result<>();
  };
  const auto rewind = [&](Session& session) {
    return admin::Rewind(session, cluster_.StoresOf(cluster_.outside()), kName, to, agree);
  };
  const Duration limit = runtime_.random().Chance(0.3) ? runtime_.random().Between(0s, 2s) : 1h;
  NEAP_CO_LET(const admin::Rewound rewound,
              co_await io::WithTimeout(runtime_, limit, desk_.Run("db rewind undone", rewind)));
  Rare<"torture: a database was rewound">();
  const std::size_t end = steps_.size() - 1;
  NEAP_CO_LET(const Numbers now, co_await Read(kName));
  CheckMoment(now, rewound.moment.value_or(to), steps_[first].sent);

  const Result<Numbers> restored = co_await Restore(rewound.undo_to);
  if (!restored && restored.error().kind == ErrorKind::kDamaged &&
      cluster_.world().WallTime() - rewound.undo_to < kSurelyKept)
    Note(Fail(ErrorKind::kDamaged, "a rewind can't be undone\n{}", restored.error().message));
  NEAP_CO_LET(const Numbers undone, restored);
  for (std::size_t number = 0; number < end && !cluster_.clock_has_stepped; ++number) {
    if (steps_[number].acknowledged != Instant::max() && !now.contains(number) &&
        !undone.contains(number))
      Note(Fail(ErrorKind::kDamaged, "a rewind has lost a write for good\nstep {}", number));
  }
  co_return {};
}

void Rewinds::CheckMoment(Numbers found, Instant moment, Instant unless_after) {
  // One that got no answer may take effect at any later time.
  std::erase_if(found, [&](std::size_t number) {
    return unless_after != Instant::max() && steps_.at(number).acknowledged >= unless_after;
  });
  for (std::size_t number = 0; number < steps_.size(); ++number) {
    const auto [sent, acknowledged] = steps_[number];
    const bool has = found.contains(number);
    if (!has && acknowledged != Instant::max() && found.upper_bound(number) != found.end())
      Note(Fail(ErrorKind::kDamaged, "a copy from the archive is not one moment\nstep {}", number));
    if (!cluster_.clock_has_stepped &&
        (has ? sent > moment + kTimeError : acknowledged < moment - kTimeError))
      Note(Fail(ErrorKind::kDamaged, "a copy from the archive is of another moment\nstep {}",
                number));
  }
}

Task<Result<Rewinds::Numbers>> Rewinds::Read(std::string database) {
  Numbers found;
  for (std::size_t key = 0; key < kKeys; ++key) {
    std::vector<std::string> get{"GET", Key(key)};
    NEAP_CO_LET(const std::string value, co_await Send(database, std::move(get)));
    std::istringstream numbers(value);
    for (std::size_t number = 0; numbers >> number;) {
      if (!found.insert(number).second)
        Note(Fail(ErrorKind::kDamaged, "a write took effect twice\nstep {}", number));
    }
  }
  co_return found;
}

Task<Result<std::string>> Rewinds::Send(std::string database, std::vector<std::string> command) {
  const Node* host = &cluster_.AnyHost();
  while (host->destroyed) host = &cluster_.AnyHost();
  redis::Client client(runtime_, cluster_.outside().network(), host->record.client);
  NEAP_CO_TRY(co_await client.LogIn(database, kPassword, kPatience));
  client.Send(std::vector<std::string_view>(command.begin(), command.end()));
  NEAP_CO_LET(redis::Reply reply, co_await client.Receive(kPatience));
  if (reply.kind == redis::Reply::Kind::kError) co_return admin::NotYet("{}", reply.text);
  co_return std::move(reply.text);
}

Task<Result<>> Rewinds::Drop(std::string name) {
  co_return co_await desk_.Insist("db drop " + name, [&](Session& session) -> Task<Result<>> {
    NEAP_CO_LET(admin::Partitions all, co_await admin::FindLatestPartitions(session, name));
    NEAP_CO_TRY(co_await admin::DropPartitions(session, std::move(all)));
    co_return {};
  });
}

Task<Result<>> Rewinds::TidyUp() {
  if (std::exchange(created_, false)) {
    const Uptime deadline = runtime_.Now() + kServeWithin;
    while (!co_await Read(kName) && runtime_.Now() < deadline) co_await io::Sleep(runtime_, kPause);
    // The next read has only one try, so it must not meet a restart that the operator makes.
    while (std::ranges::any_of(cluster_.hosts(), IsBeingTended) && runtime_.Now() < deadline)
      co_await io::Sleep(runtime_, kPause);
    const Result<Numbers> found = co_await Read(kName);
    if (!found)
      co_return admin::NotYet("a database that may have been rewound does not serve\n{}",
                              found.error().message);
    const bool dated = kept_until_ == Instant::max() || !cluster_.clock_has_stepped;
    for (std::size_t number = 0; number < steps_.size() && dated; ++number) {
      if (steps_[number].acknowledged < kept_until_ - kTimeError && !found->contains(number))
        co_return Fail(ErrorKind::kDamaged, "a write from before a rewind is lost\n{}", number);
    }
  }
  colleague_.Keep(kName, false);
  std::set<std::string> names;
  for (const catalog::Database& record : cluster_.Records()) {
    if (!record.dropped && (record.name.starts_with(kName) || record.archiving.replaces))
      names.emplace(catalog::WholeName(record.name));
  }
  for (const std::string& name : names) NEAP_CO_TRY(co_await Drop(name));
  co_return {};
}

void Rewinds::Note(Result<> result) {
  if (verdict_) verdict_ = std::move(result);
}

}  // namespace neap::torture
