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
  // Each value is coded by itself, so a host can copy it unread. See loose.h.
  kLoose,
};

struct Style {
  [[nodiscard]] bool loose() const { return layout == Layout::kLoose; }
  // Whether what was coded in the other can be copied into a file of this style.
  [[nodiscard]] bool Takes(const Style& other) const {
    return compression == other.compression && layout == other.layout &&
           (symbols && other.symbols ? symbols->With(*other.symbols) == *symbols
                                     : symbols == other.symbols);
  }
  // Gains the other's symbols, if both are parts of one table.
  void Adopt(const Style& other) {
    if (!symbols || !other.symbols) return;
    if (auto both = symbols->With(*other.symbols)) symbols = std::make_shared<Symbols>(*both);
  }

  Compression compression = Compression::kNone;
  Layout layout = Layout::kPacked;
  std::shared_ptr<const Symbols> symbols;  // Only a loose file may have them.
};

}  // namespace neap::table
