#include "log/scouring.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "files/common.h"

namespace neap::log {

void Scouring::Want(DbId db) {
  if (Database* const database = context_.Find(db)) database->Touch();
  wanted_.insert(db);
  asked_.NotifyAll();
}

Task<> Scouring::Run() {
  for (;;) {
    while (wanted_.empty()) co_await asked_.Wait();
    std::set<DbId> ids = std::exchange(wanted_, {});
    attempts_.Begin();
    Result<> done = co_await Scour(ids);
    if (done) done = co_await checkpoints_.ForgetErased();
    attempts_.End(done);
    if (done) continue;
    Rare<"log: scour retried">();
    spdlog::warn("cannot rid the log of old records yet: {}", done.error().message);
    wanted_.merge(ids);
    co_await io::Sleep(context_.runtime, files::kDiskRetryDelay);
  }
}

Task<Result<>> Scouring::Scour(const std::set<DbId>& ids) {
  const bool in_segments = std::ranges::any_of(ids, [this](DbId id) {
    const Database* const database = context_.Find(id);
    return database != nullptr && !database->stretches().empty();
  });
  if (in_segments || context_.has_stray_bytes) co_return co_await rounds_.Await();
  Rare<"log: scoured without a round">();
  for (const DbId id : ids) {
    if (Database* const database = context_.Find(id); database != nullptr && !database->erased) {
      database->Owe();
    }
  }
  co_return co_await checkpoints_.Write(
      [&](const Database& database) { return ids.contains(database.id); }, kUnhurried);
}

}  // namespace neap::log
