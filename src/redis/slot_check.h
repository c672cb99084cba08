// redis/slot_check.h: keeps each command, script and MULTI block of a partition to one of its
// slots.
//
// It goes by slot and not by partition, so that a split never breaks a program that works. Keys
// count if the command names them or the transaction sees them used. A command on a range of keys
// covers this partition alone, and is refused in a script or a block, which it could not be atomic
// with. Call these only if the transaction has slots().
#pragma once

#include "redis/data_commands.h"

namespace neap::redis {

enum class Within : std::uint8_t { kPipeline, kBlock, kScript };

// In place of `command.run`. Its refusal ends a script even under pcall.
Task<Result<>> RunInSlot(const DataCommand& command, Call& call, Within within);

// For the keys that a block has used so far. The error is the reply to its EXEC.
[[nodiscard]] Result<> CheckSlotsOfBlock(Call& call);

// Around a MULTI block, whose watched keys count too.
class BlockInSlot {
 public:
  BlockInSlot(Call& call, const Header& header);
  // If it must be refused, this takes back all of its writes and replies.
  void End();

 private:
  Call& call_;
  std::size_t reply_start_;
  std::size_t written_before_;
};

}  // namespace neap::redis
