#include "files/errand.h"

#include <algorithm>

#include "base/ids.h"
#include "base/rare.h"

namespace neap::files {
namespace {

// A request may have to wait for one piece, on the loop or at the device.
constexpr std::size_t kPacedPieceBytes = 128 * kKiB;
constexpr std::size_t kHurriedPieceBytes = kMiB;

// Only another program can have taken a job's room. A try that fails fills the disk for nothing.
constexpr Duration kGambleEvery = 20s;

}  // namespace

Errand::Errand(Errands& errands, const Terms& terms)
    : errands_(errands),
      terms_(terms),
      room_(errands.space_.NewReservation()),
      due_(errands.runtime_.Now() + terms.within),
      work_left_(EasyTime(Work::kWrite, terms.write_bytes) +
                 EasyTime(Work::kRead, terms.read_bytes)),
      spread_from_(errands.runtime_.Now()) {}

Task<Result<>> Errand::Reserve() {
  const Result<> reserved =
      co_await errands_.space_.Reserve(room_, terms_.purpose, terms_.write_bytes);
  const Uptime now = errands_.runtime_.Now();
  if (reserved || reserved.error().kind != ErrorKind::kSystem || terms_.purpose != Purpose::kJob ||
      now < errands_.next_gamble_) {
    co_return reserved;
  }
  Rare<"files: a job was tried without room for all of its input">();
  errands_.next_gamble_ = now + kGambleEvery;
  co_return {};
}

Duration Errand::time_left() const {
  const Uptime now = errands_.runtime_.Now();
  const bool reclaiming = terms_.purpose == Purpose::kJob && errands_.space_.low();
  return due_ > now && !reclaiming ? due_ - now : Duration::zero();
}

bool Errand::paced() const {
  return errands_.pace_.tenants_active() && time_left() > Duration::zero();
}

std::size_t Errand::piece_bytes() const { return paced() ? kPacedPieceBytes : kHurriedPieceBytes; }

Task<Result<>> Errand::TurnToWrite(std::size_t bytes) {
  while (room_.bytes() < bytes) {
    NEAP_CO_TRY(co_await errands_.space_.Reserve(room_, terms_.purpose, bytes - room_.bytes()));
  }
  room_.Set(room_.bytes() - bytes);
  co_await Turn(EasyTime(Work::kWrite, bytes));
  co_return {};
}

Task<> Errand::Turn(Duration easy_time) {
  const Duration work = std::max({work_left_, easy_time, Duration(1)});
  work_left_ = work - easy_time;
  if (!paced()) co_return;
  const Uptime latest = spread_from_;
  spread_from_ += Scale(due_ - spread_from_, ToSeconds(easy_time) / ToSeconds(work));
  const Duration gap = spread_from_ - latest;
  co_await errands_.pace_.Turn(easy_time, latest);
  // Time that was lost, to a slow peer say, is made up over all that is left and not in a burst.
  spread_from_ = std::max(spread_from_, errands_.runtime_.Now() + (gap / 2));
}

Errands::Errands(io::Runtime& runtime, io::Disk& disk)
    : runtime_(runtime),
      pace_(runtime),
      space_(runtime, disk),
      disk_(runtime, disk, pace_, space_) {}

ErrandRef Errands::Begin(const Terms& terms) {
  auto errand = std::make_shared<Errand>(*this, terms);
  errands_.push_back(*errand);
  return errand;
}

Duration Errands::backlog() const {
  Duration backlog{};
  for (const Errand& errand : errands_) {
    if (errand.paced()) backlog += errand.work_left_;
  }
  return backlog;
}

}  // namespace neap::files
