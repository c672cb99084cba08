// os/rotation.h: replacing a cluster's authority and secret, in steps that each node can take
// alone.
//
// Credentials of one step work with those of the next, but not of the one after.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace neap::os {

enum class Rotation : std::uint8_t {
  kNone,
  kNewAccepted,  // The old ones are still the ones that are shown.
  kOldAccepted,  // The new ones are shown.
};

Result<Rotation> RotationOf(const std::filesystem::path& authority);

// Makes `next` an authority folder that is one step further. Repeating it gives the same.
Result<> PrepareNextStep(const std::filesystem::path& authority, const std::filesystem::path& next);
// Puts it in the other's place, at a stroke.
Result<> TakeNextStep(const std::filesystem::path& authority, const std::filesystem::path& next);

}  // namespace neap::os
