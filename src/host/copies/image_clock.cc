#include "host/copies/image_clock.h"

#include <algorithm>

namespace neap::host {

void Stamp(Image& image, const clock::DatabaseTime& time, const clock::Mark& own, Format format) {
  // These may have yet to be committed. The files may be from just before a hold was released.
  image.manifest.schedule.setback = time.setback();
  Instant& held = image.manifest.clock.expired_through;
  held = std::max(held, time.record().expired_through);
  if (!time.followed()) return;
  image.clock = own;
  image.clock->time = clock::Unstepped(*time.followed(), own).value_or(image.time);
  if (format < Format::kV4) image.clock->unadjusted = {};
}

replication::Seed SeedOf(Image image, std::vector<files::FileRef> files, Format format) {
  engine::Manifest& manifest = image.manifest;
  if (format >= Format::kV4) {
    manifest.clock.mark = image.clock;
    manifest.clock.vouched = !image.clock;
  } else if (image.clock) {
    manifest.schedule.setback =
        manifest.schedule.setback.With(clock::Setback::Unmeasured(image.time));
  }
  return {std::move(manifest), image.time, std::move(files)};
}

}  // namespace neap::host
