#include "replication/backup.h"

#include <algorithm>

#include "base/check.h"

namespace neap::replication {

void Backup::OnAppend(Append append) {
  NEAP_CHECK(append.after <= store_.history().last().index);
  matched_ = true;
  store_.TruncateAfter(append.after);
  for (Entry& entry : append.entries) store_.Append(std::move(entry));
  store_.Persist();
  store_.Commit(std::min(append.committed, store_.history().last().index));
  Acknowledge();
}

void Backup::Acknowledge() {
  if (!matched_) return;
  const LogIndex held = store_.held();
  const bool caught_up = held >= target_ && store_.holdings().complete();
  if (caught_up) store_.MarkCurrent();
  const Ack ack{store_.id(), held, caught_up && store_.sound()};
  if (std::exchange(sent_, ack) != ack) session_.channel().Send(ack);
}

}  // namespace neap::replication
