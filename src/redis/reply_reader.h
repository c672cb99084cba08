// redis/reply_reader.h: takes apart the replies that a Writer has made, without copying them.
//
// Each function removes what it returns from the front of `rest`. None reads past its end.
#pragma once

#include <cstdint>
#include <string_view>

namespace neap::redis {

// One whole reply, in RESP2 or RESP3, as it was written.
std::string_view TakeReply(std::string_view& rest);
// An integer, or the number of items in the array that begins here. A null is -1.
std::int64_t TakeNumber(std::string_view& rest);
// A bulk string's own bytes.
std::string_view TakeBulk(std::string_view& rest);

[[nodiscard]] inline bool IsNullReply(std::string_view reply) {
  return reply.starts_with('_') || reply.starts_with("$-");
}

}  // namespace neap::redis
