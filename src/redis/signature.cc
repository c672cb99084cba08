#include "redis/signature.h"

#include "engine/transaction.h"

namespace neap::redis {

KeyPositions Signature::key_positions() const {
  switch (keys) {
    case Keys::kFirst:
      return {1, 1, 1};
    case Keys::kFirstTwo:
      return {1, 2, 1};
    case Keys::kAll:
      return {1, -1, 1};
    case Keys::kPairs:
      return {1, -1, 2};
    case Keys::kAllButLast:
      return {1, -2, 1};
    case Keys::kNone:
      break;
  }
  return {};
}

bool Signature::KeysFit(Args args) const {
  if (keys == Keys::kNone) return true;
  const auto [first, last, step] = key_positions();
  const std::size_t end = (last < 0 ? args.size() : 0) + last + 1;
  for (std::size_t i = first; i < end; i += step) {
    if (args[i].size() > engine::kMaxKeyBytes) return false;
  }
  return true;
}

}  // namespace neap::redis
