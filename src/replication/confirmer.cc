#include "replication/confirmer.h"

#include "base/check.h"

namespace neap::replication {

void Confirmer::Want(Beat beat) {
  NEAP_CHECK(beat <= next_beat());
  if (beat <= wanted_) return;
  wanted_ = beat;
  if (beat_wanted()) OnBeatWanted();
}

void Confirmer::OnBeatAnswered(Beat beat) {
  NEAP_CHECK(answered_ < beat && beat <= sent_);
  answered_ = beat;
  internal::LinkedList<Listener> told;
  told.swap(listeners_);
  while (!told.empty()) {
    Listener& listener = told.front();
    told.pop_front();
    listener.OnAnswered();
  }
}

}  // namespace neap::replication
