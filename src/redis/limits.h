// redis/limits.h: the limits that docs/tenants.md states. Those on keys and values are the
// engine's.
#pragma once

#include <cstddef>

#include "base/ids.h"
#include "base/time.h"
#include "engine/transaction.h"

namespace neap::redis {

// One request, one transaction, the writes of either, or one reply.
inline constexpr std::size_t kMaxMessageBytes = 64 * kMiB;
// A command holds the host's loop while it runs, so its work is bounded as well as its size.
inline constexpr std::size_t kMaxArguments = 256 * kKiB;
inline constexpr std::size_t kMaxTransactionCommands = 128 * kKiB;
inline constexpr std::size_t kMaxWatchedKeys = 16 * kKiB;
inline constexpr std::size_t kMaxWatchedBytes = 32 * kMiB;
inline constexpr std::size_t kMaxAwaitedBytes = 128 * kKiB;
inline constexpr std::size_t kMaxAwaitedKeys = 16 * kKiB;
inline constexpr std::size_t kMaxKeysVisited = 1'000'000;
inline constexpr std::size_t kMaxInlineBytes = 64 * kKiB;

inline constexpr std::size_t kMaxArgumentsBeforeLogin = 10;
inline constexpr std::size_t kMaxRequestBytesBeforeLogin = 16 * kKiB;
inline constexpr Duration kLoginTime = 60s;
// Connections are closed within this of a change to their password.
inline constexpr Duration kRevocationTime = 5s;
// They are checked this often for that, and for clients that have gone.
inline constexpr Duration kPatrolPause = 1s;
// A client may have given up on a request that is this old, which is longer than a move takes. See
// redis/attendance.h.
inline constexpr Duration kHeldUp = 500ms;

inline constexpr std::size_t kMaxNameBytes = 256;  // Of a client.
inline constexpr std::size_t kMaxScriptBytes = kMiB;

inline constexpr std::size_t kMaxChannelBytes = kKiB;
inline constexpr std::size_t kMaxPublishedBytes = 8 * kMiB;
inline constexpr std::size_t kMaxSubscriptions = 16 * kKiB;  // On a connection.
// In a database: hosts that listen to one channel, or patterns times the hosts that have them.
inline constexpr std::size_t kMaxInterests = 1024;

// What a connection may always buffer in each direction, however much the others hold.
inline constexpr std::size_t kGuaranteedBytes = 8 * kKiB;
// Room for replies that a batch sets aside unasked, if its tenant has it.
inline constexpr std::size_t kUsualRoomBytes = 64 * kKiB;
// A client that is holding us up is disconnected if it reads nothing for this long.
inline constexpr Duration kReadPatience = 10s;

// A blocked client's host asks the primary again this often. It is well within a request's time.
inline constexpr Duration kLongestVigil = 2s;

// A batch ends at either of these. The second also counts its work, as a Meter does.
inline constexpr std::size_t kTurnCommands = 256;
inline constexpr std::size_t kTurnBytes = kMiB;

}  // namespace neap::redis
