// engine/listing.h: many keys of one family, in order, and all from one moment.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "table/cursor.h"
#include "table/range_set.h"

namespace neap::engine {

struct Query {
  // With their values, it lists only strings.
  [[nodiscard]] bool Lists(const table::Entry& entry) const {
    return (!entry.typed || contents == table::Contents::kKeys) && (!wants || wants(entry.key));
  }

  table::KeyRange range;
  table::Contents contents = table::Contents::kKeys;
  std::function<bool(std::string_view key)> wants;  // Every key, if it is empty.
  std::size_t limit = SIZE_MAX;                     // Of the keys that it wants.

  // Past either of these it gives up.
  std::size_t most_visits = SIZE_MAX;  // To live keys, wanted or not.
  std::size_t most_bytes = SIZE_MAX;   // Of the keys and values that it lists.
};

struct Listing {
  enum class Outcome : std::uint8_t { kWhole, kTooManyVisits, kTooManyBytes };

  // As many entries as can be gone through without a rest.
  class Piece {
   public:
    void Add(const table::Entry& entry) {
      bytes_.append(entry.key).append(entry.value);
      items_.push_back({static_cast<std::uint32_t>(entry.key.size()),
                        static_cast<std::uint32_t>(entry.value.size()),
                        entry.expiry.value_or(table::Expiry::max())});
    }
    void ForEach(const auto& visit) const {
      const char* at = bytes_.data();
      for (const auto& [key_size, value_size, expiry] : items_) {
        visit(table::Entry{{at, key_size}, {at + key_size, value_size}, expiry});
        at += key_size + value_size;
      }
    }

    [[nodiscard]] std::size_t size() const { return items_.size(); }
    [[nodiscard]] std::size_t size_bytes() const { return bytes_.size(); }
    [[nodiscard]] std::size_t memory_bytes() const {
      return bytes_.capacity() + items_.capacity() * sizeof(Item);
    }

   private:
    struct Item {
      std::uint32_t key_size;
      std::uint32_t value_size;
      table::Expiry expiry;
    };

    std::string bytes_;
    std::vector<Item> items_;
  };

  void Add(Piece piece) {
    size += piece.size();
    size_bytes += piece.size_bytes();
    if (piece.size() > 0) pieces.push_back(std::move(piece));
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    std::size_t bytes = 0;
    for (const Piece& piece : pieces) bytes += piece.memory_bytes();
    return bytes;
  }

  Outcome outcome = Outcome::kWhole;
  std::vector<Piece> pieces;
  std::size_t size = 0;
  std::size_t size_bytes = 0;
};

}  // namespace neap::engine
