// Replicas of one database in two of a host's folders, as when one of them has gone back in time.
// One takes part. The other is a double, which only counts for purging until it can be erased.
#include <spdlog/spdlog.h>

#include "base/rare.h"
#include "io/patience.h"
#include "replication/replicas.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// By the log first, since a folder that was never given any data may have the later record.
bool Outdoes(const Replica& one, const Replica& other) {
  const auto merit = [](const Replica& replica) {
    return std::pair(replica.store().history().last(), replica.record().version);
  };
  return merit(one) > merit(other);
}

// Reads the chosen one's copy of each file that both have, and replaces any that is damaged.
Task<Result<>> ProveFiles(std::shared_ptr<Replica> chosen, files::FileStore& spare) {
  const DbId db = chosen->store().id();
  files::FileStore& own = chosen->context().files;
  std::vector<FileInfo> shared = chosen->store().NeededFiles();
  std::erase_if(shared,
                [&](const FileInfo& file) { return !spare.FindEvenIfDamaged(db, file.id); });
  files::Terms terms{.purpose = files::Purpose::kJob,
                     .within = files::Unhurried(chosen->record().settings.interval).copy,
                     .db = db};
  for (const FileInfo& file : shared) terms.read_bytes += file.size_bytes;
  const files::ErrandRef errand = own.errands().Begin(terms);
  const auto read = [&spare](files::ReadChunk request, Duration) {
    return spare.ServeChunk(request);
  };
  const files::Supply supply{db, {"its other folder"}, read};
  for (const FileInfo& file : shared) {
    const auto needed = [&] { return chosen->store().holdings().needs(file.id); };
    if (!needed() || co_await own.Verify(db, file, errand) || !needed()) continue;
    Rare<"replication: a file was fetched from a double">();
    NEAP_CO_TRY(co_await own.FetchFrom(db, file, supply, Instant{}, errand));
  }
  co_return {};
}

}  // namespace

Replica* Replicas::FindIn(const Context& folder, DbId id) const {
  Replica* const chosen = Find(id);
  if (chosen != nullptr && &chosen->context() == &folder) return chosen;
  const auto found = doubles_.find({id, folder.folder});
  return found == doubles_.end() ? nullptr : found->second.get();
}

Replica& Replicas::EnsureIn(Context& folder, DbId id) {
  if (Replica* const found = FindIn(folder, id)) return *found;
  if (Find(id) == nullptr) return Ensure(id, folder);
  return *(doubles_[{id, folder.folder}] = std::make_shared<Replica>(folder, id));
}

std::vector<Replica*> Replicas::AllIn(const Context& folder) const {
  std::vector<Replica*> all;
  for (const auto& [id, replica] : In(folder)) all.push_back(replica.get());
  for (const auto& [key, replica] : doubles_) {
    if (key.second == folder.folder) all.push_back(replica.get());
  }
  return all;
}

void Replicas::SettleDoubles() {
  Doubles found = std::exchange(doubles_, {});
  for (auto& [key, replica] : found) {
    if (replica->context().failure) continue;
    std::shared_ptr<Replica>& chosen = replicas_[key.first];
    if (!chosen || Outdoes(*replica, *chosen)) std::swap(chosen, replica);
    if (replica) doubles_[{key.first, replica->context().folder}] = replica;
  }
  for (const auto& [key, replica] : doubles_) {
    Rare<"replication: two folders had one database">();
    Replica& chosen = *replicas_.at(key.first);
    spdlog::warn("{} has an old copy of database {:016x}, which lies in {}",
                 replica->context().path, static_cast<std::uint64_t>(key.first),
                 chosen.context().path);
    chosen.store().AnswerFor({replica, &replica->store()});
    scope_.Spawn(EraseDouble(key));
  }
}

// Until the other has caught up, or been erased, this may have files that it lacks. Or it may have
// the last sound copy of one.
Task<> Replicas::EraseDouble(Doubles::key_type key) {
  Replica& replica = *doubles_.at(key);
  const auto needless = [&]() -> Task<bool> {
    const Result<std::shared_ptr<Replica>> chosen = Require(key.first);
    if (!chosen || (*chosen)->erased()) co_return true;
    co_return (*chosen)->store().sound() && co_await ProveFiles(*chosen, replica.context().files);
  };
  for (io::Patience patience(context_.runtime, kTick, kSilence); !replica.context().failure;
       co_await patience.Pause()) {
    if (!running_ || !co_await needless() || !co_await replica.store().Discard()) continue;
    doubles_.erase(key);
    co_return;
  }
}

}  // namespace neap::replication
