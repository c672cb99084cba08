// transfer/family_names.h: names for the column families that stand for a source's numbers.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

namespace neap::transfer {

// They are "db1", "db2" and so on. A name that is taken is passed over.
inline void AddFamiliesUpTo(std::vector<std::string>& families, std::size_t count) {
  for (std::size_t number = families.size(); families.size() < count; ++number) {
    std::string name = fmt::format("db{}", number);
    if (std::ranges::count(families, name) == 0) families.push_back(std::move(name));
  }
}

}  // namespace neap::transfer
