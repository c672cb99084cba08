#include "files/errands_port.h"

#include <algorithm>

namespace neap::files {
namespace {

// Each request is activity, so it is gathered for a while. Both are short beside PaceRule::kWindow.
constexpr Duration kReportDelay = 5ms;
constexpr Duration kPublishDelay = 25ms;

}  // namespace

ErrandsPort::ErrandsPort(Errands& own, io::Loop& loop, Errands& main)
    : own_(own), loop_(loop), main_(main) {
  own_.pace_.port_ = own_.space_.ledger_->port = own_.disk_.port_ = this;
  loop_.Post(loop_.loops().main(), [this, &loop, &main] {
    if (!main.hub_) main.hub_ = std::make_unique<ErrandsHub>(main, loop.loops().main());
    main.hub_->Add(loop, *this);
  });
}

ErrandsPort::~ErrandsPort() {
  own_.pace_.port_ = own_.space_.ledger_->port = own_.disk_.port_ = nullptr;
}

void ErrandsPort::OnActivity() {
  if (!reporting_.pending()) reporting_.Set(kReportDelay, [this] { Report(); });
}

void ErrandsPort::OnSpaceUsed() {
  if (!std::exchange(reporting_now_, true)) reporting_.SetLast([this] { Report(); });
}

void ErrandsPort::Report() {
  reporting_.Clear();
  reporting_now_ = false;
  Space& space = own_.space_;
  ErrandsHub::Report report{.activity = own_.pace_.TakeActivity(),
                            .reserved_bytes = space.ledger_->reserved_bytes,
                            .passing_bytes = space.ledger_->passing_bytes,
                            .written_bytes = std::exchange(space.written_bytes_, 0),
                            .granted_bytes = granted_bytes_};
  loop_.Post(loop_.loops().main(), [this, main = &main_, report = std::move(report)] {
    main->hub_->OnReport(main->hub_->Find(this), report);
  });
}

Task<> ErrandsPort::Turn(Duration base_time, Uptime latest, Priority priority) {
  if (reporting_.pending()) Report();
  co_await io::Call(loop_, loop_.loops().main(), [=, main = &main_]() -> Task<> {
    co_await main->pace_.Turn(base_time, latest, priority);
    main->hub_->PublishSoon();
  });
}

Task<Result<>> ErrandsPort::AwaitRoom(std::uint64_t held_bytes, Purpose purpose,
                                      std::uint64_t bytes) {
  if (reporting_.pending()) Report();
  co_return co_await io::Call(loop_, loop_.loops().main(), [=, this, main = &main_] {
    return main->hub_->Grant(main->hub_->Find(this), held_bytes, purpose, bytes);
  });
}

void ErrandsPort::HastenHoldersOfRoom(Duration within) {
  loop_.Post(loop_.loops().main(),
             [main = &main_, within] { main->hub_->HastenHoldersOfRoom(within); });
}

ErrandsHub::ErrandsHub(Errands& own, io::Loop& loop) : own_(own), loop_(loop) {
  scope_.Spawn(PublishEachMeasure());
}

void ErrandsHub::Add(io::Loop& loop, ErrandsPort& port) {
  shards_.emplace_back(loop, port, own_.space_);
  Publish();
}

ErrandsHub::Shard& ErrandsHub::Find(const ErrandsPort* port) {
  return *std::ranges::find(shards_, port, &Shard::port);
}

void ErrandsHub::OnReport(Shard& shard, const Report& report) {
  const bool were_active = own_.pace_.tenants_active();
  own_.pace_.Add(report.activity);
  own_.space_.OnWrite(report.written_bytes);
  shard.reserved.Set(report.reserved_bytes + shard.granted_bytes - report.granted_bytes);
  shard.passing.Set(report.passing_bytes);
  were_active || !own_.pace_.tenants_active() ? PublishSoon() : Publish();
}

// Word of a grant goes by itself, since its caller may have been cancelled.
Task<Result<>> ErrandsHub::Grant(Shard& shard, std::uint64_t held_bytes, Purpose purpose,
                                 std::uint64_t bytes) {
  if (const Result<> room = co_await own_.space_.AwaitRoom(held_bytes, purpose, bytes); !room) {
    Publish();
    co_return room;
  }
  shard.reserved.Set(shard.reserved.bytes() + bytes);
  loop_.Post(shard.loop, [port = shard.port, granted_bytes = shard.granted_bytes += bytes] {
    port->granted_bytes_ = granted_bytes;
    port->OnSpaceUsed();
  });
  co_return {};
}

void ErrandsHub::HastenHoldersOfRoom(Duration within) {
  own_.HastenOwnHoldersOfRoom(within);
  for (const Shard& shard : shards_)
    loop_.Post(shard.loop,
               [port = shard.port, within] { port->own_.HastenOwnHoldersOfRoom(within); });
}

Task<> ErrandsHub::PublishEachMeasure() {
  for (;; Publish()) co_await own_.space_.remeasured_.Wait();
}

void ErrandsHub::PublishSoon() {
  if (!publishing_.pending()) publishing_.Set(kPublishDelay, [this] { Publish(); });
}

void ErrandsHub::Publish() {
  publishing_.Clear();
  const Pace::State pace = own_.pace_.state();
  const Space::State space = own_.space_.state();
  for (const Shard& shard : shards_) {
    loop_.Post(shard.loop, [port = shard.port, pace, space] {
      port->own_.pace_.Follow(pace);
      port->own_.space_.Follow(space);
    });
  }
}

}  // namespace neap::files
