// redis/script/flushes.h: keeps SCRIPT FLUSH from being undone by a copy between partitions.
//
// A flush reaches the partitions one by one, and EVALSHA copies a script to one that lacks it. So
// each flush gets a number from the first partition, which all remember for a while. One that was
// flushed lately takes a copy only from one that this flush has reached too. From format 7.
#pragma once

#include <chrono>
#include <string_view>

namespace neap::redis {

// For so long a partition refuses such copies. It remembers the number for twice as long.
inline constexpr std::chrono::milliseconds kLongestFlush = std::chrono::minutes(5);

// [NUMBER]: as SCRIPT FLUSH. Without a number it draws the next, and replies with that.
inline constexpr std::string_view kFlushScriptsStep = ":flush-scripts";
// Replies with the number that a copy's source must have reached, or zero. kFindScriptStep and
// kKeepScriptStep take that as a last word.
inline constexpr std::string_view kLastFlushStep = ":last-flush";

}  // namespace neap::redis
