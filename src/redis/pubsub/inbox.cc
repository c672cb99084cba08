#include "redis/pubsub/inbox.h"

#include "base/codec.h"
#include "base/rare.h"
#include "redis/limits.h"
#include "redis/pending_batch.h"
#include "redis/pubsub/board.h"

namespace neap::redis::pubsub {
namespace {

constexpr std::string_view kAcceptStep = ":accept";  // LETTER
constexpr std::string_view kAccepted = "+OK\r\n";

constexpr char kAcceptedMark = 'q';
constexpr char kSubscribersMark = 'r';

struct LastAccepted {
  DbId db{};  // A copy of the database has this, and gets other letters.
  std::uint64_t number = 0;
};

Task<Result<std::uint64_t>> GetLastAccepted(engine::Transaction& transaction,
                                            std::string_view key) {
  NEAP_CO_LET(const Found stored, co_await transaction.Get(transaction.hidden_family(), key));
  if (!stored) co_return 0;
  NEAP_CO_LET(const auto last, Decode<LastAccepted>(stored->bytes));
  co_return last.db == transaction.db() ? last.number : 0;
}

Task<Result<>> PublishLetter(Call& call, const Letter& letter) {
  NEAP_CO_LET(const std::uint64_t subscribers,
              co_await StoreMessage(call, letter.channel, letter.text, letter.sharded));
  if (subscribers == 0 || !letter.counted) co_return {};
  NEAP_CO_LET(const engine::Expiry start, call.LifeStart());
  call.transaction.Put(
      call.transaction.hidden_family(), KeyOf(kSubscribersMark, letter.partition, letter.number),
      Encode(subscribers), start + std::chrono::ceil<std::chrono::milliseconds>(kMessageLife));
  co_return {};
}

Task<Result<>> Accept(Call& call) {
  engine::Transaction& transaction = call.transaction;
  if (transaction.format() < Format::kV7)
    co_return Fail(ErrorKind::kUnavailable, "its primary has yet to hear of the upgrade");
  NEAP_CO_LET(const auto letter, Decode<Letter>(Bytes(nullptr, call.args[1])));
  const std::string key = KeyOf(kAcceptedMark, letter.partition);
  NEAP_CO_LET(const std::uint64_t last, co_await GetLastAccepted(transaction, key));
  if (letter.number > last) {
    if (letter.previous > last) NEAP_CO_TRY(co_await StoreLoss(call));
    if (!letter.only_tells_of_loss()) NEAP_CO_TRY(co_await PublishLetter(call, letter));
    transaction.Put(transaction.hidden_family(), key,
                    Encode(LastAccepted{transaction.db(), letter.number}), std::nullopt);
  } else {
    Rare<"redis: a partition's message came twice">();
  }
  call.reply.Raw(kAccepted);
  co_return {};
}

Task<Result<>> Inquire(Call& call) {
  engine::Transaction& transaction = call.transaction;
  const FamilyIndex hidden = transaction.hidden_family();
  NEAP_CO_LET(const auto inquiry, Decode<Inquiry>(Bytes(nullptr, call.args[1])));
  const std::string key = KeyOf(kAcceptedMark, inquiry.partition);
  NEAP_CO_LET(const std::uint64_t last, co_await GetLastAccepted(transaction, key));
  Receipt receipt{.accepted = last >= inquiry.last};
  if (receipt.accepted) {
    for (const std::uint64_t number : inquiry.counted) {
      const std::string name = KeyOf(kSubscribersMark, inquiry.partition, number);
      NEAP_CO_LET(const Found stored, co_await transaction.Get(hidden, name));
      receipt.subscribers.push_back(stored ? Decode<std::uint64_t>(stored->bytes).value_or(0) : 0);
    }
  } else {
    const engine::Vigil vigil{hidden, {key}, kLongestVigil, /*takes=*/false};
    co_await transaction.AwaitPut(vigil);
  }
  call.reply.Raw(Encode(receipt));
  co_return {};
}

}  // namespace

Batch BatchToAccept(const Parcel& parcel) {
  PendingBatch steps;
  for (const Parcel::Item& letter : parcel.letters)
    steps.Add(Access::kRestate, 0, std::array{kAcceptStep, letter.encoded.view()});
  Batch batch = steps.Seal({.room_bytes = kGuaranteedBytes});
  batch.operations = 0;
  return batch;
}

std::size_t CountAccepted(std::string_view result) {
  std::size_t count = 0;
  for (std::string_view replies = result.substr(0, RepliesBytes(result));
       replies.starts_with(kAccepted); replies.remove_prefix(kAccepted.size())) {
    ++count;
  }
  return count;
}

std::span<const DataCommand> InboxSteps() {
  static constexpr auto kSteps = std::to_array<DataCommand>({
      {{kAcceptStep, 2, Access::kRestate}, Accept},
      {{kInquireStep, 2, Access::kRead}, Inquire},
  });
  return kSteps;
}

}  // namespace neap::redis::pubsub
