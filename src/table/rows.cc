#include "table/rows.h"

#include <algorithm>

#include <utility>

#include "base/codec.h"

namespace neap::table {
namespace {

// The most that a row's numbers take.
constexpr std::size_t kNumberBytes = 20;
// A shared pointer's counts, and what the allocator rounds three sizes up by.
constexpr std::size_t kOverheadBytes = 48;

}  // namespace

Rows::Ref Rows::With(const Ref& rows, const Probe& probe, const Found& found, std::uint64_t now) {
  const Rows none;
  const Rows& old = rows ? *rows : none;
  auto more = std::make_shared<Rows>();
  more->last_miss_ = now;
  more->items_.reserve(old.items_.size() + 1);
  more->items_ = old.items_;
  // The hand may be about to reach these rows, and one that was read ahead has yet to be asked for.
  const bool used = probe.warming.has_value();
  more->items_.push_back({static_cast<std::uint32_t>(old.encoded_.size()),
                          static_cast<std::uint16_t>(probe.hash), used});
  more->encoded_.reserve(old.encoded_.size() + probe.key.size() + found.value.size() +
                         kNumberBytes);
  Encoder encoder(more->encoded_.append(old.encoded_));
  encoder.Put(probe.key);
  encoder.Put(found);
  return more;
}

Rows::Ref Rows::StillUsed(const Ref& rows) {
  std::size_t count = 0;
  std::size_t bytes = 0;
  for (const Item& item : rows->items_) {
    count += item.used ? 1 : 0;
    bytes += item.used ? rows->encoded(item).size() : 0;
  }
  if (count == 0) return nullptr;
  if (count == rows->items_.size()) {
    for (const Item& item : rows->items_) item.was_used = std::exchange(item.used, false);
    return rows;
  }

  auto fewer = std::make_shared<Rows>();
  fewer->last_miss_ = rows->last_miss_;
  fewer->items_.reserve(count);
  fewer->encoded_.reserve(bytes);
  for (const Item& item : rows->items_) {
    if (!item.used) continue;
    fewer->items_.push_back(
        {static_cast<std::uint32_t>(fewer->encoded_.size()), item.hash, false, true});
    fewer->encoded_.append(rows->encoded(item));
  }
  return fewer;
}

std::optional<Found> Rows::Find(const Ref& rows, const Probe& probe) {
  for (const Item& item : rows->items_) {
    if (item.hash != static_cast<std::uint16_t>(probe.hash)) continue;
    const Bytes row(rows, rows->encoded(item));
    Decoder decoder(row);
    if (decoder.Take<std::string_view>() != probe.key) continue;
    MarkUsed(item.used);
    return decoder.Take<Found>();
  }
  return std::nullopt;
}

std::vector<std::string> Rows::HotKeys() const {
  std::vector<std::string> keys;
  for (const Item& item : items_) {
    if (!item.used && !item.was_used) continue;
    const Bytes row(nullptr, encoded(item));
    Decoder decoder(row);
    const auto key = decoder.Take<std::string_view>();
    if (decoder.Take<Found>().kind == Found::Kind::kValue) keys.emplace_back(key);
  }
  return keys;
}

std::size_t Rows::memory_bytes() const {
  return sizeof(Rows) + kOverheadBytes + (items_.capacity() * sizeof(Item)) + encoded_.capacity();
}

std::string_view Rows::encoded(const Item& item) const {
  const std::size_t end = &item == &items_.back() ? encoded_.size() : (&item + 1)->start;
  return std::string_view(encoded_).substr(item.start, end - item.start);
}

}  // namespace neap::table
