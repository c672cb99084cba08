#include "files/errand.h"

#include <algorithm>

#include "base/ids.h"
#include "base/pages.h"
#include "base/rare.h"
#include "files/errands_port.h"

namespace neap::files {
namespace {

constexpr std::size_t kHurriedPieceBytes = kMiB;
// A device reads faster than it writes.
constexpr std::size_t kPiecesPerRead = 2;

// Enough that the pace is never idle between two jobs, and too little to make one late.
constexpr Duration kComfortableBacklog = 5s;

// A job that goes only as fast as it must ends about when it is due, and often just after. It is
// late, and has the disk to itself, only once it is this far behind.
constexpr Duration kMostOverrun = 1s;

// Only another program can have taken a job's room. A try that fails fills the disk for nothing.
constexpr Duration kGambleEvery = 20s;

}  // namespace

Errand::Errand(Errands& errands, const Terms& terms)
    : errands_(errands),
      terms_(terms),
      room_(errands.space_.NewReservation()),
      due_(errands.runtime_.Now() + terms.within),
      work_left_(errands.pace_.BaseTime(Work::kWrite, terms.write_bytes) +
                 errands.pace_.BaseTime(Work::kRead, terms.read_bytes)),
      spread_from_(errands.runtime_.Now()) {}

Task<Result<>> Errand::Reserve() {
  const Result<> reserved =
      co_await errands_.space_.Reserve(room_, terms_.purpose, terms_.write_bytes);
  if (!reserved && reserved.error().kind == ErrorKind::kUnavailable &&
      terms_.purpose == Purpose::kJob) {
    // Work that has the room must not take so long that this job is late.
    errands_.HastenHoldersOfRoom(time_left() / 2);
  }
  const Uptime now = errands_.runtime_.Now();
  if (reserved || reserved.error().kind != ErrorKind::kSystem || terms_.purpose != Purpose::kJob ||
      now < errands_.next_gamble_) {
    co_return reserved;
  }
  Rare<"files: a job was tried without room for all of its input">();
  errands_.next_gamble_ = now + kGambleEvery;
  co_return {};
}

void Errand::Restart() {
  spread_from_ = errands_.runtime_.Now();
  due_ = spread_from_ + terms_.within;
}

void Errand::Hasten(Duration within) {
  const Uptime now = errands_.runtime_.Now();
  if (within == 0s) terms_.within = within;  // Even if it is overdue: what follows it must hurry.
  if (now + within >= due_) return;
  terms_.within = within;
  due_ = now + within;
  spread_from_ = now;
}

Duration Errand::TimeToWrite(std::size_t bytes) const {
  const Duration base_time = errands_.pace_.BaseTime(Work::kWrite, bytes);
  return Scale(time_left(),
               ToSeconds(base_time) / ToSeconds(std::max(work_left_, base_time) + 1us));
}

Duration Errand::time_left() const {
  const Uptime now = errands_.runtime_.Now();
  const bool reclaiming = terms_.purpose != Purpose::kCopy && errands_.space_.low();
  return due_ > now && !reclaiming ? due_ - now : Duration::zero();
}

bool Errand::paced() const {
  return errands_.pace_.tenants_active() && time_left() > Duration::zero();
}

std::size_t Errand::piece_bytes() const {
  if (!errands_.pace_.tenants_active()) return kHugePageBytes;
  return paced() ? errands_.pace_.TurnBytes(terms_.priority) : kHurriedPieceBytes;
}

Task<> Errand::TurnToRead(std::size_t bytes) {
  read_bytes_ += bytes;
  return Turn(errands_.pace_.BaseTime(Work::kRead, bytes));
}

Task<Result<Bytes>> Errand::ReadInTurns(std::uint64_t offset, std::size_t size, Reader read) {
  const std::size_t turns = (size + piece_bytes()) / (kPiecesPerRead * piece_bytes());
  if (turns <= 1) {
    co_await TurnToRead(size);
    co_return co_await read(offset, size);
  }
  std::shared_ptr<char> whole = AllocatePages(size);
  std::size_t filled = 0;
  for (std::size_t left = turns; left > 0; --left) {
    const std::size_t wanted = (size - filled) / left;
    co_await TurnToRead(wanted);
    NEAP_CO_LET(const Bytes part, co_await read(offset + filled, wanted));
    filled += part.view().copy(whole.get() + filled, wanted);
    if (part.size() < wanted) break;
  }
  const std::string_view bytes(whole.get(), filled);
  co_return Bytes(std::move(whole), bytes);
}

Task<Result<>> Errand::TurnToWrite(std::size_t bytes) {
  while (room_.bytes() < bytes) {
    NEAP_CO_TRY(co_await errands_.space_.Reserve(room_, terms_.purpose, bytes - room_.bytes()));
  }
  room_.Set(room_.bytes() - bytes);
  written_bytes_ += bytes;
  co_await Turn(errands_.pace_.BaseTime(Work::kWrite, bytes));
  co_return {};
}

Task<> Errand::Turn(Duration base_time) {
  ++turns_;
  if (terms_.purpose == Purpose::kJob) {
    if (errands_.runtime_.Now() - due_ > kMostOverrun) Hurry();
    if (terms_.within == 0s) errands_.pace_.OnLateJob();
  }
  const Duration work = std::max({work_left_, base_time, Duration(1)});
  work_left_ = work - base_time;
  if (!paced()) co_return errands_.pace_.OnUnpaced(base_time, terms_.priority);
  const Uptime latest = spread_from_;
  spread_from_ += Scale(due_ - spread_from_, ToSeconds(base_time) / ToSeconds(work));
  const Duration gap = spread_from_ - latest;
  co_await errands_.pace_.Turn(base_time, latest, terms_.priority);
  // Time that was lost, to a slow peer say, is made up over all that is left and not in a burst.
  spread_from_ = std::max(spread_from_, errands_.runtime_.Now() + (gap / 2));
}

Errands::Errands(io::Runtime& runtime, io::Disk& disk, std::size_t piece_bytes)
    : runtime_(runtime),
      pace_(runtime, piece_bytes),
      space_(runtime, disk),
      disk_(runtime, disk, pace_, space_),
      shredder_(runtime, disk_, pace_, space_) {}

Errands::~Errands() = default;

void Errands::Join(io::Loop& loop, Errands& main) {
  port_ = std::make_unique<ErrandsPort>(*this, loop, main);
}

void Errands::HastenHoldersOfRoom(Duration within) {
  if (port_) return port_->HastenHoldersOfRoom(within);
  hub_ ? hub_->HastenHoldersOfRoom(within) : HastenOwnHoldersOfRoom(within);
}

void Errands::HastenOwnHoldersOfRoom(Duration within) {
  for (Errand& errand : errands_) {
    if (errand.room_.bytes() > 0) errand.Hasten(within);
  }
}

ErrandRef Errands::Begin(const Terms& terms) {
  auto errand = std::make_shared<Errand>(*this, terms);
  errands_.push_back(*errand);
  return errand;
}

Duration Errands::backlog() const {
  Duration backlog{};
  for (const Errand& errand : errands_) {
    if (errand.paced())
      backlog += Scale(errand.work_left_, 1 / pace_.Speed(errand.terms_.priority));
  }
  return backlog;
}

bool Errands::has_room() const { return !pace_.overdrawn() && backlog() < kComfortableBacklog; }

std::uint64_t Errands::BytesToGo(DbId db) const {
  std::uint64_t bytes = shredder_.BytesToGo(db);
  for (const Errand& errand : errands_) {
    if (errand.terms_.db != db) continue;
    bytes += errand.terms_.write_bytes - std::min(errand.written_bytes_, errand.terms_.write_bytes);
    bytes += errand.terms_.read_bytes - std::min(errand.read_bytes_, errand.terms_.read_bytes);
  }
  return bytes;
}

void Errands::Hurry(DbId db, Purpose purpose) {
  for (Errand& errand : errands_) {
    if (errand.terms_.db == db && errand.terms_.purpose == purpose) errand.Hurry();
  }
}

void Errands::Hasten(DbId db, Duration within) {
  for (Errand& errand : errands_) {
    if (errand.terms_.db == db) errand.Hasten(within);
  }
  shredder_.Hasten(db, within);
}

}  // namespace neap::files
