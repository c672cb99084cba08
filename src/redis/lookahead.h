// redis/lookahead.h: the keys that a batch will read next, so that they can leave the disk
// together.
#pragma once

#include <string_view>
#include <vector>

#include "base/codec.h"
#include "engine/transaction.h"
#include "redis/batch_format.h"

namespace neap::redis {

// While it lives, the transaction asks it after each miss. It does no work before that.
class Lookahead final : public engine::Forecast {
 public:
  // `step` is the one that is being run, and `later` has those after it. It keeps all three.
  Lookahead(engine::Transaction& transaction, const Step& step, const Decoder& later);
  Lookahead(const Lookahead&) = delete;
  Lookahead& operator=(const Lookahead&) = delete;
  ~Lookahead() { transaction_.set_forecast(nullptr); }

  std::vector<Key> From(std::string_view key, std::size_t most) override;

 private:
  void AddKeys(const Step& step, std::size_t most, std::vector<Key>& keys);

  engine::Transaction& transaction_;
  const Step& step_;
  const Decoder& later_;
  // Of the batch's bytes, in which all arguments lie in order. No key is given twice.
  std::string_view untold_;
};

}  // namespace neap::redis
