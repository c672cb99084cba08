// host/health/gauge.h: how long something takes at present, against how long it usually does.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "io/network.h"

namespace neap::host {

class Gauge {
 public:
  // `learn` says whether a rise may become the usual.
  void Add(Uptime now, Duration sample, bool learn);
  // For samples that are taken one after another, so that the longer they are, the fewer.
  void AddSerial(Uptime now, Duration sample, bool learn);

  // How long it has taken for most of the last few seconds. One hiccup, however long, adds nothing.
  // Absent without enough recent samples.
  [[nodiscard]] std::optional<Duration> Level(Uptime now) const;
  // By how much that is longer than usual.
  [[nodiscard]] std::optional<Duration> Excess(Uptime now) const;
  // The worst sample of the last few seconds, or half second, in which there were any.
  [[nodiscard]] Duration worst() const { return WorstOf(spells_.size()); }
  [[nodiscard]] Duration recent() const { return WorstOf(2); }
  [[nodiscard]] Duration usual() const { return usual_.value_or(Duration::zero()); }

 private:
  struct Spell {
    Uptime began;
    Duration worst{};
  };

  void BeginSpell(Uptime now, bool learn);
  [[nodiscard]] Duration WorstOf(std::size_t spells) const;
  [[nodiscard]] Duration Median() const;

  std::deque<Spell> spells_;
  std::optional<Duration> usual_;
};

// The packets that a connection has lost in the last few seconds, by the kernel's count.
class LossGauge {
 public:
  void Add(Uptime now, io::Stream::Packets packets);

  // One in three hundred or more.
  [[nodiscard]] bool some() const { return LostOneIn(300); }
  // One in a hundred or more, and not all in one hiccup.
  [[nodiscard]] bool steady() const;

 private:
  struct Reading {
    Uptime taken;
    io::Stream::Packets packets;
  };

  [[nodiscard]] bool LostOneIn(std::int64_t packets) const;

  std::deque<Reading> readings_;
};

}  // namespace neap::host
