#include "load/search.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "os/files.h"

namespace neap::load {
namespace {

// Markers are random, so their low bits rule out nearly every offset at a glance.
constexpr std::size_t kSieveBits = std::size_t{1} << 20;

}  // namespace

Result<Findings> Search(const std::filesystem::path& folder, std::vector<Marker> markers) {
  std::ranges::sort(markers);
  std::vector<bool> sieve(kSieveBits);
  for (const Marker marker : markers) sieve[marker % kSieveBits] = true;

  Findings findings;
  std::set<Marker> found;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    if (!entry.is_regular_file()) continue;
    const Result<std::string> bytes = os::ReadFile(entry.path());
    if (!bytes && bytes.error().kind == ErrorKind::kNotFound) continue;
    if (!bytes) return Failure(bytes.error());
    ++findings.files_searched;
    findings.bytes_searched += bytes->size();
    for (std::size_t at = 0; at + sizeof(Marker) <= bytes->size(); ++at) {
      Marker word = 0;
      std::memcpy(&word, &(*bytes)[at], sizeof(word));
      if (sieve[word % kSieveBits] && std::ranges::binary_search(markers, word)) found.insert(word);
    }
  }
  findings.markers = found.size();
  return findings;
}

}  // namespace neap::load
