#include "host/gauge.h"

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

}  // namespace

void Gauge::Add(Uptime now, Duration sample, bool learn) {
  if (spells_.empty() || now - spells_.back().began >= kSpell) {
    if (const std::optional<Duration> level = Level(now)) {
      const Duration usual = usual_.value_or(*level);
      usual_ = std::min(*level, learn ? usual + ((*level - usual) / (kHabit / kSpell)) : usual);
    }
    if (spells_.size() == kSpells) spells_.pop_front();
    spells_.push_back({now});
  }
  spells_.back().worst = std::max(spells_.back().worst, sample);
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

}  // namespace neap::host
