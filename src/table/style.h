// table/style.h: how a file's blocks are laid out and coded. See docs/formats/run.md.
#pragma once

#include <cstdint>
#include <memory>

#include "base/ids.h"
#include "table/symbols.h"

namespace neap::table {

enum class Layout : std::uint8_t {
  // A block's values are compressed together. To drop one, a worker must have them all.
  kPacked,
  // From format 2. Each value is coded by itself, so a host can copy it unread. See loose.h.
  kLoose,
};

struct Style {
  [[nodiscard]] bool loose() const { return layout == Layout::kLoose; }
  // Whether what was coded in one can be copied into a file of the other.
  [[nodiscard]] bool Matches(const Style& other) const {
    return compression == other.compression && layout == other.layout &&
           (symbols && other.symbols ? *symbols == *other.symbols : symbols == other.symbols);
  }

  Compression compression = Compression::kNone;
  Layout layout = Layout::kPacked;
  std::shared_ptr<const Symbols> symbols;  // Only a loose file may have them.
};

}  // namespace neap::table
