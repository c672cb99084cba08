#include "engine/accesses.h"

#include "engine/members.h"
#include "engine/verdict.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// It fills a table of 32,768, which takes about 0.5 MB.
constexpr std::size_t kMostKeys = 28'000;

std::uint64_t Name(FamilyIndex family, std::uint32_t hash) {
  return (std::uint64_t{family} << 32) | hash;
}

// Members change only with their collection's head.
bool IsMember(const Write& write, FamilyIndex hidden) {
  return write.family == hidden && IdOfMember(write.entry.key);
}

}  // namespace

Accesses::Writer::Writer(Accesses& accesses, Uptime began) : accesses_(accesses), began_(began) {
  accesses_.writers_.push_back(*this);
}

Accesses::Writer::~Writer() {
  unlink();
  if (accesses_.has_writers() || accesses_.keys_.empty()) return;
  decltype(keys_)().swap(accesses_.keys_);
}

bool Accesses::wanted() const {
  return has_writers() && runtime_.Now() - writers_.front().began_ > kOneMoment;
}

void Accesses::NoteKey(FamilyIndex family, std::uint32_t hash) {
  anything_ = runtime_.Now();
  if (keys_.size() == kMostKeys) {
    keys_.clear();
    everything_ = anything_;
  }
  keys_[Name(family, hash)] = anything_;
}

void Accesses::NoteFamily(FamilyIndex family) { families_[family] = anything_ = runtime_.Now(); }

void Accesses::NoteWrites(std::string_view writes, FamilyIndex hidden) {
  for (std::string_view some = TakeWrites(writes); !some.empty();) {
    const Write write = TakeWrite(some);
    if (IsMember(write, hidden)) continue;
    write.deletes_range ? NoteFamily(write.family)
                        : NoteKey(write.family, memtables_.Hash(write.entry.key).hash);
  }
  if (!writes.empty()) everything_ = anything_ = runtime_.Now();
}

bool Accesses::Passed(std::string_view writes, FamilyIndex hidden, Uptime began) const {
  const Uptime moment = began + kOneMoment;
  if (anything_ <= moment) return false;
  if (everything_ > moment) return true;
  const auto later = [moment](const auto& times, auto name) {
    const auto found = times.find(name);
    return found != times.end() && found->second > moment;
  };
  while (!writes.empty()) {
    const Write write = TakeWrite(writes);
    if (IsMember(write, hidden)) continue;
    if (write.deletes_range || later(families_, write.family) ||
        later(keys_, Name(write.family, memtables_.Hash(write.entry.key).hash))) {
      return true;
    }
  }
  return false;
}

}  // namespace neap::engine
