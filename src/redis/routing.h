// redis/routing.h: takes a session's batch to the partition that has its slot.
//
// The host's map may be old. A partition does nothing for a step that is not its own, and says so.
// Only then is the step sent again, so it never runs twice.
#pragma once

#include "io/patience.h"
#include "redis/pending_batch.h"

namespace neap::redis {

struct Session;

struct Sending {
  bool repeat = false;  // Its operations have been counted already.
};

// Runs the session's MULTI block, the steps that its batch is confined to, or else its first step.
// It appends their replies to the session's, and fails as Tenant::Run does.
Task<Result<Footer>> RunRouted(Session& session, Header& header, Sending sending);

// One try at Header::partition. A step that must be sent again has no reply and is not counted.
Task<Result<Footer>> RunInPartition(Session& session, PendingBatch& steps, const Header& header,
                                    Sending sending, std::string& out);
// Does that to a result whose footer says Footer::must_resend().
void TakeBackLastStep(const Header& header, Footer& footer, std::string& out);

// Where a cluster client should go instead, for that partition. Absent if this host will serve it.
Task<std::optional<Address>> FindRedirect(Session& session, PartitionIndex partition);
[[nodiscard]] std::string MovedError(HashSlot slot, const Address& address);

// One request's wait for the map to agree with the partitions.
class MapWait {
 public:
  explicit MapWait(Session& session);

  // Call it before each further try. It fails once the request has waited too long.
  Task<Result<>> Refresh();
  // The same for a try that needs no newer map.
  [[nodiscard]] Result<> CheckTime();

 private:
  Session& session_;
  io::Patience patience_;
  std::optional<Uptime> began_;
  bool refreshed_ = false;
};

}  // namespace neap::redis
