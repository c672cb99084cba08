// redis/types/streams.h: what the commands for streams share.
#pragma once

#include "collections/stream.h"
#include "redis/types/common.h"

namespace neap::redis {

using collections::Ids;
using collections::Stream;
using collections::StreamId;
using Shelf = Stream::Shelf;

inline auto OpenStream(Call& call, std::string_view key) {
  return Open<Stream>(call, key, Type::kStream);
}

// `sequence` stands in for one that is left out.
[[nodiscard]] Result<StreamId> ToId(std::string_view text, std::uint64_t sequence = 0);
// Each may also be "-" or "+", or be excluded by a "(".
[[nodiscard]] Result<Ids> ToIds(std::string_view first, std::string_view last);
[[nodiscard]] std::string TextOf(StreamId id);

// Returns whether it fitted.
bool ReplyEntry(Call& call, StreamId id, const Stream::Words& words);
Task<Result<>> ReplyEntries(Call& call, Stream& stream, Ranks ranks,
                            Direction direction = Direction::kUp);

// What it takes to tell how far through a stream an id is.
struct Extent {
  static Task<Result<Extent>> Of(Stream& stream);

  // How many entries were ever added up to this id, if that is known.
  [[nodiscard]] std::optional<std::uint64_t> AddedThrough(StreamId id) const;
  [[nodiscard]] bool HasHolesFrom(StreamId id) const;

  Stream::Summary summary;
  Ranks entries;
  StreamId first;  // Zero if there are none.
};

// Refuses a key or a group that is absent. `context` ends the error.
Task<Result<Stream::Group>> GetGroup(Stream& stream, std::string_view key, std::string_view group,
                                     std::string_view context = "");
[[nodiscard]] Result<> CheckName(std::string_view name);
// Zero if a clock that was fast gave `since`, and has been put right.
[[nodiscard]] inline std::chrono::milliseconds IdleTime(const Call& call, engine::Expiry since) {
  return std::max(call.now() - since, 0ms);
}
// Notes that the consumer was seen now, and makes it if need be.
Task<Result<>> See(Call& call, Stream& stream, std::string_view group, std::string_view consumer);

// XCLAIM, but a pending entry that has been deleted changes hands, where Redis 7 forgets it.
Task<Result<>> ClaimAsBeforeRedis7(Call& call);

}  // namespace neap::redis
