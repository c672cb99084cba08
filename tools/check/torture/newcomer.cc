#include "torture/newcomer.h"

#include "admin/erasing.h"
#include "admin/live_import.h"
#include "base/rare.h"

namespace neap::torture {
namespace {

constexpr double kShare = 0.25;  // Of the trials.
constexpr const char* kName = "newcomer";
constexpr const char* kPassword = "secret";
constexpr const char* kSource = "source:6379";
constexpr Duration kPatience = 5s;
constexpr Duration kPause = 500ms;
constexpr Duration kAnswerWithin = 30s;

Task<Result<redis::Reply>> Ask(redis::Client& client, std::vector<std::string> command) {
  client.Send(std::vector<std::string_view>(command.begin(), command.end()));
  return client.Receive(kPatience);
}

// It puts back what is there, so it does no harm however late it takes effect.
Task<Result<>> DumpAndRestore(redis::Client& client, std::string key) {
  std::vector<std::string> command = {"DUMP", key};
  NEAP_CO_LET(const redis::Reply dumped, co_await Ask(client, command));
  if (dumped.kind != redis::Reply::Kind::kBulk) co_return {};
  command = {"RESTORE", key, "0", dumped.text, "REPLACE"};
  NEAP_CO_LET(const redis::Reply restored, co_await Ask(client, command));
  if (restored.text == "OK") Rare<"torture: a key was dumped and restored">();
  co_return {};
}

}  // namespace

void Newcomer::Start() {
  if (!runtime_.random().Chance(kShare)) return;
  source_.emplace(runtime_, cluster_.outside().network(), kSource).StartWriting();
  scope_.Spawn(Live());
}

Task<> Newcomer::Live() {
  Random& random = runtime_.random();
  co_await io::Sleep(runtime_, random.Between(0s, 3s));
  while (!co_await Import()) co_await io::Sleep(runtime_, kPause);
  const Uptime finish_at = runtime_.Now() + random.Between(0s, cluster_.setup().storm * 3 / 2);
  for (;; co_await io::Sleep(runtime_, random.Between(0s, 1s))) {
    if (random.Chance(0.05)) source_->FailOver();
    if (stage_ != Stage::kFinished && runtime_.Now() >= finish_at) std::ignore = co_await Finish();
    const Result<> visited = co_await Visit();
    if (verdict_ && !visited && visited.error().kind == ErrorKind::kDamaged) verdict_ = visited;
  }
}

Task<Result<>> Newcomer::Import() {
  NEAP_CO_TRY(co_await desk_.Insist("db import newcomer --follow", [](Session& session) {
    return admin::ImportServer(session, {.name = kName, .password = kPassword},
                               {.address = kSource, .password = audit::Source::kPassword},
                               /*follow=*/true, std::make_shared<transfer::MemoryScratch>());
  }));
  stage_ = Stage::kFollowing;
  colleague_.Keep(kName, true);
  co_return {};
}

Task<Result<>> Newcomer::Finish() {
  source_->StopWriting();
  stage_ = Stage::kFinishing;
  const auto finish = [](Session& session) -> Task<Result<catalog::Database>> {
    NEAP_CO_LET(catalog::Database record, co_await session.Find(kName));
    co_return co_await admin::FinishImport(session, std::move(record), /*as_it_is=*/false);
  };
  NEAP_CO_TRY(co_await desk_.Insist("db import newcomer --finish", finish));
  Rare<"torture: a live import was finished">();
  stage_ = Stage::kFinished;
  co_return {};
}

Task<Result<>> Newcomer::Visit() {
  const Node* host = &cluster_.AnyHost();
  while (host->destroyed) host = &cluster_.AnyHost();
  redis::Client client(runtime_, cluster_.outside().network(), host->record.client);
  NEAP_CO_TRY(co_await client.LogIn(kName, kPassword, kPatience));
  NEAP_CO_LET(const std::int64_t count, co_await source_->ReadCounters(client));
  if (count < seen_)
    co_return Fail(ErrorKind::kDamaged, "an import went back\nfrom {} to {}", seen_, count);
  seen_ = count;
  if (stage_ == Stage::kFollowing) {
    const std::vector<std::string> write = {"INCR", "one"};
    NEAP_CO_LET(const redis::Reply reply, co_await Ask(client, write));
    if (reply.kind != redis::Reply::Kind::kError)
      co_return Fail(ErrorKind::kDamaged, "an unfinished import took a tenant's write");
  }
  if (stage_ != Stage::kFinished) co_return {};
  NEAP_CO_TRY(co_await DumpAndRestore(client, runtime_.random().Chance(0.5) ? "list" : "one"));
  co_return co_await source_->Compare(client);
}

Task<Result<>> Newcomer::TidyUp() {
  if (!source_) co_return {};
  source_->StopWriting();
  if (stage_ != Stage::kAbsent) {
    NEAP_CO_TRY(co_await Finish());
    const Uptime deadline = runtime_.Now() + kAnswerWithin;
    for (Result<> visited; !(visited = co_await Visit()); co_await io::Sleep(runtime_, kPause)) {
      if (visited.error().kind == ErrorKind::kDamaged || runtime_.Now() > deadline)
        co_return visited;
    }
  }
  stage_ = Stage::kAbsent;
  colleague_.Keep(kName, false);
  for (const catalog::Database& record : cluster_.Records()) {
    if (record.name != kName || record.dropped) continue;
    NEAP_CO_TRY(co_await desk_.Insist("db drop newcomer", [&](Session& session) {
      return admin::DropDatabase(session, record.id);
    }));
  }
  co_return {};
}

}  // namespace neap::torture
