// audit/plan.h: which operations the workload sends: skewed over keys, and fit for the checker.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "audit/history.h"
#include "base/random.h"

namespace neap::audit {

struct Tenant {
  std::string name;
  std::string password;
  std::uint32_t families = 1;
  bool tagged =
      false;  // The keys of a pair share a hash tag, as partitions need. Not if collected.
};

// A key as a history names it: "database/family/name".
struct KeyPath {
  static KeyPath Of(std::string_view key);

  std::string_view family;
  std::string_view name;
};

// In [0, count). The first 1% is drawn about a fifth of the time.
[[nodiscard]] std::size_t Skewed(Random& random, std::size_t count);

enum class Role : std::uint8_t { kRegister, kCounter, kList, kPair };
inline constexpr std::size_t kRoles = 4;
inline constexpr std::size_t kListTokenBytes = 10;

[[nodiscard]] inline Role RoleOf(std::size_t index) { return static_cast<Role>(index % kRoles); }

// Keys take four roles in turn: a register that is set and deleted, a counter, a list that grows by
// appends, and a pair across families that transactions write and read together.
class Planner {
 public:
  // Registers hold tokens of `value_bytes`. For `collected` keys, see forms.h.
  Planner(std::size_t keys, std::size_t value_bytes, bool collected = false)
      : keys_(keys), value_bytes_(value_bytes), collected_(collected) {}

  // A few operations on one key or pair, each given as its steps, to be sent together.
  [[nodiscard]] std::vector<std::vector<Step>> Draw(const Tenant& tenant, Random& random);
  // Reads all that is at `index`, which is below keys().
  [[nodiscard]] std::vector<Step> Read(const Tenant& tenant, std::size_t index) const;
  [[nodiscard]] Step ReadAnyCounter(const Tenant& tenant, Random& random) const;
  [[nodiscard]] std::size_t keys() const { return keys_; }

 private:
  std::vector<Step> DrawOne(const Tenant& tenant, std::size_t index, Random& random);
  void Become(Step& step, Verb verb, std::size_t token_bytes = 0);

  std::size_t keys_;
  std::size_t value_bytes_;
  bool collected_;
  std::uint64_t tokens_ = 0;
};

}  // namespace neap::audit
