#include "host/routing/rounds.h"

#include <algorithm>
#include <bitset>

#include "base/check.h"
#include "base/rare.h"
#include "engine/quota.h"
#include "redis/limits.h"

namespace neap::host {
namespace {

// A larger batch has little to gain, since it shares its costs among its own commands.
constexpr std::size_t kMemberBytes = 8 * kKiB;
constexpr std::size_t kMemberOperations = 16;
constexpr std::size_t kMemberRoomBytes = 64 * kKiB;
// About one slice of a tenant that has neighbours: see tenancy/turns.h.
constexpr std::size_t kRoundBytes = 32 * kKiB;
constexpr std::size_t kRoundOperations = 48;
constexpr std::size_t kRoundMembers = 24;
static_assert(kRoundMembers <= redis::kMostRoundMembers);

// No member is to blame for a long wait, unless it was for space.
bool MayBeOnesFault(const Error& error, Duration waited) {
  if (error.kind == ErrorKind::kUnknown) return false;
  return error.kind != ErrorKind::kUnavailable || waited < redis::kHeldUp ||
         engine::IsRefusalForSpace(error);
}

}  // namespace

struct Rounds::Round final : redis::Leavers {
  // A member whose task has not been cancelled.
  struct Waiting : internal::Linked {
    redis::Caller* writer = nullptr;
  };

  [[nodiscard]] bool Has(std::size_t member) const override { return left[member]; }
  void Add(std::size_t member) override {
    left[member] = true;
    changed.NotifyAll();
  }

  [[nodiscard]] bool Takes(const redis::Batch& batch) const {
    return members.size() < kRoundMembers && operations + batch.operations <= kRoundOperations &&
           size_bytes + batch.commands.size() <= kRoundBytes &&
           batch.login.password == members.front().login.password;
  }
  // The host may have stood still since they joined.
  [[nodiscard]] bool AllPresent() const {
    return waiting.size() == members.size() &&
           std::ranges::all_of(waiting, [](const Waiting& each) {
             return each.writer == nullptr || each.writer->CheckPresent();
           });
  }
  void End(Result<bool> outcome) {
    ran = std::move(outcome);
    changed.NotifyAll();
  }

  std::vector<redis::Batch> members;  // Until it starts.
  internal::LinkedList<Waiting> waiting;
  std::size_t operations = 0;
  std::size_t size_bytes = 0;

  std::bitset<redis::kMostRoundMembers> left;
  std::optional<Result<bool>> ran;
  std::string out;
  std::vector<std::string_view> results;
  Signal changed;
};

bool Rounds::Fits(const redis::Batch& batch) {
  return batch.operations > 0 && batch.operations <= kMemberOperations &&
         batch.commands.size() <= kMemberBytes && batch.room_bytes <= kMemberRoomBytes;
}

Task<Result<Rounds::Outcome>> Rounds::Join(const redis::Batch& batch, std::string& out,
                                           redis::Caller* caller) {
  NEAP_CHECK(Fits(batch));
  if (gathered_.empty()) turn_.Set(gathering_time_, [this] { StartAll(); });
  std::shared_ptr<Round>& open = open_[batch.writes ? 1 : 0];
  if (!open || !open->Takes(batch)) {
    open = gathered_.emplace_back(std::make_shared<Round>());
    open->members.reserve(std::min(under_way_, kRoundMembers));
  }
  const std::shared_ptr<Round> round = open;
  const std::size_t number = round->members.size();
  round->members.push_back(batch);
  round->operations += batch.operations;
  round->size_bytes += batch.commands.size();
  Round::Waiting waiting;
  waiting.writer = batch.writes ? caller : nullptr;
  round->waiting.push_back(waiting);

  while (!round->ran && !round->left[number]) co_await round->changed.Wait();
  if (round->left[number]) co_return Outcome::kLeft;
  NEAP_CO_LET(const bool ran, round->ran.value_or(false));
  if (!ran) co_return Outcome::kNoRound;
  out.append(round->results[number]);
  co_return round->results[number].empty() ? Outcome::kLeft : Outcome::kDone;
}

void Rounds::StartAll() {
  open_ = {};
  for (std::shared_ptr<Round>& round : gathered_) {
    if (round->members.size() == 1 || !round->AllPresent()) {
      round->End(false);
    } else {
      scope_.Spawn(Run(std::move(round)));
    }
  }
  gathered_.clear();
}

Task<> Rounds::Run(std::shared_ptr<Round> round) {
  Rare<"host: batches are run as a round">();
  const Uptime started = runtime_.Now();
  const std::size_t members = round->members.size();
  const redis::Batch batch = redis::JoinIntoRound(std::exchange(round->members, {}));
  const Result<bool> ran = co_await try_(batch, round->out, *round);
  if (ran.value_or(false)) {
    Result<std::vector<std::string_view>> results = redis::SplitRoundResult(round->out, members);
    if (!results) co_return round->End(Failure(std::move(results.error())));
    round->results = std::move(*results);
  } else if (!ran && MayBeOnesFault(ran.error(), runtime_.Now() - started)) {
    Rare<"host: a round is refused, and its batches are run alone">();
    co_return round->End(false);
  }
  round->End(ran);
}

}  // namespace neap::host
