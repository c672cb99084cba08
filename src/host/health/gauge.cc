#include "host/health/gauge.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace neap::host {
namespace {

// The level is the worst sample of a spell, in the middle spell of the last few.
constexpr Duration kSpell = 400ms;
constexpr std::size_t kSpells = 7;
constexpr Duration kStale = 20s;
// The usual falls at once, and takes about this long to rise.
constexpr Duration kHabit = 10min;

constexpr Duration kLossWindow = 5s;
constexpr Duration kLongestHiccup = 1s;

}  // namespace

void Gauge::Add(Uptime now, Duration sample, bool learn) {
  if (spells_.empty() || now - spells_.back().began >= kSpell) BeginSpell(now, learn);
  spells_.back().worst = std::max(spells_.back().worst, sample);
}

// Two long samples are then enough, but never one.
void Gauge::AddSerial(Uptime now, Duration sample, bool learn) {
  Add(now, sample, learn);
  if (sample < 2 * kSpell) return;
  BeginSpell(now, learn);
  Add(now, sample, learn);
}

void Gauge::BeginSpell(Uptime now, bool learn) {
  if (spells_.size() == kSpells) {
    const Duration level = Median();
    const Duration usual = usual_.value_or(level);
    usual_ = std::min(level, learn ? usual + ((level - usual) / (kHabit / kSpell)) : usual);
    spells_.pop_front();
  }
  spells_.push_back({now});
  if (!usual_ && spells_.size() == kSpells) usual_ = Median();
}

Duration Gauge::WorstOf(std::size_t spells) const {
  Duration worst{};
  for (const Spell& spell : spells_ | std::views::reverse | std::views::take(spells)) {
    worst = std::max(worst, spell.worst);
  }
  return worst;
}

std::optional<Duration> Gauge::Level(Uptime now) const {
  if (spells_.size() < kSpells || now - spells_[kSpells / 2].began > kStale) return std::nullopt;
  return Median();
}

Duration Gauge::Median() const {
  std::array<Duration, kSpells> worsts{};
  std::ranges::transform(spells_, worsts.begin(), &Spell::worst);
  std::ranges::nth_element(worsts, worsts.begin() + (kSpells / 2));
  return worsts[kSpells / 2];
}

std::optional<Duration> Gauge::Excess(Uptime now) const {
  const std::optional<Duration> level = Level(now);
  if (!level || !usual_) return std::nullopt;
  return std::max(*level - *usual_, Duration::zero());
}

void LossGauge::Add(Uptime now, io::Stream::Packets packets) {
  // It has been dialled anew.
  if (!readings_.empty() && packets.sent < readings_.back().packets.sent) readings_.clear();
  readings_.push_back({now, packets});
  while (now - readings_.front().taken > kLossWindow) readings_.pop_front();
}

bool LossGauge::LostOneIn(std::int64_t packets) const {
  if (readings_.empty()) return false;
  const io::Stream::Packets& oldest = readings_.front().packets;
  const io::Stream::Packets& newest = readings_.back().packets;
  const std::int64_t lost = newest.lost - oldest.lost;
  return lost > 0 && lost * packets >= newest.sent - oldest.sent;
}

bool LossGauge::steady() const {
  if (!LostOneIn(100)) return false;
  const auto reaching = [this](std::int64_t lost) {
    return std::ranges::find_if(readings_, [lost](auto& one) { return one.packets.lost >= lost; })
        ->taken;
  };
  return reaching(readings_.back().packets.lost) - reaching(readings_.front().packets.lost + 1) >=
         kLongestHiccup;
}

}  // namespace neap::host
