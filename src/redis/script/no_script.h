// redis/script/no_script.h: the error for a SHA that names no script.
#pragma once

#include <string_view>

namespace neap::redis::script {

inline constexpr std::string_view kNoScript = "NOSCRIPT No matching script. Please use EVAL.";

}  // namespace neap::redis::script
