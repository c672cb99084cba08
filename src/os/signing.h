// os/signing.h: text that a member of a cluster has signed, as S/MIME that a person can still read.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace neap::os {

Result<std::string> SignText(const std::filesystem::path& credentials, std::string_view text);

// Returns the text, if it is unchanged and a certificate from `authority` signed it. That
// certificate may have ended since.
Result<std::string> VerifyText(const std::filesystem::path& authority, std::string_view message);

}  // namespace neap::os
