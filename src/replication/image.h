// replication/image.h: one moment of a database, all of it in files.
#pragma once

#include <optional>

#include "clock/mark.h"
#include "engine/manifest.h"

namespace neap::replication {

struct Image {
  static constexpr std::size_t kFieldsInV1 = 2;
  static constexpr std::size_t kFieldsInV2 = 2;

  engine::Manifest manifest;
  Instant time{};
  std::optional<clock::Mark> clock;  // The one that its times go by, if no other has checked it.

  [[nodiscard]] Instant TimeOfDay() const { return manifest.schedule.setback.TimeOfDay(time); }
};

}  // namespace neap::replication
