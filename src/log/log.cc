#include "log/log.h"

namespace neap::log {

Log::Log(io::Runtime& runtime, files::Errands& errands, Owner& owner, Options options)
    : context_(runtime, errands, owner),
      checkpoints_(context_),
      rounds_(context_, checkpoints_, options.max_bytes, options.least_firm_bytes),
      scouring_(context_, checkpoints_, rounds_) {}

Lsn Log::Append(DbId db, std::string_view record, std::optional<Instant> data_from,
                Duration keep_at_most, bool may_compress) {
  const Record plain{.db = db, .data_from = data_from, .bytes = record};
  return AppendPacked(may_compress ? context_.segments.Pack(plain) : plain, keep_at_most);
}

Lsn Log::AppendPacked(Record record, Duration keep_at_most) {
  Database& database = context_.Track(record.db);
  // A record with no data matters too, if it is the flush that lets a checkpoint drop some.
  if (!record.data_from && !database.OldestData()) keep_at_most = kNoLimit;
  record.previous = database.previous();
  const Placed placed = context_.segments.Append(record, keep_at_most);
  database.Place(placed, record.data_from);
  database.last = placed.lsn;
  database.erased = false;
  database.Touch();
  unannounced_.emplace_back(placed.lsn, &database);

  rounds_.KeepAtMost(context_.runtime.Now(), keep_at_most);
  rounds_.OnGrowth();
  return placed.lsn;
}

Task<> Log::Announce() {
  for (;;) {
    for (; !unannounced_.empty() && unannounced_.front().first <= durable();
         unannounced_.pop_front()) {
      Database& database = *unannounced_.front().second;
      if (database.erased || database.announced == durable()) continue;
      database.announced = durable();
      context_.owner.OnDurable(database.id);
    }
    if (const std::optional<Error>& failure = context_.segments.failure()) {
      context_.owner.OnFailure(*failure);
      co_return;
    }
    co_await context_.segments.progress().Wait();
  }
}

Task<Result<>> Log::Scour(DbId db) {
  if (context_.Find(db) == nullptr && !context_.has_stray_bytes) co_return {};
  scouring_.Want(db);
  co_return co_await scouring_.Await();
}

Task<Result<>> Log::Erase(DbId db) {
  if (Database* const database = context_.Find(db)) database->erased = true;
  co_return co_await Scour(db);
}

std::vector<DbId> Log::Erasing() const {
  std::vector<DbId> erasing;
  for (const auto& [id, database] : context_.databases) {
    if (database.erased) erasing.push_back(id);
  }
  return erasing;
}

std::optional<Instant> Log::OldestKnownData(DbId db) const {
  const auto found = context_.databases.find(db);
  return found == context_.databases.end() ? std::nullopt : found->second.OldestData();
}

}  // namespace neap::log
