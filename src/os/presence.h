// os/presence.h: what the kernel can vouch for about a host's machine and its folders.
#pragma once

#include <cstdint>
#include <filesystem>

namespace neap::os {

// Stands for this boot of this machine, and the network namespace. Zero if the system won't tell.
[[nodiscard]] std::uint64_t BootId();

// Stands for this very folder on this machine. It outlasts a reboot and a renaming, and a copy has
// another, unless the whole machine was copied. Zero if the system won't tell.
[[nodiscard]] std::uint64_t PlaceOf(const std::filesystem::path& folder);

}  // namespace neap::os
