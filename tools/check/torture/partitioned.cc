#include "torture/partitioned.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "admin/backup.h"
#include "admin/creating.h"
#include "admin/erasing.h"
#include "base/rare.h"

namespace neap::torture {
namespace {

constexpr double kShare = 0.3;  // Of the trials.
constexpr int kMostClones = 2;
constexpr int kMostRestores = 2;
constexpr Duration kPatience = 5s;
constexpr Duration kPause = 500ms;
// For a controller to be chosen, and to finish what a command left undone.
constexpr Duration kAgreeWithin = 30s;
// A try whose outcome was unknown may come late.
constexpr const char* kRaise =
    "if tonumber(redis.call('GET', KEYS[1]) or 0) < tonumber(ARGV[1]) then "
    "redis.call('SET', KEYS[1], ARGV[1]) end return 1";

}  // namespace

void Partitioned::Start() {
  if (!runtime_.random().Chance(kShare)) return;
  partitions_ = 2 + runtime_.random().Below(3);
  scope_.Spawn(Live());
}

Task<> Partitioned::Live() {
  while (!co_await Create()) co_await io::Sleep(runtime_, kPause);
  scope_.Spawn(Count());
  pipeliners_.Start();
  constexpr std::array kChores = {&Partitioned::Read, &Partitioned::Clone, &Partitioned::Change,
                                  &Partitioned::Purge, &Partitioned::BackUpAndRestore};
  for (Random& random = runtime_.random();;) {
    co_await io::Sleep(runtime_, random.Between(0s, 2s));
    std::ignore = co_await (this->*kChores[random.Below(kChores.size())])();
  }
}

Task<Result<>> Partitioned::Create() {
  const admin::CreateRequest request{
      .names = {kName}, .password = kPassword, .if_not_exists = true, .partitions = partitions_};
  std::vector<admin::Created> created;
  NEAP_CO_TRY(co_await desk_.Insist("db create wide --partitions", [&](Session& session) {
    return admin::CreateDatabases(session, request, created);
  }));
  id_ = created.back().record.id;
  created_ = true;
  colleague_.Keep(kName, true);
  co_return {};
}

Task<> Partitioned::Count() {
  while (true) {
    const auto number = static_cast<std::uint32_t>(steps_ % partitions_);
    std::vector<std::string> raise{"EVAL", kRaise, "1", KeyIn(number),
                                   std::to_string(1 + (steps_ / partitions_))};
    const bool raised = (co_await Send(kName, std::move(raise))).has_value();
    if (raised) ++steps_;
    co_await io::Sleep(runtime_, raised ? runtime_.random().Between(0s, 30ms) : kPause);
  }
}

Task<Result<>> Partitioned::Read() {
  for (std::uint32_t number = 0; number < partitions_; ++number) {
    const std::int64_t least = (steps_ + partitions_ - 1 - number) / partitions_;
    NEAP_CO_LET(const std::int64_t counter, co_await ReadCounter(kName, number));
    if (counter >= least) continue;
    Note(Fail(ErrorKind::kDamaged, "a partition lost a write\n{} has {}, not {}", number, counter,
              least));
  }
  co_return {};
}

Task<Result<>> Partitioned::Clone() {
  if (clones_ == kMostClones) co_return {};
  const std::string name = fmt::format("{}-copy{}", kName, clones_++);
  const std::int64_t least = steps_;
  markers_.OnCopyBegun();
  if (runtime_.random().Chance(0.3)) {
    const admin::CreateRequest request{
        .names = {name}, .from = kName, .password = kPassword, .if_not_exists = true};
    std::vector<admin::Created> created;
    NEAP_CO_TRY(co_await desk_.Insist("db create --from wide " + name, [&](Session& session) {
      return admin::CreateDatabases(session, request, created);
    }));
    Rare<"torture: partitions served as a template">();
    co_return co_await Examine(name, least);
  }
  NEAP_CO_TRY(co_await desk_.Insist("db clone wide " + name, [&](Session& session) {
    return admin::CloneDatabase(session, kName, name);
  }));
  Rare<"torture: partitions were cloned">();
  co_return co_await Examine(name, least);
}

// Always to one folder, so that each backup finds what the last has left.
Task<Result<>> Partitioned::BackUpAndRestore() {
  if (restores_ == kMostRestores) co_return {};
  if (folder_ == nullptr) folder_ = &colleague_.NewFolder();
  const std::int64_t least = steps_;
  const auto agree = [](std::string_view) { return Result<>(); };
  markers_.OnCopyBegun();
  NEAP_CO_TRY(co_await desk_.Insist("db backup wide", [&](Session& session) {
    return admin::BackUp(session, kName, *folder_, "a folder", agree);
  }));
  if (runtime_.random().Chance(0.3)) co_return {};
  const std::string name = fmt::format("{}-back{}", kName, restores_++);
  NEAP_CO_TRY(co_await desk_.Insist("db restore " + name, [&](Session& session) {
    return admin::Restore(session, name, *folder_, kPassword);
  }));
  Rare<"torture: partitions were restored">();
  co_return co_await Examine(name, least);
}

Task<Result<>> Partitioned::Examine(std::string name, std::int64_t least) {
  colleague_.Keep(name, true);
  std::vector<std::int64_t> counters(partitions_);
  for (std::uint32_t number = 0; number < partitions_; ++number) {
    NEAP_CO_LET(counters[number], co_await ReadCounter(name, number));
  }
  if (!std::ranges::is_sorted(counters, std::greater()) || counters.front() > counters.back() + 1 ||
      std::reduce(counters.begin(), counters.end()) < least) {
    Note(Fail(ErrorKind::kDamaged, "a copy is not one moment of its partitions\n{}, after {} steps",
              fmt::join(counters, ", "), least));
  }
  colleague_.Keep(name, false);
  co_return co_await Drop(name);
}

// It is often killed, and never run again.
Task<Result<>> Partitioned::Change() {
  Random& random = runtime_.random();
  const admin::DatabaseChange change{.settings = {.max_bytes = random.Below(3) * kGiB},
                                     .add_families = {fmt::format("added{}", random.Below(3))}};
  const auto set = [&](Session& session) { return admin::ChangeDatabase(session, kName, change); };
  NEAP_CO_TRY(
      co_await io::WithTimeout(runtime_, random.Between(0s, 100ms), desk_.Run("db set wide", set)));
  co_return {};
}

Task<Result<>> Partitioned::Purge() {
  const auto number = static_cast<std::uint32_t>(runtime_.random().Below(partitions_));
  const std::string value = markers_.RandomWord();
  std::vector<std::string> set{
      "SET", fmt::format("{{{}}}{}", KeyIn(number), runtime_.random().Next()), value};
  std::vector<std::string> erase{"DEL", set[1]};
  NEAP_CO_TRY(co_await Send(kName, std::move(set)));
  NEAP_CO_TRY(co_await Send(kName, std::move(erase)));
  markers_.NoteDeleted(catalog::PartitionId(id_, number), value);
  co_await io::Sleep(runtime_, kPause);

  const Instant asked = cluster_.world().WallTime();
  NEAP_CO_LET(const admin::Purge purge,
              co_await desk_.Run("db purge --wait wide", [](Session& session) {
                return admin::PurgeDatabase(session, kName, true);
              }));
  Rare<"torture: partitions were purged">();
  if (purge.Records().size() != partitions_)
    Note(Fail(ErrorKind::kDamaged, "db purge left out a partition"));
  for (const catalog::Database& record : purge.Records()) {
    Note(markers_.CheckClaim(record, asked, "db purge --wait returned too soon", asked));
    Note(markers_.CheckEveryCopy(record.id, purge.elsewhere, asked));
  }
  co_return {};
}

Task<Result<>> Partitioned::Drop(std::string name) {
  co_return co_await desk_.Insist("db drop " + name, [&](Session& session) -> Task<Result<>> {
    NEAP_CO_LET(admin::Partitions all, co_await admin::FindLatestPartitions(session, name));
    NEAP_CO_TRY(co_await admin::DropPartitions(session, std::move(all)));
    co_return {};
  });
}

Result<> Partitioned::CheckRecordsAgree() const {
  for (const catalog::Database& record : cluster_.Records()) {
    const Result<catalog::Database> first = cluster_.Record(WholeId(record));
    if (record.dropped || !first) continue;
    if (first->dropped || first->passwords != record.passwords ||
        first->settings.families != record.settings.families ||
        WholeSettings(*first).max_bytes != WholeSettings(record).max_bytes) {
      return Fail(ErrorKind::kDamaged, "a partition disagrees with its first\n{}", record.name);
    }
  }
  return {};
}

Task<Result<>> Partitioned::TidyUp() {
  if (partitions_ == 0) co_return {};
  NEAP_CO_TRY(pipeliners_.Check());
  const Uptime deadline = runtime_.Now() + kAgreeWithin;
  while (!CheckRecordsAgree() && runtime_.Now() < deadline) co_await io::Sleep(runtime_, kPause);
  NEAP_CO_TRY(CheckRecordsAgree());
  if (std::exchange(created_, false)) {
    while (!co_await Read() && runtime_.Now() < deadline) co_await io::Sleep(runtime_, kPause);
    NEAP_CO_TRY(co_await Read());
  }
  std::set<std::string> names;
  for (const catalog::Database& record : cluster_.Records()) {
    if (record.name.starts_with(kName) && !record.dropped)
      names.emplace(catalog::WholeName(record.name));
  }
  for (const std::string& name : names) {
    colleague_.Keep(name, false);
    NEAP_CO_TRY(co_await Drop(name));
  }
  for (const catalog::Database& record : cluster_.Records()) {
    if (record.name.starts_with(kName) && !record.dropped)
      co_return Fail(ErrorKind::kDamaged, "db drop left a partition\n{}", record.name);
  }
  co_return {};
}

std::string Partitioned::KeyIn(std::uint32_t number) const {
  const SlotSet slots = SlotSet::EvenShare(number, partitions_);
  int suffix = 0;
  while (!slots.Contains(SlotOf(std::to_string(suffix)))) ++suffix;
  return std::to_string(suffix);
}

Task<Result<redis::Reply>> Partitioned::Send(std::string database,
                                             std::vector<std::string> command) {
  const Node* host = &cluster_.AnyHost();
  while (host->destroyed) host = &cluster_.AnyHost();
  redis::Client client(runtime_, cluster_.outside().network(), host->record.client);
  NEAP_CO_TRY(co_await client.LogIn(database, kPassword, kPatience));
  client.Send(std::vector<std::string_view>(command.begin(), command.end()));
  NEAP_CO_LET(redis::Reply reply, co_await client.Receive(kPatience));
  if (reply.kind == redis::Reply::Kind::kError) co_return admin::NotYet("{}", reply.text);
  co_return reply;
}

Task<Result<std::int64_t>> Partitioned::ReadCounter(std::string database, std::uint32_t number) {
  std::vector<std::string> get{"GET", KeyIn(number)};
  NEAP_CO_LET(const redis::Reply reply, co_await Send(std::move(database), std::move(get)));
  co_return reply.text.empty() ? 0 : std::stoll(reply.text);
}

void Partitioned::Note(Result<> result) {
  if (verdict_) verdict_ = std::move(result);
}

}  // namespace neap::torture
