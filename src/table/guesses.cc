#include "table/guesses.h"

#include <algorithm>

#include "base/codec.h"
#include "table/lines.h"
#include "table/loose.h"

namespace neap::table {
namespace {

// Each costs a checksum of the whole part.
constexpr std::size_t kMostSplices = 32;
constexpr std::size_t kMostFlippedBytes = 16 * kKiB;

std::string Majority(const std::vector<Bytes>& versions) {
  std::string voted(versions[0].view());
  for (std::size_t at = 0; at < voted.size(); ++at) {
    int lead = 0;
    for (const Bytes& version : versions) {
      if (lead == 0) voted[at] = version.view()[at];
      lead += voted[at] == version.view()[at] ? 1 : -1;
    }
  }
  return voted;
}

// It changes over at the start of each stretch in which they differ.
std::optional<std::string> Splice(std::string_view start, std::string_view end,
                                  const Confirm& confirm) {
  std::string spliced(end);
  for (std::size_t at = 0, tries = 0; at < start.size() && tries < kMostSplices; ++at) {
    if (start[at] == end[at]) continue;
    spliced[at] = start[at];
    if (at + 1 < start.size() && start[at + 1] != end[at + 1]) continue;
    if (confirm(spliced)) return spliced;
    ++tries;
  }
  return std::nullopt;
}

std::optional<Section> SectionWithPageAt(const Bytes& bytes, std::uint64_t offset, std::size_t at) {
  const Bytes rest(nullptr, bytes.view().substr(at));
  Decoder decoder(rest);
  Section section;
  std::optional<Child> first;
  Child line;
  for (std::uint64_t from = offset; from < offset + at; from = line.extent.end()) {
    line = decoder.Take<Child>();
    if (decoder.failed() || line.entries == 0 || line.extent.size_bytes == 0 ||
        line.extent.offset != from || !line.extent.Inside(from, offset + at)) {
      return std::nullopt;
    }
    if (!first) first = line;
    section.counts = Sum(section.counts, {line.entries, line.tombstones, 0, line.first_expiry});
  }
  if (!first) return std::nullopt;
  const std::string_view page = rest.view().substr(0, rest.size() - decoder.rest().size());
  section.page = {offset + at, static_cast<std::uint32_t>(page.size()), Checksum(page)};
  section.first_key = first->first_key;
  section.last_key = line.last_key;
  return section;
}

std::optional<Section> SectionWithTersePageAt(const Bytes& bytes, std::uint64_t offset,
                                              std::size_t at) {
  const std::optional<Lines> lines = FindTerseLines(bytes.view().substr(at), offset);
  if (!lines || lines->children.back().extent.end() != offset + at) return std::nullopt;
  const std::string_view page = bytes.view().substr(at, lines->page_bytes);
  Section section{.page = {offset + at, static_cast<std::uint32_t>(page.size()), Checksum(page)},
                  .first_key = std::string(lines->children.front().first_key),
                  .last_key = std::string(lines->children.back().last_key),
                  .terse = true};
  for (const Child& line : lines->children) {
    section.counts = Sum(section.counts, {line.entries, line.tombstones, 0, line.first_expiry});
  }
  return section;
}

}  // namespace

std::optional<std::string> Combine(const std::vector<Bytes>& versions, const Confirm& confirm) {
  if (versions.size() > 2) {
    if (std::string voted = Majority(versions); confirm(voted)) return voted;
  }
  for (const Bytes& start : versions) {
    for (const Bytes& end : versions) {
      if (start.view() == end.view()) continue;
      if (auto spliced = Splice(start.view(), end.view(), confirm)) return spliced;
    }
  }
  return std::nullopt;
}

std::optional<std::string> FlipOneBit(std::string_view version, const Confirm& confirm) {
  if (version.size() > kMostFlippedBytes) return std::nullopt;
  std::string flipped(version);
  for (char& byte : flipped) {
    const char was = byte;
    for (int bit = 0; bit < 8; ++bit) {
      byte = static_cast<char>(was ^ (1 << bit));
      if (confirm(flipped)) return flipped;
    }
    byte = was;
  }
  return std::nullopt;
}

bool IsBlock(const Extent& extent, std::string_view block) {
  return Verify(extent, block) || VerifyLoose(extent, block);
}

Counts Sum(const Counts& left, const Counts& right) {
  const bool sooner = left.first_expiry && left.first_expiry < right.first_expiry;
  return {left.entries + right.entries, left.tombstones + right.tombstones, 0,
          sooner || !right.first_expiry ? left.first_expiry : right.first_expiry};
}

std::optional<Section> FindSection(const Bytes& bytes, std::uint64_t offset) {
  for (std::size_t at = 1; at < bytes.size(); ++at) {
    if (auto section = SectionWithTersePageAt(bytes, offset, at)) return section;
    if (auto section = SectionWithPageAt(bytes, offset, at)) return section;
  }
  return std::nullopt;
}

}  // namespace neap::table
