// host/copies/image_clock.h: takes what is known of a database's clock into its backups and clones.
#pragma once

#include <vector>

#include "clock/database_time.h"
#include "host/api.h"
#include "replication/context.h"

namespace neap::host {

// Gives an image the setback and the clock that go with its times.
void Stamp(Image& image, const clock::DatabaseTime& time, const clock::Mark& own);

// The copy's first primary checks its clock, as if the database had been its own.
[[nodiscard]] replication::Seed SeedOf(Image image, std::vector<files::FileRef> files);

}  // namespace neap::host
