#include "redis/pubsub/outbox.h"

#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "engine/outbox_mark.h"
#include "redis/limits.h"

namespace neap::redis::pubsub {
namespace {

using engine::kOutboxMark;

constexpr char kProgressMark = 'o';

// Of one partition's letters. It never expires, and so shows that a letter has.
struct Progress {
  DbId db{};
  PartitionIndex partition = 0;
  std::uint64_t last = 0;
  std::uint64_t accepted = 0;
};

Task<Result<Progress>> GetProgress(engine::Transaction& transaction, PartitionIndex partition) {
  const std::string key = KeyOf(kProgressMark, partition);
  NEAP_CO_LET(const Found stored, co_await transaction.Get(transaction.hidden_family(), key));
  if (!stored) co_return Progress{.partition = partition};
  co_return Decode<Progress>(stored->bytes);
}

void PutProgress(engine::Transaction& transaction, const Progress& progress) {
  transaction.Put(transaction.hidden_family(), KeyOf(kProgressMark, progress.partition),
                  Encode(progress), std::nullopt);
}

// Empty only if the range is.
Task<Result<engine::Page>> FirstIn(engine::Transaction& transaction, engine::KeyRange range) {
  for (;;) {
    NEAP_CO_LET(engine::Page page,
                co_await transaction.Scan(transaction.hidden_family(), range, kTurnCommands,
                                          engine::Contents::kKeysAndValues));
    if (!page.items.empty() || !page.next) co_return page;
    range.start = *std::move(page.next);
  }
}

Task<Result<Parcel>> ReadLetters(engine::Transaction& transaction, Progress progress) {
  engine::KeyRange range{KeyOf(kOutboxMark, progress.partition, progress.accepted + 1),
                         KeyOf(kOutboxMark, progress.partition, progress.last + 1)};
  NEAP_CO_LET(const engine::Page page, co_await FirstIn(transaction, std::move(range)));
  Parcel parcel{progress.db, progress.partition};
  for (std::size_t bytes = 0; const engine::Page::Item& item : page.items) {
    NEAP_CO_LET(const auto letter, Decode<Letter>(item.value));
    bytes += item.value.size();
    if (!parcel.letters.empty() && (letter.db != parcel.db || bytes > kTurnBytes)) break;
    parcel.db = letter.db;
    parcel.letters.push_back({letter.number, item.value});
  }
  if (parcel.letters.empty()) {
    const Letter loss{progress.db, progress.partition, progress.last, progress.last};
    parcel.letters.push_back({loss.number, Bytes(Encode(loss))});
  }
  co_return parcel;
}

void AppendBig(std::string& key, auto number) {
  boost::endian::native_to_big_inplace(number);
  key.append(reinterpret_cast<const char*>(&number), sizeof number);
}

}  // namespace

std::string KeyOf(char mark, PartitionIndex partition) {
  std::string key(1, mark);
  AppendBig(key, std::uint32_t{partition});
  return key;
}

std::string KeyOf(char mark, PartitionIndex partition, std::uint64_t number) {
  std::string key = KeyOf(mark, partition);
  AppendBig(key, number);
  return key;
}

Task<Result<std::uint64_t>> AddToOutbox(Call& call, Letter letter) {
  engine::Transaction& transaction = call.transaction;
  NEAP_CO_LET(Progress progress, co_await GetProgress(transaction, call.header.partition));
  letter.db = transaction.db();
  letter.partition = progress.partition;
  letter.previous = progress.db == letter.db ? progress.last : 0;
  // Numbers follow the clock, so they still rise after an operator has accepted a loss.
  const std::uint64_t now = transaction.log_time().time_since_epoch() / 1us;
  letter.number = 1 + std::max(progress.last, now);
  // It needs no trusted clock, since one that ends too soon is not lost in silence.
  const engine::Expiry until =
      call.PeekTime() + std::chrono::ceil<std::chrono::milliseconds>(kLetterLife);
  transaction.Put(transaction.hidden_family(), KeyOf(kOutboxMark, letter.partition, letter.number),
                  Encode(letter), until);
  progress.db = letter.db;
  progress.last = letter.number;
  PutProgress(transaction, progress);
  co_return letter.number;
}

// A child has a higher number than its parent.
Task<Result<Parcel>> ReadOutbox(engine::Transaction& transaction) {
  engine::KeyRange range{std::string(1, kProgressMark), std::string(1, kProgressMark + 1)};
  for (;;) {
    NEAP_CO_LET(engine::Page page, co_await FirstIn(transaction, range));
    for (const engine::Page::Item& item : page.items) {
      NEAP_CO_LET(const auto progress, Decode<Progress>(item.value));
      if (progress.accepted < progress.last) co_return co_await ReadLetters(transaction, progress);
    }
    if (!page.next) co_return Parcel{};
    range.start = *std::move(page.next);
  }
}

Task<Result<>> RemoveFromOutbox(engine::Transaction& transaction, const Parcel& accepted) {
  if (accepted.letters.empty()) co_return {};
  NEAP_CO_LET(Progress progress, co_await GetProgress(transaction, accepted.partition));
  for (const Parcel::Item& letter : accepted.letters) {
    transaction.Delete(transaction.hidden_family(),
                       KeyOf(kOutboxMark, accepted.partition, letter.number));
  }
  progress.accepted = std::max(progress.accepted, accepted.letters.back().number);
  PutProgress(transaction, progress);
  co_return {};
}

}  // namespace neap::redis::pubsub
