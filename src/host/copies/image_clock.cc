#include "host/copies/image_clock.h"

#include <algorithm>

namespace neap::host {

void Stamp(Image& image, const clock::DatabaseTime& time, const clock::Mark& own) {
  // These may have yet to be committed. The files may be from just before a hold was released.
  image.manifest.schedule.setback = time.setback();
  Instant& held = image.manifest.clock.expired_through;
  held = std::max(held, time.record().expired_through);
  if (!time.followed()) return;
  image.clock = own;
  image.clock->time = clock::Unstepped(*time.followed(), own).value_or(image.time);
}

replication::Seed SeedOf(Image image, std::vector<files::FileRef> files) {
  engine::Manifest& manifest = image.manifest;
  manifest.clock.mark = image.clock;
  manifest.clock.vouched = !image.clock;
  return {std::move(manifest), image.time, std::move(files)};
}

}  // namespace neap::host
