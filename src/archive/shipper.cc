#include "archive/shipper.h"

#include <algorithm>

#include "archive/newest.h"
#include "archive/salvage_entry.h"
#include "base/codec.h"
#include "io/crunch.h"

namespace neap::archive {
namespace {

constexpr std::size_t kBytesAtOnce = 256 * kKiB;  // In one turn of the loop.
constexpr std::size_t kSegmentBytes = 8 * kMiB;
// As the index of a chain's end.
constexpr LogIndex kBroken = replication::kMaxIndex;

}  // namespace

Failure Deposed() { return Fail(ErrorKind::kUnavailable, "its primary is changing"); }

Shipper::Shipper(Uplink& uplink, const ImageOf& image_of, replication::Replica& replica,
                 std::uint64_t series)
    : uplink_(uplink),
      image_of_(image_of),
      replica_(replica),
      log_(replica.store().recent()),
      epoch_(replica.primary()->epoch()),
      series_(series) {}

const Shipper::End* Shipper::end() const {
  return chain_ > 0 && end_.index != kBroken && log_.Reaches(end_.index) ? &end_ : nullptr;
}

void Shipper::Begin(End end) {
  if (chain_++ > 0) Rare<"archive: the log has a gap">();
  end_ = std::move(end);
}

bool Shipper::Leads() const {
  return replica_.primary() != nullptr && replica_.primary()->epoch() == epoch_;
}

Task<Result<>> Shipper::Ship(const Vault& vault, LogIndex through, Instant moment) {
  while (end() != nullptr && end_.index < through) {
    const Semaphore::Permit room = co_await uplink_.segments.Acquire();
    Segment segment{.previous = end_.object};
    LogIndex reached = co_await Gather(through, segment);
    if (!Leads()) co_return Deposed();
    if (end() == nullptr) break;
    const auto salvage = std::ranges::find_if(segment.writes, [this](const auto& write) {
      return IsOfSalvage(write.entry, replica_.record().settings.hidden_family());
    });
    const bool breaks = salvage != segment.writes.end();
    if (breaks) {
      reached = salvage->index;
      segment.writes.erase(salvage + 1, segment.writes.end());
    }

    const engine::Manifest& manifest = replica_.store().history().manifest();
    segment.record = replica_.record();
    segment.times = image_of_(replica_, {.clock = manifest.clock, .slots = manifest.slots});
    segment.flushed = log_.FlushedBy(reached);
    SegmentName name{{end_.position, series_, Instant::max()}, {epoch_, through}, moment};
    if (!segment.writes.empty()) name.stamp.floor = segment.writes.front().entry.time;
    if (reached < through || breaks) {
      name.end = {segment.writes.back().entry.epoch, reached};
      name.moment = segment.TimeOf(segment.writes.back());
    }
    // An erasure has overtaken it, and must not wait for tries that can only fail.
    if (name.stamp.floor < replica_.record().archiving.erase_before) {
      end_.index = kBroken;
      break;
    }
    tally_.floor = std::min(tally_.floor, name.stamp.floor);

    const std::size_t size_bytes = SizeBytes(segment.writes);
    const Bytes contents = co_await io::Crunch(
        replica_.context().runtime, size_bytes,
        [whole = std::move(segment)]() mutable { return Bytes(Encode(std::exchange(whole, {}))); });
    offered_ = replica_.context().runtime.Now();
    Result<> put = co_await vault.Put(replica_.record().id, ToString(name),
                                      [&] { return OnceConfirmed(contents, name.stamp.floor); });
    // An earlier try has stored the same writes, with the record and the clock of its own time.
    if (!put && put.error().kind == ErrorKind::kDamaged)
      put = (co_await vault.GetSegment(replica_.record().id, name)).map([](const Segment&) {});
    // A damaged object has its name, so the chain can't go on this way.
    if (!put && put.error().kind == ErrorKind::kDamaged) end_.index = kBroken;
    NEAP_CO_TRY(put);
    if (reached == through || breaks)
      NEAP_CO_TRY(co_await NoteNewest(vault, replica_.record().id, ToString(name)));
    end_ = {name.end, breaks ? kBroken : reached, ToString(name), name.moment};
    offered_.reset();
    ++tally_.segments;
    ++segments_shipped_;
    uplink_.uploaded_bytes += contents.size();
  }
  co_return {};
}

Task<LogIndex> Shipper::Gather(LogIndex through, Segment& segment) {
  LogIndex reached = end_.index;
  for (std::size_t bytes = 0; Leads() && end() != nullptr;) {
    const std::size_t earlier = segment.writes.size();
    reached = log_.Read(reached, through, kBytesAtOnce, segment.writes);
    bytes += SizeBytes(std::span(segment.writes).subspan(earlier));
    if (reached == through || bytes >= kSegmentBytes) break;
    co_await io::Yield(replica_.context().runtime);
  }
  co_return reached;
}

Task<Result<>> Shipper::Confirm() {
  if (!Leads()) co_return Deposed();
  const auto nothing = [](engine::Engine&) -> Task<Result<>> { co_return {}; };
  NEAP_CO_LET(const replication::Served served, co_await replica_.primary()->Use(nothing));
  if (served != replication::Served::kDone) co_return Deposed();
  co_return {};
}

Task<Result<Bytes>> Shipper::OnceConfirmed(Bytes contents, Instant floor) {
  NEAP_CO_TRY(co_await Confirm());
  if (floor < replica_.record().archiving.erase_before)
    co_return Fail(ErrorKind::kNotFound, "some of its log was erased before it was archived");
  co_return contents;
}

}  // namespace neap::archive
