#include "redis/expiry_options.h"

namespace neap::redis {

std::optional<TimeUnit> UnitNamed(std::string_view word) {
  if (IsWord(word, "ex")) return kSeconds;
  if (IsWord(word, "px")) return kMilliseconds;
  if (IsWord(word, "exat")) return kUnixSeconds;
  if (IsWord(word, "pxat")) return kUnixMilliseconds;
  return std::nullopt;
}

Result<ExpiryConditions> ExpiryConditions::Parse(Args words) {
  ExpiryConditions conditions;
  for (const std::string_view word : words) {
    if (IsWord(word, "nx")) {
      conditions.has_none = true;
    } else if (IsWord(word, "xx")) {
      conditions.has_one = true;
    } else if (IsWord(word, "gt")) {
      conditions.later = true;
    } else if (IsWord(word, "lt")) {
      conditions.earlier = true;
    } else {
      return Fail(ErrorKind::kInvalid, "ERR Unsupported option {}", Excerpt(word));
    }
  }
  if (conditions.has_none && (conditions.has_one || conditions.later || conditions.earlier)) {
    return Fail(ErrorKind::kInvalid,
                "ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (conditions.later && conditions.earlier) {
    return Fail(ErrorKind::kInvalid, "ERR GT and LT options at the same time are not compatible");
  }
  return conditions;
}

}  // namespace neap::redis
