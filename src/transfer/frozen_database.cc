#include "transfer/frozen_database.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"

namespace neap::transfer {
namespace {

constexpr std::size_t kPageBytes = 4 * kMiB;

class ScratchSource final : public table::Source {
 public:
  explicit ScratchSource(const ScratchFile& file) : file_(file) {}

  [[nodiscard]] std::uint64_t size_bytes() const override { return file_.size_bytes(); }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane /*lane*/) override {
    NEAP_CO_LET(std::string bytes, file_.Read(offset, size));
    co_return Bytes(std::move(bytes));
  }
  std::optional<Bytes> ReadCached(std::uint64_t /*offset*/, std::size_t /*size*/) override {
    return std::nullopt;
  }

 private:
  const ScratchFile& file_;
};

Bytes CopyOf(std::string_view bytes) { return Bytes(std::string(bytes)); }

}  // namespace

FrozenDatabase::Walk::Walk(const FrozenDatabase& database, FamilyIndex family,
                           std::string_view start)
    : now_(std::chrono::floor<std::chrono::milliseconds>(database.now_)), start_(start) {
  if (family >= database.families_.size() || database.families_[family].empty()) return;
  const std::vector<Slice>& all = database.families_[family];
  slices_ = {std::ranges::upper_bound(all, start_, {}, &Slice::start) - 1, all.end()};
}

Task<Result<const table::Entry*>> FrozenDatabase::Walk::Next() {
  while (!slices_.empty()) {
    if (cursor_) {
      cursor_->Next();
    } else {
      start_ = std::max(start_, slices_.front().start);
      std::vector<table::MergingCursor::Layer> layers;
      for (const auto& run : slices_.front().runs)
        layers.push_back({run->Scan(start_), &run->summary().deleted});
      cursor_ = std::make_unique<table::MergingCursor>(std::move(layers));
    }
    if (cursor_->blocked()) NEAP_CO_TRY(co_await cursor_->Load());
    if (cursor_->done() || (slices_.size() > 1 && cursor_->entry().key >= slices_[1].start)) {
      cursor_.reset();
      slices_ = slices_.subspan(1);
    } else if (!cursor_->entry().GoneAt(now_)) {
      co_return &cursor_->entry();
    }
  }
  co_return nullptr;
}

void FrozenDatabase::Forbidden() {
  NEAP_CHECK(!"a frozen database can only get and scan");
  std::abort();
}

Task<Result<std::shared_ptr<table::Run>>> FrozenDatabase::OpenRun(const engine::Run& run,
                                                                  const ScratchFiles& files) {
  return table::Run::Open(std::make_shared<ScratchSource>(files.at(run.file.id)), cache_);
}

Task<Result<>> FrozenDatabase::Open(const engine::Manifest& manifest, const ScratchFiles& files) {
  for (const engine::Family& family : manifest.families) {
    std::vector<std::shared_ptr<table::Run>> top;
    for (const engine::TopRun& each : family.top) {
      NEAP_CO_LET(top.emplace_back(), co_await OpenRun(each.run, files));
    }
    std::vector<Slice>& slices = families_.emplace_back();
    for (const engine::Slice& record : family.slices) {
      Slice slice;
      for (std::size_t i = 0; i < top.size() && family.top[i].index > record.top_index; ++i)
        slice.runs.push_back(top[i]);
      std::optional<std::string> least;
      for (const engine::Run& run : record.runs) {
        NEAP_CO_LET(slice.runs.emplace_back(), co_await OpenRun(run, files));
        const table::Summary& summary = slice.runs.back()->summary();
        if (summary.counts.entries > 0 && (!least || summary.first_key < *least))
          least = summary.first_key;
      }
      if (!slices.empty()) slice.start = least.value_or(slices.back().start);
      slices.push_back(std::move(slice));
    }
  }
  co_return {};
}

Task<Result<std::optional<engine::Value>>> FrozenDatabase::Get(FamilyIndex family,
                                                               std::string_view key) {
  Walk walk(*this, family, key);
  NEAP_CO_LET(const table::Entry* const entry, co_await walk.Next());
  if (entry == nullptr || entry->key != key) co_return std::nullopt;
  co_return engine::Value{CopyOf(entry->value), entry->expiry, entry->typed};
}

Task<Result<engine::Page>> FrozenDatabase::Scan(FamilyIndex family, engine::KeyRange range,
                                                std::size_t limit, engine::Contents /*contents*/) {
  Walk walk(*this, family, range.start);
  engine::Page page;
  for (std::size_t bytes = 0; !page.next;) {
    NEAP_CO_LET(const table::Entry* const entry, co_await walk.Next());
    if (entry == nullptr || !range.EndsAfter(entry->key)) break;
    if (page.items.size() == limit || bytes >= kPageBytes) {
      page.next = entry->key;
    } else {
      page.items.push_back({CopyOf(entry->key), CopyOf(entry->value)});
      bytes += entry->key.size() + entry->value.size();
    }
  }
  co_return page;
}

}  // namespace neap::transfer
