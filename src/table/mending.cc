#include "table/mending.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/codec.h"
#include "io/crunch.h"
#include "table/guesses.h"
#include "table/keys.h"
#include "table/lines.h"
#include "table/skim.h"

namespace neap::table {
namespace {

// A damaged footer may give any size.
constexpr std::uint64_t kMostTrailerBytes = 256 * kMiB;
constexpr std::size_t kUsualSectionBytes = kMiB;

std::string WithFooter(std::string trailer) {
  const std::uint64_t size_bytes = trailer.size();
  const std::uint64_t checksum = Checksum(trailer);
  AppendWord(trailer, size_bytes);
  AppendWord(trailer, checksum);
  return trailer.append(kMagic);
}

// Goes through the file twice, so that it writes nothing unless that is of use.
class Mender {
 public:
  Mender(io::Runtime& runtime, FileInfo info, std::vector<files::Remains> copies)
      : runtime_(runtime), info_(info), copies_(std::move(copies)) {}

  Task<Result<>> Run(files::Mending mending, files::FileWriter& writer) {
    NEAP_CO_TRY(co_await FindEnd());
    if (tails_.empty()) co_return {};
    sums_.resize(tails_.size());
    NEAP_CO_TRY(co_await Pass());
    std::size_t tail = 0;
    for (; tail < tails_.size(); ++tail) {
      sums_[tail].Add(tails_[tail]);
      if (sums_[tail].value() == info_.checksum) break;
    }
    if (tail == tails_.size()) {
      if (mending == files::Mending::kWhole || !tail_is_sound_ || !improves_) co_return {};
      tail = 0;
    }
    writer_ = &writer;
    offset_ = 0;
    NEAP_CO_TRY(co_await Pass());
    NEAP_CO_TRY(co_await writer.Append(Bytes(tails_[tail])));
    if (writer.info().checksum == sums_[tail].value()) co_return {};
    co_return Fail(ErrorKind::kUnavailable, "a file's copies changed as it was being mended");
  }

 private:
  enum class Part : std::uint8_t { kBlock, kIndex };

  // Absent if it is lost.
  Task<Result<std::optional<Bytes>>> Take(Extent extent, Part part) {
    const Confirm confirm = [extent, part](std::string_view bytes) {
      return part == Part::kBlock ? IsBlock(extent, bytes) : Checksum(bytes) == extent.checksum;
    };
    std::vector<Bytes> versions;
    for (const files::Remains& copy : copies_) {
      NEAP_CO_LET(Bytes bytes, co_await copy(extent.offset, extent.size_bytes));
      if (bytes.size() != extent.size_bytes) continue;
      if (co_await io::Crunch(runtime_, bytes.size(), [=] { return confirm(bytes.view()); })) {
        improves_ = improves_ || &copy != copies_.data();
        co_return bytes;
      }
      versions.push_back(std::move(bytes));
    }
    if (versions.empty()) co_return std::nullopt;
    std::optional<std::string> guessed = co_await io::Offload(runtime_, [versions, confirm, part] {
      std::optional<std::string> found = Combine(versions, confirm);
      return found || part == Part::kBlock ? found : FlipOneBit(versions[0].view(), confirm);
    });
    if (!guessed) co_return std::nullopt;
    improves_ = true;
    co_return Bytes(*std::move(guessed));
  }

  // Finds the root and what follows it, as far as they can be found.
  Task<Result<>> FindEnd() {
    if (info_.size_bytes < kMagic.size() + kFooterBytes) co_return {};
    NEAP_CO_LET(const std::optional<Bytes> stored, co_await FindTrailer());
    if (!stored) co_return co_await RebuildEnd(std::nullopt);
    tails_ = {WithFooter(std::string(stored->view()))};
    tail_is_sound_ = true;
    NEAP_CO_LET(const Bytes own,
                co_await copies_[0](info_.size_bytes - kFooterBytes, kFooterBytes));
    improves_ = improves_ || own.size() < kFooterBytes || !tails_[0].ends_with(own.view());
    const Extent root = Decoder(*stored).Take<Trailer>().root;
    if (root.end() + tails_[0].size() != info_.size_bytes) co_return Damaged("a stray root", 0);
    NEAP_CO_LET(std::optional<Bytes> page, co_await Take(root, Part::kIndex));
    if (!page) co_return co_await RebuildEnd(root);
    root_ = *std::move(page);
    co_return {};
  }

  Task<Result<std::optional<Bytes>>> FindTrailer() {
    const std::uint64_t end = info_.size_bytes - kFooterBytes;
    std::set<std::uint64_t> sizes;
    std::set<std::uint64_t> checksums;
    for (const files::Remains& copy : copies_) {
      NEAP_CO_LET(const Bytes footer, co_await copy(end, kFooterBytes));
      if (footer.size() < kFooterBytes) continue;
      sizes.insert(LoadWord(footer.data()));
      checksums.insert(LoadWord(footer.data() + 8));
    }
    for (const std::uint64_t size : sizes) {
      if (size == 0 || size > std::min(end, kMostTrailerBytes)) continue;
      for (const std::uint64_t checksum : checksums) {
        const Extent extent{end - size, static_cast<std::uint32_t>(size), checksum};
        NEAP_CO_LET(std::optional<Bytes> trailer, co_await Take(extent, Part::kIndex));
        if (trailer) co_return trailer;
      }
    }
    co_return std::nullopt;
  }

  // The root follows from the index pages. So does the trailer, but for a few choices, unless it
  // had symbols or deleted ranges. No top run has those.
  Task<Result<>> RebuildEnd(std::optional<Extent> known_root) {
    std::string root;
    Section all{.page = {.offset = kMagic.size()}};
    while (!known_root || all.page.end() < known_root->offset) {
      NEAP_CO_LET(const std::optional<Section> section, co_await NextSection(all.page.end()));
      if (!section) break;
      if (root.empty()) all.first_key = section->first_key;
      all = {section->page, all.first_key, section->last_key, Sum(all.counts, section->counts),
             section->terse};
      Encoder(root).Put(Child{section->first_key, section->last_key, section->page});
    }
    const Extent extent{all.page.end(), static_cast<std::uint32_t>(root.size()), Checksum(root)};
    if (known_root) {
      if (extent.checksum != known_root->checksum) co_return {};
      improves_ = true;
    } else if (const std::uint64_t end = info_.size_bytes - kFooterBytes;
               extent.end() < end && end - extent.end() <= kMostTrailerBytes) {
      for (const Compression compression :
           {Compression::kNone, Compression::kLz4, Compression::kZstd}) {
        for (const Layout layout : {Layout::kPacked, Layout::kLoose}) {
          tails_.push_back(WithFooter(Encode(Trailer{compression,
                                                     all.counts,
                                                     all.first_key,
                                                     all.last_key,
                                                     extent,
                                                     layout,
                                                     {},
                                                     all.terse})));
        }
      }
      // Or only the footer is damaged.
      for (const files::Remains& copy : copies_) {
        NEAP_CO_LET(const Bytes trailer, co_await copy(extent.end(), end - extent.end()));
        tails_.push_back(WithFooter(std::string(trailer.view())));
      }
      std::erase_if(tails_,
                    [&](auto& tail) { return extent.end() + tail.size() != info_.size_bytes; });
    }
    root_ = Bytes(std::move(root));
    co_return {};
  }

  Task<Result<std::optional<Section>>> NextSection(std::uint64_t offset) {
    for (const std::size_t most_bytes : {kUsualSectionBytes, kMaxStrideBytes}) {
      for (const files::Remains& copy : copies_) {
        NEAP_CO_LET(const Bytes bytes, co_await copy(offset, most_bytes));
        std::optional<Section> section =
            co_await io::Offload(runtime_, [bytes, offset] { return FindSection(bytes, offset); });
        if (section) co_return section;
      }
    }
    co_return std::nullopt;
  }

  // All of the file before its trailer.
  Task<Result<>> Pass() {
    NEAP_CO_TRY(co_await Put(Bytes(nullptr, kMagic)));
    for (Decoder sections(root_); !sections.rest().empty();) {
      const Extent extent = sections.Take<Child>().extent;
      NEAP_CO_LET(const std::optional<Bytes> page, co_await Take(extent, Part::kIndex));
      if (!page) continue;
      const std::optional<Lines> lines = ParseLines(page->view());
      if (!lines) co_return Damaged("a malformed index page", extent.offset);
      for (const Child& child : lines->children) {
        const Extent& line = child.extent;
        NEAP_CO_LET(const std::optional<Bytes> block, co_await Take(line, Part::kBlock));
        if (block) NEAP_CO_TRY(co_await PutAt(line.offset, *block));
      }
      NEAP_CO_TRY(co_await PutAt(extent.offset, *page));
    }
    co_return co_await PutAt(info_.size_bytes - tails_[0].size() - root_.size(), root_);
  }

  // What lies before it is lost, and stays as it is in the first copy that reaches so far.
  Task<Result<>> PutAt(std::uint64_t offset, Bytes bytes) {
    if (offset < offset_ || offset > info_.size_bytes) co_return Damaged("a stray part", offset);
    while (offset_ < offset) {
      const std::size_t size = std::min<std::uint64_t>(offset - offset_, files::kChunkBytes);
      Bytes lost;
      for (auto copy = copies_.begin(); lost.empty() && copy != copies_.end(); ++copy) {
        NEAP_CO_LET(lost, co_await (*copy)(offset_, size));
      }
      NEAP_CO_TRY(co_await Put(lost.empty() ? Bytes(std::string(size, '\0')) : lost));
    }
    co_return co_await Put(std::move(bytes));
  }

  Task<Result<>> Put(Bytes bytes) {
    offset_ += bytes.size();
    if (writer_ != nullptr) co_return co_await writer_->Append(std::move(bytes));
    co_await io::Crunch(runtime_, bytes.size() * sums_.size(), [sums = sums_, bytes]() mutable {
      for (RunningChecksum& sum : sums) sum.Add(bytes.view());
      return true;
    });
    co_return {};
  }

  io::Runtime& runtime_;
  FileInfo info_;
  std::vector<files::Remains> copies_;

  Bytes root_;  // Empty if it is lost.
  // What the trailer and footer may be, and the file's checksum with each.
  std::vector<std::string> tails_;
  std::vector<RunningChecksum> sums_;
  bool tail_is_sound_ = false;
  bool improves_ = false;  // On this host's copy.

  files::FileWriter* writer_ = nullptr;  // In the second pass.
  std::uint64_t offset_ = 0;
};

Task<Result<>> PutTogether(io::Runtime& runtime, FileInfo info, files::Mending mending,
                           std::vector<files::Remains> copies, files::FileWriter& writer) {
  Mender mender(runtime, info, std::move(copies));
  co_return co_await mender.Run(mending, writer);
}

}  // namespace

Task<Result<files::FileRef>> Mend(io::Runtime& runtime, files::FileStore& store, DbId db,
                                  FileInfo info, std::vector<Address> peers, files::Mending mending,
                                  files::ErrandRef errand, std::vector<files::Remains> others) {
  auto mender = [&runtime, info, mending, others = std::move(others)](
                    std::vector<files::Remains> copies, files::FileWriter& writer) {
    copies.insert(copies.end(), others.begin(), others.end());
    return PutTogether(runtime, info, mending, std::move(copies), writer);
  };
  return store.Mend(db, info, std::move(peers), mending, std::move(mender), std::move(errand));
}

}  // namespace neap::table
