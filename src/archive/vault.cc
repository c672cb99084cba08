#include "archive/vault.h"

#include "archive/cipher.h"
#include "archive/newest.h"
#include "base/codec.h"
#include "io/crunch.h"
#include "io/patience.h"

namespace neap::archive {
namespace {

constexpr int kTries = 3;
constexpr Duration kLongestPause = 2s;
constexpr std::size_t kDeletesAtOnce = 8;
// Parsing a name takes about as long as encrypting this.
constexpr std::size_t kBytesPerName = 1000;

std::string InMarks(const std::string& name) { return "marks/" + name; }

bool IsUnderstood(const auto& /*object*/) { return true; }

bool IsUnderstood(const Snapshot& snapshot) {
  return snapshot.stamps.size() == engine::Files(snapshot.image.manifest).size();
}

}  // namespace

template <class Call>
std::invoke_result_t<Call> Vault::Retry(Call call) const {
  io::Patience pauses(runtime_, 100ms, kLongestPause);
  const Uptime until = runtime_.Now() + patience_;
  for (int tries = 1;; ++tries) {
    auto result = co_await call();
    if (result || (tries >= kTries && runtime_.Now() >= until)) co_return result;
    const ErrorKind kind = result.error().kind;
    if (kind != ErrorKind::kUnavailable && kind != ErrorKind::kUnknown) co_return result;
    co_await pauses.Pause();
  }
}

io::ObjectStore& Vault::Store() const {
  if (requests_ != nullptr) ++*requests_;
  return *store_;
}

std::string Vault::Top() const { return fmt::format("{:016x}", settings_.id); }

std::string Vault::FolderOf(DbId db) const {
  return fmt::format("{}/{:016x}", Top(), static_cast<std::uint64_t>(db));
}

Task<Result<Bytes>> Vault::Seal(std::string path, Bytes contents) const {
  Bytes object = co_await io::Crunch(
      runtime_, contents.size(),
      [key = settings_.key, path, contents] { return Encrypt(key, path, contents.view()); });
  if (object.size() <= io::ObjectStore::kMostObjectBytes) co_return object;
  co_return Fail(ErrorKind::kInvalid, "{} is too large for one object", path);
}

Task<Result<>> Vault::PutAt(std::string path, Bytes contents) const {
  NEAP_CO_LET(const Bytes object, co_await Seal(path, std::move(contents)));
  co_return co_await Retry([&] { return Store().Put(path, object); });
}

Task<Result<Bytes>> Vault::GetAt(std::string path) const {
  const Result<Bytes> got = co_await Retry([&] { return Store().Get(path); });
  if (!got && got.error().kind == ErrorKind::kNotFound) {
    co_return Fail(ErrorKind::kDamaged, "the archive's object {} is missing from {}", path,
                   settings_.store.url);
  }
  NEAP_CO_TRY(got);
  co_return co_await io::Crunch(runtime_, got->size(), [key = settings_.key, path, object = *got] {
    return Decrypt(key, path, object.view());
  });
}

Task<Result<>> Vault::PutLabel() const {
  const std::string path = Top() + "/label";
  const Result<Bytes> found = co_await Retry([&] { return Store().Get(path); });
  if (found) co_return {};
  if (found.error().kind != ErrorKind::kNotFound) co_return Failure(found.error());
  co_return co_await PutAt(path, Bytes(std::string()));
}

Task<Result<>> Vault::CheckLabel() const {
  NEAP_CO_TRY(co_await GetAt(Top() + "/label"));
  co_return {};
}

Task<Result<>> Vault::RenewLabel() const {
  NEAP_CO_TRY(co_await CheckLabel());
  co_return co_await PutAt(Top() + "/label", Bytes(std::string()));
}

Task<Result<>> Vault::CheckErases() const {
  NEAP_CO_LET(const bool keeps, co_await Retry([&] { return Store().KeepsVersions(); }));
  if (!keeps) co_return co_await CheckLabel();
  co_return Fail(ErrorKind::kInvalid, "{} has versioning, so it keeps what is deleted",
                 settings_.store.url);
}

Task<Result<>> Vault::CheckReserves() const {
  co_return co_await Retry([&]() -> Task<Result<>> {
    const std::string name = fmt::format("trial-{:016x}", runtime_.random().Next());
    const std::string path = Top() + "/" + name;
    NEAP_CO_LET(const auto first, co_await Store().Reserve(path));
    NEAP_CO_TRY(co_await Store().Fill(path, first.value_or(""), Bytes(name)));
    NEAP_CO_LET(const auto second, co_await Store().Reserve(path));
    NEAP_CO_TRY(co_await Store().Delete(path));
    const Result<> late = co_await Store().Fill(path, first.value_or(""), Bytes(name));
    if (!late && late.error().kind != ErrorKind::kNotFound) co_return late;
    if (!late && !second) co_return {};
    NEAP_CO_TRY(co_await Store().Delete(path));
    co_return Fail(ErrorKind::kInvalid,
                   "{} ignores conditional writes, so a late upload could bring back erased data",
                   settings_.store.url);
  });
}

Task<Result<std::set<std::uint64_t>>> Vault::ListArchives() const {
  NEAP_CO_LET(const auto listing, co_await Retry([&] { return Store().List(""); }));
  std::set<std::uint64_t> ids;
  for (const std::string& folder : listing.folders) {
    if (const auto id = ParseNumber(folder); id && folder.size() == Top().size()) ids.insert(*id);
  }
  co_return ids;
}

Task<Result<std::set<DbId>>> Vault::ListDatabases() const {
  NEAP_CO_LET(const auto listing, co_await Retry([&] { return Store().List(Top()); }));
  std::set<DbId> ids;
  for (const std::string& folder : listing.folders) {
    if (const auto id = ParseNumber(folder)) ids.insert(DbId{*id});
  }
  co_return ids;
}

Task<Result<Contents>> Vault::ListMarks(DbId first) const {
  return ListAt(FolderOf(first) + "/marks");
}

Task<Result<Contents>> Vault::ListAt(std::string folder) const {
  NEAP_CO_LET(auto listing, co_await Retry([&] { return Store().List(folder); }));
  const std::size_t cost = listing.objects.size() * kBytesPerName;
  co_return co_await io::Crunch(runtime_, cost,
                                [objects = std::move(listing.objects)] { return Parse(objects); });
}

Task<Result<>> Vault::Put(DbId db, std::string name, Produce contents) const {
  const std::string path = fmt::format("{}/{}", FolderOf(db), name);
  if (IsNoteOfNewest(name)) {
    NEAP_CO_LET(Bytes note, co_await contents());
    co_return co_await PutAt(path, std::move(note));
  }
  bool swept = false;
  co_return co_await Retry([&]() -> Task<Result<>> {
    // A folder that has been erased should not get even a reservation again.
    if (swept) NEAP_CO_TRY(co_await contents());
    NEAP_CO_LET(const auto reservation, co_await Store().Reserve(path));
    // A folder that was unmounted since the last check has taken the reservation on the host's
    // disk.
    if (settings_.store.url.starts_with('/')) {
      const Result<> label = co_await CheckLabel();
      if (!label) co_return Fail(ErrorKind::kInvalid, "{}", label.error().message);
    }
    NEAP_CO_LET(Bytes bytes, co_await contents());
    if (!reservation) {
      NEAP_CO_LET(const Bytes stored, co_await GetAt(path));
      if (stored == bytes) co_return {};
      co_return Fail(ErrorKind::kDamaged, "the archive's object {} is not what was meant", path);
    }
    NEAP_CO_LET(bytes, co_await Seal(path, std::move(bytes)));
    Result<> filled = co_await Store().Fill(path, *reservation, std::move(bytes));
    swept = !filled && filled.error().kind == ErrorKind::kNotFound;
    if (swept) filled.error().kind = ErrorKind::kUnavailable;
    co_return filled;
  });
}

Task<Result<>> Vault::PutMark(DbId first, MarkName name, const Mark& mark) const {
  return PutAt(FolderOf(first) + "/" + InMarks(ToString(name)), Bytes(Encode(mark)));
}

Task<Result<>> Vault::PutDrop(DbId db, Drop drop) const {
  return PutAt(fmt::format("{}/{}", FolderOf(db), kDropName), Bytes(Encode(drop)));
}

Task<Result<Bytes>> Vault::Get(DbId db, std::string_view name) const {
  return GetAt(fmt::format("{}/{}", FolderOf(db), name));
}

Task<Result<Bytes>> Vault::GetPart(DbId db, PartName name) const {
  const Result<Bytes> named = co_await Get(db, ToString(name));
  if (named || named.error().kind != ErrorKind::kDamaged) co_return named;
  NEAP_CO_LET(const Contents contents, co_await List(db));
  for (const PartName& other : contents.parts) {
    if (other.file != name.file || other.number != name.number || other == name) continue;
    const Result<Bytes> copy = co_await Get(db, ToString(other));
    if (copy || copy.error().kind != ErrorKind::kDamaged) co_return copy;
  }
  co_return named;
}

template <class Object>
Task<Result<Object>> Vault::GetAs(DbId db, std::string name) const {
  NEAP_CO_LET(const Bytes bytes, co_await Get(db, name));
  Result<Object> object = Decode<Object>(bytes);
  if (object && IsUnderstood(*object)) co_return object;
  co_return Fail(ErrorKind::kTooNew, "the archive's object {}/{} is from a later version of Neap",
                 FolderOf(db), name);
}

Task<Result<Snapshot>> Vault::GetSnapshot(DbId db, SnapshotName name) const {
  return GetAs<Snapshot>(db, ToString(name));
}

Task<Result<Segment>> Vault::GetSegment(DbId db, SegmentName name) const {
  return GetAs<Segment>(db, ToString(name));
}

Task<Result<Mark>> Vault::GetMark(DbId first, MarkName name) const {
  return GetAs<Mark>(first, InMarks(ToString(name)));
}

Task<Result<Drop>> Vault::GetDrop(DbId db) const { return GetAs<Drop>(db, std::string(kDropName)); }

Task<Result<std::vector<std::string>>> Vault::ListUsage() const {
  NEAP_CO_LET(auto listing, co_await Retry([&] { return Store().List(Top() + "/usage"); }));
  std::vector<std::string> names;
  names.reserve(listing.objects.size());
  for (io::ObjectStore::Object& object : listing.objects) names.push_back(std::move(object.name));
  co_return names;
}

Task<Result<>> Vault::PutUsage(std::string name, Bytes sheet) const {
  return PutAt(Top() + "/usage/" + name, std::move(sheet));
}

Task<Result<Bytes>> Vault::GetUsage(std::string name) const {
  return GetAt(Top() + "/usage/" + name);
}

Task<Result<>> Vault::DeleteUsage(std::string name) const {
  co_return co_await Retry([&] { return Store().Delete(Top() + "/usage/" + name); });
}

Task<Result<>> Vault::DeleteMarks(DbId first, std::vector<std::string> names) const {
  for (std::string& name : names) name = InMarks(name);
  return Delete(first, std::move(names));
}

Task<Result<>> Vault::Delete(DbId db, std::vector<std::string> names) const {
  co_return co_await ForEach(names.size(), kDeletesAtOnce, [&](std::size_t i) {
    return Retry([this, path = FolderOf(db) + "/" + names[i]] { return Store().Delete(path); });
  });
}

}  // namespace neap::archive
