#include "host/copies/images.h"

#include <set>

#include "catalog/inherited_ttls.h"
#include "host/copies/image_clock.h"
#include "host/copies/sealing.h"
#include "schedule/identity.h"

namespace neap::host {
namespace {

constexpr Duration kExportLimit = 90s;
constexpr Duration kDoubtLimit = 2s;
constexpr Duration kProbeGap = 500ms;
constexpr Duration kUploadedChunkLimit = 30min;
constexpr std::size_t kFilesAtOnce = 16;

// The source's come first, and then any others that the copy has been given.
void TakeFamilies(engine::Settings& copy, const engine::Settings& source) {
  std::vector<std::string> families = source.families;
  if (std::ranges::mismatch(families, copy.families).in1 == families.end()) return;
  const auto lacks = [](const std::vector<std::string>& names, const std::string& name) {
    return std::ranges::count(names, name) == 0;
  };
  for (const std::string& name : copy.families) {
    if (lacks(families, name)) families.push_back(name);
  }
  std::vector<engine::Retention> retention;
  retention.reserve(families.size());
  for (const std::string& name : families) {
    retention.push_back((lacks(copy.families, name) ? source : copy).RetentionOf(name));
  }
  while (!retention.empty() && retention.back() == engine::Retention{}) retention.pop_back();
  copy.added_families += families.size() - copy.families.size();
  copy.families = std::move(families);
  copy.retention = std::move(retention);
}

// An upgrade may have stored them since the copy's record was drafted.
void TakeOldExpiries(engine::Settings& copy, const engine::Settings& source) {
  for (std::size_t i = 0; i < copy.families.size(); ++i) {
    const table::ExpiryOwner answer = source.RetentionOf(copy.families[i]).old_expiries;
    if (answer == table::ExpiryOwner::kUnsaid) continue;
    copy.retention.resize(std::max(copy.retention.size(), i + 1));
    if (copy.retention[i].old_expiries == table::ExpiryOwner::kUnsaid)
      copy.retention[i].old_expiries = answer;
  }
}

// A rebuild loses the notes. But only commands up to version 0.4 gave a copy TTLs of its own
// before it has its data: see ChangeFamilies in admin/settings.cc.
Task<Result<bool>> FollowsTtls(catalog::Catalog& catalog, const catalog::Database& copy) {
  NEAP_CO_LET(const bool inherited, co_await AreTtlsInherited(catalog.consensus(), copy));
  if (inherited) co_return true;
  NEAP_CO_LET(const catalog::Marks marks, co_await catalog.ReadMarks());
  co_return marks.rebuilt >= copy.created;
}

void TakeTtls(engine::Settings& copy, const engine::Settings& source) {
  for (std::size_t i = 0; i < source.families.size(); ++i) {
    engine::Retention wanted = source.RetentionOf(source.families[i]);
    const engine::Retention own = copy.RetentionOf(source.families[i]);
    wanted.old_expiries = own.old_expiries;
    if (wanted == own) continue;
    copy.retention.resize(std::max(copy.retention.size(), i + 1));
    copy.retention[i] = wanted;
  }
}

// A database that is made from a template has a password of its own, and the phases of its name.
// Those may be the template's too, and format 1 lists no templates. Only a clone's source is noted.
Task<Result<bool>> IsClone(catalog::Catalog& catalog, const catalog::Database& copy,
                           const catalog::Database& original) {
  const std::uint64_t seed = copy.settings.identity.phase_seed;
  if (seed != original.settings.identity.phase_seed || copy.templates != original.templates)
    co_return false;
  if (seed != schedule::IdentityOf(copy.name).phase_seed) co_return true;
  NEAP_CO_LET(const std::optional<std::uint64_t> noted, co_await catalog.SourceOf(copy.id));
  co_return noted.has_value();
}

// Asks for no bytes, again and again, and returns the first failure.
Task<Result<Bytes>> FailOnceSilent(io::Runtime& runtime, rpc::Channel& channel,
                                   files::ReadChunk probe, Duration limit) {
  for (probe.size_bytes = 0;;) {
    co_await io::Sleep(runtime, kProbeGap);
    NEAP_CO_TRY(co_await channel.Call(probe, limit));
  }
}

// `files` has what earlier tries copied, and gains what this one does. `borrower` may be null.
Task<Result<>> CopyMissing(io::Runtime& runtime, files::FileStore& store, rpc::Channel& channel,
                           const engine::Manifest& manifest, DbId from, DbId into,
                           Duration interval, Borrower* borrower,
                           std::vector<files::FileRef>& files) {
  const auto have = [borrower](FileId file) {
    if (borrower != nullptr) borrower->Have(file);
  };
  const auto read = [&](files::ReadChunk request, Duration limit) {
    // Files that are no database's yet come from a command, which may wait long for its own store.
    if (from == into) {
      return WhenEither(channel.Call(request, kUploadedChunkLimit),
                        FailOnceSilent(runtime, channel, request, limit));
    }
    return borrower != nullptr ? borrower->Read(request, limit) : channel.Call(request, limit);
  };
  const Instant floor = engine::PurgedThrough(manifest).value_or(Instant{});
  std::vector<FileInfo> missing;
  std::vector<files::FileRef> kept;
  files::Terms terms{.purpose = files::Purpose::kCopy,
                     .within = files::Unhurried(interval).copy,
                     .db = into,
                     .priority = files::Priority::kCopy};
  for (const auto& [info, unused] : engine::OldestFirst(manifest)) {
    if (files::FileRef file = store.Find(into, info.id)) {
      have(info.id);
      file->RaiseFloor(floor);
      kept.push_back(std::move(file));
    } else {
      missing.push_back(info);
      terms.write_bytes += info.size_bytes;
    }
  }
  files = std::move(kept);
  const files::ErrandRef errand = store.errands().Begin(terms);
  NEAP_CO_TRY(co_await errand->Reserve());
  const files::Supply supply{from, {"the source"}, read};
  co_return co_await ForEach(missing.size(), kFilesAtOnce, [&](std::size_t i) -> Task<Result<>> {
    Result<files::FileRef> fetched =
        co_await store.FetchFrom(into, missing[i], supply, floor, errand);
    // If the source's copy is at fault, this has it repaired. The channel closes after a failure.
    if (!fetched && fetched.error().kind == ErrorKind::kUnavailable) {
      std::ignore = co_await channel.Call(files::DoubtFile{from, missing[i]}, kDoubtLimit);
    }
    NEAP_CO_LET(files::FileRef file, std::move(fetched));
    have(file->id());
    files.push_back(std::move(file));
    co_return {};
  });
}

}  // namespace

bool MakeOrdinary(engine::Manifest& manifest) {
  if (manifest.slots && manifest.slots->Count() < kHashSlots) return false;
  manifest.slots.reset();
  return true;
}

Image ImageOf(const replication::Replica& replica, engine::Manifest manifest) {
  const replication::Primary& primary = *replica.primary();
  Image image{std::move(manifest), primary.logged_time()};
  Stamp(image, *primary.clock().time(), replication::OwnMark(replica.context()));
  return image;
}

Task<Result<std::vector<files::FileRef>>> CopyFiles(io::Runtime& runtime, files::FileStore& store,
                                                    rpc::Channel& channel,
                                                    const engine::Manifest& manifest, DbId from,
                                                    DbId into, Duration interval) {
  std::vector<files::FileRef> files;
  NEAP_CO_TRY(co_await CopyMissing(runtime, store, channel, manifest, from, into, interval, nullptr,
                                   files));
  co_return files;
}

Task<Result<CopiedImage>> CopyImage(io::Runtime& runtime, io::Network& network,
                                    files::FileStore& store, rpc::Peer primary, DbId from,
                                    DbId into, Duration interval,
                                    std::function<Task<Result<>>()> vet) {
  for (CopiedImage copy;;) {
    const auto channel = rpc::Channel::Dial(runtime, network, primary, nullptr);
    NEAP_CO_TRY(co_await channel->Greeted(2s));
    NEAP_CO_LET(copy.image, co_await channel->Call(Export{from}, kExportLimit));
    Borrower borrower(*channel, copy.image);
    NEAP_CO_TRY(co_await vet());
    std::set<FileId> earlier;
    for (const files::FileRef& file : copy.files) earlier.insert(file->id());
    const Result<> copied = co_await CopyMissing(runtime, store, *channel, copy.image.manifest,
                                                 from, into, interval, &borrower, copy.files);
    if (copied) co_return copy;
    if (copy.files.empty() || earlier.contains(copy.files.back()->id())) {
      co_return Failure(copied.error());
    }
  }
}

Task<Result<>> MatchSource(catalog::Catalog& catalog, catalog::Database copy, DbId source) {
  NEAP_CO_LET(const catalog::Database original, co_await catalog.Get(source));
  catalog::Database next = copy;
  TakeFamilies(next.settings, original.settings);
  TakeOldExpiries(next.settings, original.settings);
  NEAP_CO_LET(const bool follows, co_await FollowsTtls(catalog, copy));
  if (follows) TakeTtls(next.settings, original.settings);
  if (follows && next.settings != copy.settings)
    NEAP_CO_TRY(co_await NoteTtlsInherited(catalog.consensus(), next));
  NEAP_CO_LET(const bool clone, co_await IsClone(catalog, copy, original));
  if (clone && !original.dropped) next.passwords = original.passwords;
  if (next.settings == copy.settings && next.passwords == copy.passwords) co_return {};
  if (copy.config.in_sync.empty()) NEAP_CO_TRY(co_await catalog.Swap(copy, std::move(next)));
  co_return Fail(ErrorKind::kUnavailable, "its source, {}, has changed", original.name);
}

}  // namespace neap::host
