// model/merges.h: the stream of merges that a fleet's steady writes send to the pool.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/random.h"
#include "model/agenda.h"
#include "model/pool.h"

namespace neap::model {

// Real merges are of every size. These are all of one, a little smaller than a slice.
class Merges {
 public:
  Merges(Agenda& agenda, Pool& pool, Duration interval, double job_bytes, std::uint64_t seed)
      : agenda_(agenda), pool_(pool), interval_(interval), job_bytes_(job_bytes), random_(seed) {}

  [[nodiscard]] static bool Owns(schedule::Ticket ticket) { return ticket >= kFirstTicket; }

  void Add(std::uint32_t db, double bytes_per_interval) {
    if (bytes_per_interval <= 0) return;
    if (sources_.empty()) agenda_.Set(agenda_.now(), Agenda::Kind::kMerge, 0);
    sources_.push_back({bytes_per_interval + (sources_.empty() ? 0 : sources_.back().until), db});
  }

  // Call for each Agenda::Kind::kMerge. One that was refused before asks along with the new one.
  void Wake(const auto& in_service) {
    const double total = sources_.back().until;
    const double gap = -std::log(1 - random_.Fraction()) * job_bytes_ / total;
    agenda_.Set(agenda_.now() + Scale(interval_, gap) + 1us, Agenda::Kind::kMerge, 0);
    const std::uint32_t db =
        std::ranges::lower_bound(sources_, random_.Fraction() * total, {}, &Source::until)->db;
    if (!in_service(db)) return;
    const int asks = waiting_ > 0 ? 2 : 1;
    waiting_ -= asks - 1;
    for (int ask = 0; ask < asks; ++ask) {
      pool_.Ask({next_ticket_++, job_bytes_}, {DbId{db}, schedule::Share::kMerge, {}, interval_});
    }
  }
  void OnRefused() { ++waiting_; }
  void OnFinished() { done_bytes_ += job_bytes_; }

  [[nodiscard]] double done_bytes() const { return done_bytes_; }
  // How long those that wait took to pile up, in intervals.
  [[nodiscard]] double backlog() const {
    return sources_.empty() ? 0
                            : static_cast<double>(waiting_) * job_bytes_ / sources_.back().until;
  }

 private:
  static constexpr schedule::Ticket kFirstTicket = std::uint64_t{1} << 32;

  struct Source {
    double until;  // The bytes of this one and of all before it.
    std::uint32_t db;
  };

  Agenda& agenda_;
  Pool& pool_;
  Duration interval_;
  double job_bytes_;
  Random random_;
  std::vector<Source> sources_;
  schedule::Ticket next_ticket_ = kFirstTicket;
  std::int64_t waiting_ = 0;
  double done_bytes_ = 0;
};

}  // namespace neap::model
