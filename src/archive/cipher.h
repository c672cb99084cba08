// archive/cipher.h: encrypts and authenticates one object. See docs/formats/archive.md.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace neap::archive {

inline constexpr std::size_t kKeyBytes = 32;

[[nodiscard]] std::string GenerateKey();

[[nodiscard]] Bytes Encrypt(std::string_view key, std::string_view name, std::string_view contents);
// kDamaged unless `object` is what Encrypt gave for that key and that name.
[[nodiscard]] Result<Bytes> Decrypt(std::string_view key, std::string_view name,
                                    std::string_view object);

}  // namespace neap::archive
