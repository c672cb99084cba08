// redis/lanes.h: runs the pipeline of a partitioned database, its partitions side by side.
//
// Each partition's steps are a *lane*, and keep their order. A step that names no key, or is for
// all partitions, waits for those before it and holds up those after. Replies keep the client's
// order, so one that comes early waits here.
//
// Only the usual case goes side by side. A step that needs more room, or meets a split or a quota,
// waits until it is the batch's first, and then goes as a single command would.
#pragma once

#include <optional>
#include <vector>

#include "redis/destination.h"
#include "redis/pending_batch.h"

namespace neap::redis {

struct Session;

class Lanes {
 public:
  explicit Lanes(Session& session) : session_(session) {}

  // As Session::RunBatch. No step may be added to the batch until it is empty.
  Task<> Advance();
  // Of the replies that wait for earlier ones.
  [[nodiscard]] std::size_t early_bytes() const { return early_bytes_; }

 private:
  // One of the batch's steps.
  struct Item {
    std::optional<Destination> to;  // Absent if the step is a reply.
    bool alone = false;
    std::optional<Bytes> reply;
  };
  struct Lane {
    PartitionIndex partition = 0;
    PendingBatch steps;
    std::vector<std::size_t> items;
    bool closed = false;  // The partition's next step must go alone.
  };

  void Plan();
  [[nodiscard]] static bool HoldsUpOthers(const Item& item);
  // How many of the first steps can go in one batch.
  [[nodiscard]] std::size_t Stretch(const SlotMap& map) const;
  [[nodiscard]] std::vector<Lane> Divide(const SlotMap& map) const;
  // Returns the room for each lane's replies, and drops those for which there is none.
  [[nodiscard]] std::size_t ClaimRoom(std::vector<Lane>& lanes);
  Task<> RunSideBySide(std::vector<Lane>& lanes, std::size_t room_bytes);
  // Returns the size of its replies.
  Task<std::size_t> Run(Lane& lane, std::size_t room_bytes);
  void OnFailure(const Lane& lane, const Error& error);
  void Answer(std::size_t item, Bytes reply);
  // Gives the session those replies that wait for no other.
  void Deliver();

  Session& session_;
  std::vector<Item> items_;
  std::size_t early_bytes_ = 0;
};

}  // namespace neap::redis
