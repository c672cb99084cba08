// DUMP, RESTORE and SYNC: one value, or all of them, in the encoding of Redis's snapshots.
#include "rdb/reader.h"
#include "redis/payload_reader.h"
#include "redis/types/streams.h"
#include "transfer/dumping.h"

namespace neap::redis {
namespace {

constexpr std::size_t kKeysAtOnce = 1024;

// A reply that is paid for as it is written.
class Dumped {
 public:
  Dumped(Call& call, rdb::Writer writer) : call_(call), writer_(std::move(writer)) {}

  // Stop once the call is out of room.
  Task<Result<>> Add(collections::Name name, std::uint64_t number, engine::Value value) {
    const auto pay = [this]() -> Result<> {
      const std::size_t bytes = std::max(writer_.size_bytes(), paid_bytes_);
      if (call_.Fits(bytes) && memory_.Pay(bytes - std::exchange(paid_bytes_, bytes))) return {};
      return Meter::Starved();
    };
    const Result<> dumped =
        co_await transfer::Dump(call_.transaction, name, number, std::move(value), writer_, pay);
    co_return call_.out_of_room ? Result<>() : dumped;
  }

  void Reply() {
    if (call_.out_of_room) return;
    writer_.Finish();
    call_.ReplyBytes(writer_.TakeBytes());
  }

 private:
  Call& call_;
  rdb::Writer writer_;
  collections::Arena memory_{call_.meter};
  std::size_t paid_bytes_ = 0;
};

Task<Result<>> Dump(Call& call) {
  NEAP_CO_LET(Found value, co_await call.Get(call.key()));
  if (!value) {
    call.reply.Null();
    co_return {};
  }
  Dumped payload(call, rdb::Writer::ForPayload());
  NEAP_CO_TRY(co_await payload.Add({call.family, call.key()}, 0, *std::move(value)));
  payload.Reply();
  co_return {};
}

// For `redis-cli --rdb`. No commands follow the snapshot.
Task<Result<>> Sync(Call& call) {
  engine::Transaction& transaction = call.transaction;
  if (transaction.slots() != nullptr)
    co_return Refusal("ERR this database has partitions. Ask its operator for an export");
  Dumped snapshot(call, rdb::Writer());
  for (std::int64_t number = 0; const auto family = call.FamilyNumbered(number); ++number) {
    for (engine::Page page{.next = ""}; page.next;) {
      engine::KeyRange rest{*std::move(page.next)};
      NEAP_CO_LET(page, co_await transaction.Scan(*family, std::move(rest), kKeysAtOnce,
                                                  engine::Contents::kKeys));
      for (const engine::Page::Item& item : page.items) {
        NEAP_CO_LET(Found value, co_await transaction.Get(*family, item.key.view()));
        if (!value) continue;  // A write came between, so this will be run again.
        NEAP_CO_TRY(co_await snapshot.Add({*family, item.key.view()}, number, *std::move(value)));
        if (call.out_of_room) co_return {};
      }
    }
  }
  snapshot.Reply();
  co_return {};
}

Task<Result<>> ConfigureSync(Call& call) {
  call.reply.Ok();
  co_return {};
}

// After any other error a real server would send SYNC, and then take itself for a replica in step.
Task<Result<>> RefuseReplica(Call& call) {
  co_return call.Refuse("NOMASTERLINK Neap has no replicas outside its cluster");
}

// These return whether the item is new.
Task<Result<bool>> Add(Table& table, const PayloadItem& item) {
  return table.Put({item.key, item.value}, item.expiry);
}

Task<Result<bool>> Add(Tree& list, const PayloadItem& item) {
  NEAP_CO_TRY(co_await list.Insert(list.size(), {{}, item.key}));
  co_return true;
}

Task<Result<bool>> Add(SortedSet& set, const PayloadItem& item) {
  NEAP_CO_LET(const auto old, co_await set.ScoreToReplace(item.key));
  NEAP_CO_TRY(co_await set.Put({item.key, item.score}, old));
  co_return !old;
}

Task<Result<bool>> Add(Stream& stream, const PayloadItem& item) {
  NEAP_CO_LET(const bool was_there, co_await stream.Put(item.key, item.value));
  co_return !was_there;
}

template <class Kind>
Task<Result<>> Fill(Call& call, PayloadReader& reader, std::span<const PayloadItem> items) {
  Kind collection(call.transaction, {call.family, call.key()}, reader.type());
  while (!items.empty()) {
    for (const PayloadItem& item : items) {
      NEAP_CO_LET(const bool is_new, co_await Add(collection, item));
      if (!is_new) co_return BadPayload();
    }
    NEAP_CO_LET(items, co_await reader.Next(call.meter));
  }
  if constexpr (std::is_same_v<Kind, Table>) {
    co_return collection.Save();
  } else {
    co_return co_await collection.Save();
  }
}

// The key is absent.
Task<Result<>> Store(Call& call, std::string_view payload, std::optional<engine::Expiry> expiry) {
  Meter::Loan memory(call.meter);
  NEAP_CO_TRY(memory.Resize(PayloadReader::MemoryBytes(payload)));
  call.meter.Spend(payload.size());
  PayloadReader reader(payload);
  NEAP_CO_LET(const std::span<const PayloadItem> items, co_await reader.Next(call.meter));
  if (items.empty()) co_return BadPayload();
  switch (reader.type()) {
    case Type::kString:
      call.Put(call.key(), items.front().key, expiry);
      NEAP_CO_TRY(co_await reader.Next(call.meter));
      co_return {};
    case Type::kList:
      NEAP_CO_TRY(co_await Fill<Tree>(call, reader, items));
      break;
    case Type::kSortedSet:
      NEAP_CO_TRY(co_await Fill<SortedSet>(call, reader, items));
      break;
    case Type::kStream:
      NEAP_CO_TRY(co_await Fill<Stream>(call, reader, items));
      break;
    default:
      NEAP_CO_TRY(co_await Fill<Table>(call, reader, items));
  }
  if (!expiry) co_return {};
  NEAP_CO_LET(const Found stored, co_await call.Get(call.key()));
  if (stored) call.SetExpiry(call.key(), *stored, expiry);
  co_return {};
}

struct RestoreOptions {
  bool replaces = false;
  TimeUnit unit = kMilliseconds;
};

// Nothing is evicted here, so IDLETIME and FREQ are only checked.
Result<RestoreOptions> ParseOptions(Args words) {
  RestoreOptions options;
  bool has_idle_time = false;
  bool has_frequency = false;
  for (std::size_t i = 0; i < words.size(); ++i) {
    const bool has_more = i + 1 < words.size();
    if (IsWord(words[i], "replace")) {
      options.replaces = true;
    } else if (IsWord(words[i], "absttl")) {
      options.unit = kUnixMilliseconds;
    } else if (IsWord(words[i], "idletime") && has_more && !has_frequency) {
      NEAP_LET(const std::int64_t seconds, ToInteger(words[++i]));
      if (seconds < 0) return Refusal("ERR Invalid IDLETIME value, must be >= 0");
      has_idle_time = true;
    } else if (IsWord(words[i], "freq") && has_more && !has_idle_time) {
      NEAP_LET(const std::int64_t frequency, ToInteger(words[++i]));
      if (frequency < 0 || frequency > UINT8_MAX)
        return Refusal("ERR Invalid FREQ value, must be >= 0 and <= 255");
      has_frequency = true;
    } else {
      return SyntaxError();
    }
  }
  return options;
}

Result<std::optional<engine::Expiry>> ParseExpiry(Call& call, TimeUnit unit) {
  NEAP_LET(const std::int64_t amount, ToInteger(call.args[2]));
  if (amount < 0) return Refusal("ERR Invalid TTL value, must be >= 0");
  if (amount == 0) return std::nullopt;
  NEAP_LET(const engine::Expiry start, unit.from_now ? call.MovableLifeStart() : engine::Expiry());
  const std::optional<engine::Expiry> expiry = unit.ToExpiry(amount, start);
  if (!expiry) return Refusal(InvalidExpiry(call));
  call.transaction.NoteExpiry(*expiry, unit.from_now);
  return expiry;
}

Task<Result<>> Restore(Call& call) {
  NEAP_CO_LET(const RestoreOptions options, ParseOptions(call.args.subspan(4)));
  NEAP_CO_LET(const Found old, co_await call.Get(call.key()));
  if (old && !options.replaces) co_return Refusal("BUSYKEY Target key name already exists.");
  NEAP_CO_LET(const auto expiry, ParseExpiry(call, options.unit));
  if (!rdb::IsSoundPayload(call.args[3]))
    co_return Refusal("ERR DUMP payload version or checksum are wrong");
  if (old) call.Delete(call.key(), *old);
  NEAP_CO_TRY(co_await Store(call, call.args[3], expiry));
  call.reply.Ok();
  co_return {};
}

}  // namespace

std::span<const DataCommand> DumpCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"dump", 2, Access::kRead, Keys::kFirst}, Dump},
      {{"restore", -4, Access::kGrow, Keys::kFirst}, Restore},
      // What MIGRATE sends from a node of a cluster.
      {{"restore-asking", -4, Access::kGrow, Keys::kFirst}, Restore},
      {{"sync", 1, Access::kRead}, Sync, DataCommand::kNotInScript},
      {{"replconf", -1, Access::kRead}, ConfigureSync, DataCommand::kNotInScript},
      {{"psync", -3, Access::kRead}, RefuseReplica, DataCommand::kNotInScript},
  });
  return kCommands;
}

}  // namespace neap::redis
