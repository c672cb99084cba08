#include "transfer/scratch.h"

#include <algorithm>

namespace neap::transfer {

Result<Extent> Scratch::Put(std::string_view bytes) {
  const Extent extent{size_bytes_.fetch_add(bytes.size()), bytes.size()};
  NEAP_TRY(Write(extent.offset, bytes));
  return extent;
}

Result<> MemoryScratch::Read(Extent extent, std::string& out) {
  const std::scoped_lock lock(mutex_);
  out.append(bytes_, extent.offset, extent.size_bytes);
  return {};
}

Result<> MemoryScratch::Write(std::uint64_t offset, std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  bytes_.resize(std::max(bytes_.size(), offset + bytes.size()));
  bytes.copy(&bytes_[offset], bytes.size());
  return {};
}

Result<> ScratchFile::Append(std::string_view bytes) {
  if (bytes.empty()) return {};
  NEAP_LET(const Extent extent, scratch_->Put(bytes));
  size_bytes_ += bytes.size();
  pieces_.emplace(size_bytes_, extent);
  return {};
}

Result<std::string> ScratchFile::Read(std::uint64_t offset, std::size_t size) const {
  std::string bytes;
  for (auto piece = pieces_.upper_bound(offset); piece != pieces_.end() && bytes.size() < size;
       ++piece) {
    const auto& [end, extent] = *piece;
    const std::uint64_t left = end - offset - bytes.size();
    NEAP_TRY(scratch_->Read(
        {extent.offset + extent.size_bytes - left, std::min(left, size - bytes.size())}, bytes));
  }
  return bytes;
}

}  // namespace neap::transfer
