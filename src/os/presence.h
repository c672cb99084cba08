// os/presence.h: what the kernel can vouch for about a host's process and its folders.
#pragma once

#include <cstdint>
#include <filesystem>

#include "os/descriptor.h"

namespace neap::os {

// A name that the kernel holds for as long as this lives, even if the process is frozen.
class Presence {
 public:
  explicit Presence(std::uint64_t token);

  // Stands for this boot of this machine, and the network namespace. Zero if the system won't tell,
  // or won't hold the name.
  [[nodiscard]] std::uint64_t kernel() const { return kernel_; }
  [[nodiscard]] std::uint64_t token() const { return token_; }

  // False only if no presence with the caller's kernel() has that token.
  [[nodiscard]] static bool MayLive(std::uint64_t token);

 private:
  std::uint64_t token_;
  Descriptor socket_;
  std::uint64_t kernel_ = 0;
};

// Stands for this very folder on this machine. It outlasts a reboot and a renaming, and a copy has
// another, unless the whole machine was copied. Zero if the system won't tell.
[[nodiscard]] std::uint64_t PlaceOf(const std::filesystem::path& folder);

}  // namespace neap::os
