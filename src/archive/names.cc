#include "archive/names.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "archive/newest.h"
#include "base/units.h"

namespace neap::archive {
namespace {

std::uint64_t ToNumber(Instant time) {
  return static_cast<std::uint64_t>(time.time_since_epoch().count());
}

Instant ToTime(std::uint64_t number) {
  return Instant(Duration(static_cast<std::int64_t>(number)));
}

std::string ToString(const Stamp& stamp) {
  return fmt::format("{:x}-{:x}-{:x}-{:x}", stamp.position.epoch, stamp.position.index,
                     stamp.series, ToNumber(stamp.floor));
}

// Those after its first word. Any that it lacks are zero.
std::array<std::uint64_t, 7> NumbersIn(std::string_view name) {
  std::array<std::uint64_t, 7> numbers{};
  for (std::uint64_t& number : numbers) {
    const std::size_t dash = name.find('-');
    if (dash == std::string_view::npos) break;
    name.remove_prefix(dash + 1);
    number = ParseNumber(name.substr(0, name.find('-'))).value_or(0);
  }
  return numbers;
}

}  // namespace

std::optional<std::uint64_t> ParseNumber(std::string_view hexadecimal) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(hexadecimal.begin(), hexadecimal.end(), number, 16);
  if (error != std::errc() || end != hexadecimal.end()) return std::nullopt;
  return number;
}

std::string ToString(const SnapshotName& name) {
  return fmt::format("snapshot-{}-{:x}", ToString(name.stamp), ToNumber(name.moment));
}

std::string ToString(const PartName& name) {
  return fmt::format("file-{}-{:x}-{:x}", ToString(name.stamp),
                     static_cast<std::uint64_t>(name.file), name.number);
}

std::string ToString(const SegmentName& name) {
  return fmt::format("log-{}-{:x}-{:x}-{:x}", ToString(name.stamp), name.end.epoch, name.end.index,
                     ToNumber(name.moment));
}

std::string ToString(const MarkName& name) {
  return fmt::format("mark-{}-{:x}", ToString(name.stamp), ToNumber(name.moment));
}

std::string FormatMoment(Instant moment) {
  const Instant second = std::chrono::floor<std::chrono::seconds>(moment);
  std::string text = FormatTime(second);
  return text.insert(text.size() - 1, fmt::format(".{:06}", (moment - second) / 1us));
}

bool Contents::dropped() const { return std::ranges::count(drop_notes, kDropName) > 0; }

Contents Parse(const std::vector<io::ObjectStore::Object>& objects) {
  Contents contents;
  for (const auto& [name, size_bytes] : objects) {
    const std::string_view stem = std::string_view(name).substr(0, name.find('.'));
    const auto [epoch, index, series, floor, fifth, sixth, seventh] = NumbersIn(stem);
    const Stamp stamp{{epoch, index}, series, ToTime(floor)};
    const SnapshotName snapshot{stamp, ToTime(fifth)};
    const PartName part{stamp, FileId{fifth}, sixth};
    const SegmentName segment{stamp, {fifth, sixth}, ToTime(seventh)};
    const MarkName mark{stamp, ToTime(fifth)};
    const bool filled = name == stem && size_bytes != io::ObjectStore::kReservationBytes;
    if (stem == ToString(part)) {
      filled ? contents.parts.push_back(part) : contents.drafts.push_back({stamp, name, part.file});
    } else if (stem == ToString(snapshot)) {
      filled ? contents.snapshots.push_back(snapshot) : contents.drafts.push_back({stamp, name});
    } else if (stem == ToString(segment) && segment.end > stamp.position) {
      filled ? contents.segments.push_back(segment)
             : contents.drafts.push_back({stamp, name, {}, true});
    } else if (stem == ToString(mark)) {
      filled ? contents.marks.push_back(mark) : contents.drafts.push_back({stamp, name});
    } else if (stem == kDropName || IsNoteOfNewest(stem) ||
               stem == fmt::format("ended-{:x}-{:x}", epoch, index)) {
      contents.drop_notes.push_back(name);
    } else {
      contents.strangers.push_back(name);
    }
  }
  std::ranges::sort(contents.snapshots);
  std::ranges::sort(contents.parts);
  std::ranges::sort(contents.segments);
  std::ranges::sort(contents.marks);
  return contents;
}

}  // namespace neap::archive
