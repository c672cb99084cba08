// catalog/namesakes.h: orders the records of databases that have had one name.
#pragma once

#include "catalog/records.h"

namespace neap::catalog {

// Whether `later` lists `earlier` as a database that had its name, which proves that one dropped.
[[nodiscard]] bool Succeeds(const Database& later, DbId earlier);
// Of two records with one name. Versions order only those of one database.
[[nodiscard]] bool Newer(const Database& one, const Database& other);

}  // namespace neap::catalog
