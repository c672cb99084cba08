#include "admin/unsaid_expiries.h"

#include <set>

#include "table/run.h"

namespace neap::admin {
namespace {

using table::ExpiryOwner;

constexpr std::size_t kCacheBytes = 16 * kMiB;

class RunSource final : public table::Source {
 public:
  RunSource(archive::Source& files, FileInfo file) : files_(files), file_(file) {}

  [[nodiscard]] std::uint64_t size_bytes() const override { return file_.size_bytes; }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane /*lane*/) override {
    return files_.Read(file_.id, offset, size);
  }
  std::optional<Bytes> ReadCached(std::uint64_t /*offset*/, std::size_t /*size*/) override {
    return std::nullopt;
  }

 private:
  archive::Source& files_;
  FileInfo file_;
};

Task<Result<bool>> HasUnsaid(archive::Source& files, FileInfo file, table::Cache& cache) {
  NEAP_CO_LET(const auto run,
              co_await table::Run::Open(std::make_shared<RunSource>(files, file), cache));
  if (!run->summary().counts.first_expiry) co_return false;
  for (const auto cursor = run->Scan({});; cursor->Next()) {
    if (cursor->blocked()) NEAP_CO_TRY(co_await cursor->Load());
    if (cursor->done()) co_return false;
    const table::Entry& entry = cursor->entry();
    if (entry.expiry && entry.expiry_owner == ExpiryOwner::kUnsaid) co_return true;
  }
}

Task<Result<bool>> HasUnsaid(archive::Source& files, const engine::Family& family) {
  table::Cache cache{kCacheBytes};
  std::vector<FileInfo> all;
  all.reserve(family.top.size());
  for (const engine::TopRun& top : family.top) all.push_back(top.run.file);
  for (const engine::Slice& slice : family.slices) {
    for (const engine::Run& run : slice.runs) all.push_back(run.file);
  }
  for (const FileInfo& file : all) {
    NEAP_CO_LET(const bool has, co_await HasUnsaid(files, file, cache));
    if (has) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Result<AskAboutExpiries>> AskOnlyAboutUnsaid(const Restorable& backup, AskAboutExpiries ask) {
  // Before format 6 there is one partition.
  const archive::Index& index = backup.index.first();
  if (index.format < Format::kV4 || index.format >= Format::kV6) co_return ask;
  const engine::Settings& settings = index.settings;
  const auto& families = index.image.manifest.families;
  std::set<std::string> clear;
  for (std::size_t i = 0; i < std::min(settings.families.size(), settings.retention.size()); ++i) {
    if (settings.retention[i].old_expiries != ExpiryOwner::kUnsaid) continue;
    bool has = false;
    if (const std::size_t family = i < settings.hidden_family() ? i : i + 1;
        family < families.size()) {
      NEAP_CO_LET(has, co_await HasUnsaid(*backup.files.front(), families[family]));
    }
    if (!has) clear.insert(settings.families[i]);
  }
  co_return [clear = std::move(clear), ask = std::move(ask)](std::vector<ExpiryQuestion>& all) {
    std::erase_if(all, [&](const ExpiryQuestion& one) { return clear.contains(one.family); });
    return all.empty() ? Result<>() : ask(all);
  };
}

}  // namespace neap::admin
