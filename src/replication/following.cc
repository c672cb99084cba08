#include "replication/following.h"

#include <algorithm>

namespace neap::replication {
namespace {

// Entries share the memory of their message until they are flushed, and nothing counts the rest of
// it.
void PartFromReplies(std::vector<Entry>& entries, const std::vector<WriteResult>& results) {
  constexpr std::size_t kEntryBytesPerSpareByte = 8;
  std::size_t entry_bytes = 0;
  std::size_t reply_bytes = 0;
  for (const Entry& entry : entries) entry_bytes += entry.body.size();
  for (const WriteResult& result : results) reply_bytes += result.reply.size();
  if (reply_bytes * kEntryBytesPerSpareByte <= entry_bytes) return;
  for (Entry& entry : entries) {
    entry.body = Bytes(std::string(entry.body.view()));
    if (!entry.result.empty()) entry.result = Bytes(std::string(entry.result.view()));
  }
}

}  // namespace

Result<> Following::OnAppend(Append append) {
  NEAP_TRY(store_.history().CheckFit(append.after, append.entries, store_.record()));
  matched_ = true;
  if (!append.lost.empty()) store_.DoWithout(std::move(append.lost));
  store_.TruncateAfter(append.after);
  if (append.results) PartFromReplies(append.entries, *append.results);
  for (Entry& entry : append.entries) store_.Append(std::move(entry));
  if (!append.entries.empty()) {
    store_.results().Take(std::move(append.results), store_.history().last().index);
  }
  if (append.lines) store_.lines().Apply(*append.lines);
  store_.Persist();
  store_.Commit(std::min(append.committed, store_.history().last().index));
  Acknowledge();
  return {};
}

void Following::Acknowledge() {
  if (!matched_) return;
  // Its disk may have no room for the files that it lacks until then.
  if (store_.history().last().index >= target_) store_.holdings().DropFound();
  const LogIndex held = store_.held();
  const bool caught_up = held >= target_ && store_.complete();
  if (caught_up) store_.MarkCurrent();
  const Ack ack{store_.id(), held, caught_up && store_.sound()};
  if (std::exchange(sent_, ack) != ack) session_.channel().Send(ack);
}

}  // namespace neap::replication
