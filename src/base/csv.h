// base/csv.h: text as one cell of a CSV file.
#pragma once

#include <string>
#include <string_view>

namespace neap {

// Quoted if need be, and never something that a spreadsheet would run as a formula.
[[nodiscard]] std::string CsvCell(std::string_view text);

}  // namespace neap
