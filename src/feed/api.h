// feed/api.h: what an operator's command asks of the primary of a live import. All from format 6.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "rpc/channel.h"
#include "transfer/position.h"

namespace neap::feed {

using transfer::Position;

// The source ran the commands that begin before `offset` at least this long ago.
struct Age {
  std::uint64_t offset = 0;
  Duration at_least{};
};

// Whole commands and blocks of the source's. Whatever has been applied already is passed over, so
// a piece may be sent twice, and two senders may overlap.
struct Piece {
  static constexpr std::size_t kFieldsInV6 = 4;
  static constexpr bool kAdvisory = true;

  std::string history;
  std::uint64_t offset = 0;  // Of its first byte, counted from zero.
  Bytes commands;
  bool before_redis_7 = false;  // Some commands meant something else then.
  std::vector<Age> ages;        // By offset. Only such a source needs them.
};

struct Standing {
  Position position;
  std::string trouble;  // As in catalog::LiveImport.
  bool stopped = false;
};

// What the source sent while its snapshot was being copied, which it may no longer have.
struct Relay {
  static constexpr rpc::Type kType = 190;
  using Reply = Standing;
  DbId id{};
  Piece piece;
  bool take_over = false;  // The primary should now turn to the source itself.
};

struct Inquire {
  static constexpr rpc::Type kType = 191;
  using Reply = Standing;
  DbId id{};
  bool take_over = false;
};

// It does nothing if `changes` is given, and the position has another number.
//
// A seal lapses unless the record soon loses its `live_import`. The primary raises the record's
// version before it goes on. So read the record, then seal, and then swap just that version.
struct Seal {
  static constexpr rpc::Type kType = 192;
  using Reply = Standing;
  DbId id{};
  std::optional<std::uint64_t> changes;
};

}  // namespace neap::feed
