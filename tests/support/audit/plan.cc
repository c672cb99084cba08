#include "audit/plan.h"

#include <absl/strings/ascii.h>

namespace neap::audit {

KeyPath KeyPath::Of(std::string_view key) {
  key.remove_prefix(key.find('/') + 1);
  const std::size_t slash = key.find('/');
  return {key.substr(0, slash), key.substr(slash + 1)};
}

std::size_t Skewed(Random& random, std::size_t count) {
  const double x = random.Fraction();
  return static_cast<std::size_t>(x * x * x * static_cast<double>(count));
}

std::vector<Step> Planner::Read(const Tenant& tenant, std::size_t index) const {
  const auto get = [&](std::size_t family, char letter) {
    if (collected_) letter = absl::ascii_toupper(letter);
    const std::string tag = tenant.tagged ? fmt::format("{{{}}}", index) : std::to_string(index);
    return Step{Verb::kGet,
                fmt::format("{}/{}/{}{}", tenant.name, family % tenant.families, letter, tag)};
  };
  const std::size_t family = index / kRoles;
  if (RoleOf(index) == Role::kPair) return {get(family, 'a'), get(family + 1, 'z')};
  return {get(family, 'k')};
}

Step Planner::ReadAnyCounter(const Tenant& tenant, Random& random) const {
  // In the first family, since a connection to a paused host could not select another.
  const std::size_t stride = kRoles * tenant.families;
  return Read(tenant,
              random.Below(keys_) / stride * stride + static_cast<std::size_t>(Role::kCounter))[0];
}

std::vector<std::vector<Step>> Planner::Draw(const Tenant& tenant, Random& random) {
  const std::size_t group = Skewed(random, (keys_ + kRoles - 1) / kRoles);
  const std::size_t index = (group * kRoles + random.Below(kRoles)) % keys_;
  const bool pipelined = RoleOf(index) != Role::kPair && random.Chance(0.15);
  std::vector<std::vector<Step>> operations(pipelined ? 2 + random.Below(2) : 1);
  for (std::vector<Step>& steps : operations) steps = DrawOne(tenant, index, random);
  return operations;
}

std::vector<Step> Planner::DrawOne(const Tenant& tenant, std::size_t index, Random& random) {
  std::vector<Step> steps = Read(tenant, index);
  if (random.Chance(0.4)) return steps;
  const bool restart = random.Chance(0.15);
  for (Step& step : steps) {
    switch (RoleOf(index)) {
      case Role::kRegister:
        Become(step, restart ? Verb::kDel : Verb::kSet, value_bytes_);
        break;
      case Role::kCounter:
        Become(step, Verb::kIncr);
        break;
      case Role::kList:
      case Role::kPair:
        Become(step, restart ? Verb::kSet : Verb::kAppend, kListTokenBytes);
    }
  }
  return steps;
}

void Planner::Become(Step& step, Verb verb, std::size_t token_bytes) {
  step.verb = verb;
  if (verb != Verb::kSet && verb != Verb::kAppend) return;
  step.token = fmt::format("{:.<{}};", ++tokens_, std::max<std::size_t>(token_bytes, 2) - 1);
}

}  // namespace neap::audit
