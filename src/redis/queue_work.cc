#include "redis/queue_work.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace neap::redis {
namespace {

using engine::QueueWork;

// A trim takes nothing: producers use it to cap a list.
constexpr auto kListPops =
    std::to_array<std::string_view>({"lpop", "rpop", "blpop", "brpop", "lmpop", "blmpop"});
constexpr auto kOtherTakes = std::to_array<std::string_view>(
    {"lmove", "blmove", "rpoplpush", "brpoplpush", "lrem", "zrem", "zpopmin", "zpopmax", "bzpopmin",
     "bzpopmax", "zmpop", "bzmpop"});
constexpr auto kOtherPops = std::to_array<std::string_view>(
    {"zpopmin", "zpopmax", "bzpopmin", "bzpopmax", "zmpop", "bzmpop", "spop", "getdel", "hgetdel"});
constexpr auto kFieldSetters = std::to_array<std::string_view>({"hset", "hmset", "hsetnx"});
constexpr auto kQueueAdders = std::to_array<std::string_view>(
    {"zadd", "zincrby", "lpush", "rpush", "lpushx", "rpushx", "linsert"});

// In these RQ's and Celery's workers register, take turns at upkeep, and answer each other. They
// take no job without that, and only the names tell such writes from a producer's.
constexpr auto kRqWorkerKeys =
    std::to_array<std::string_view>({"rq:worker", "rq:clean_registries:", "rq:scheduler-lock:"});
bool IsWorkersKey(std::string_view key) {
  // Celery can put a prefix before all of its keys.
  return std::ranges::any_of(kRqWorkerKeys, [key](auto start) { return key.starts_with(start); }) ||
         key.ends_with("unacked_mutex") || key.ends_with(".pidbox") ||
         key.ends_with("_kombu.binding.celeryev");
}

// Celery's workers declare these as they start, and its producers use them too.
bool IsBinding(std::string_view key) {
  return key.substr(0, kKiB).find("_kombu.binding.") != std::string_view::npos;
}

// In this Celery's workers record their jobs, and acknowledge them.
bool IsJobIndex(std::string_view key) { return key.ends_with("unacked_index"); }

bool IsAmong(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

std::uint64_t NameChecksum(std::string_view name) {
  return Checksum(name.substr(0, kKiB), name.size());
}

// A producer may remove an entry only to add it again, or the other way round.
void NoteQueue(QueueWork& work, std::string_view key, bool adds) {
  const auto checksum = static_cast<std::uint32_t>(NameChecksum(key) | 1);
  const auto queue = std::ranges::find_if(work.queues, [checksum](const QueueWork::Queue& seen) {
    return seen.key == checksum || seen.key == 0;
  });
  if (queue == work.queues.end()) {
    work.takes = work.takes || !adds;
    return;
  }
  *queue = {checksum, queue->added_to || adds};
  work.takes = std::ranges::any_of(
      work.queues, [](const QueueWork::Queue& seen) { return seen.key != 0 && !seen.added_to; });
}

void NoteGrowth(QueueWork& work, std::string_view name, Args args) {
  if (IsAmong(kQueueAdders, name)) NoteQueue(work, args[1], /*adds=*/true);
  if (name == "zadd" || name == "zincrby") {
    work.added |= QueueWork::kSortedSet;
    work.member = NameChecksum(args.back());
  } else if (IsAmong(kFieldSetters, name)) {
    work.added |= QueueWork::kHash;
    work.field = NameChecksum(args[2]);
  } else if (name.starts_with("hincrby")) {
    work.added |= QueueWork::kHash;
  } else if (!name.starts_with("eval")) {  // A script is judged by the commands that it calls.
    work.added |= QueueWork::kOther;
  }
}

// The reply may also name one of the lists.
std::size_t PoppedBytes(const Call& call) {
  const std::size_t reply_bytes = call.reply.position() - call.reply_start;
  if (IsWord(call.args[0], "lpop") || IsWord(call.args[0], "rpop")) return reply_bytes;
  const std::size_t name_bytes = std::ranges::max(call.args, {}, &std::string_view::size).size();
  return std::max(reply_bytes, name_bytes + 1) - name_bytes;
}

// Of a command that has written. One that replies with data has taken that, unless it stores.
bool NeedsClient(const Call& call, const Signature& signature) {
  if (signature.access == Access::kGrow && !signature.name.starts_with("eval")) return false;
  return HasDataInReply(call);
}

bool IsSetup(std::string_view name, Args args) {
  if (name == "script") return IsWord(args[1], "load");
  return name == "xgroup" && (IsWord(args[1], "create") || IsWord(args[1], "createconsumer"));
}

// Whether any step uses a worker's key. Absent if a worker that holds a job would not send these.
std::optional<bool> NamesWorkersKey(Decoder& decoder) {
  constexpr int kMostSteps = 32;
  bool workers = false;
  Step step;
  for (int steps = 0; !decoder.rest().empty(); ++steps) {
    decoder.Get(step);
    if (decoder.failed() || steps == kMostSteps) return std::nullopt;
    if (step.args.size() < 2) continue;
    if (step.args[0] == kAwaitStep) return std::nullopt;  // It has no job yet.
    if (step.args[0] != kBlockStep) {
      workers = workers || IsWorkersKey(step.args[1]) || IsJobIndex(step.args[1]);
      continue;
    }
    const Bytes block(nullptr, step.args.back());
    for (Decoder inner(block); !inner.rest().empty(); ++steps) {
      inner.Get(step);
      if (inner.failed() || steps + 1 == kMostSteps) return std::nullopt;
      workers = workers ||
                (step.args.size() > 1 && (IsWorkersKey(step.args[1]) || IsJobIndex(step.args[1])));
    }
  }
  return workers;
}

// So may a script, or a block that reads and then removes.
bool AnyPops(Decoder& decoder, bool in_block) {
  bool has_read = false;
  for (Step step; !decoder.rest().empty();) {
    decoder.Get(step);
    if (decoder.failed() || step.args.empty()) return false;
    if (step.args[0] == kBlockStep && !in_block) {
      const Bytes block(nullptr, step.args.back());
      if (Decoder inner(block); AnyPops(inner, /*in_block=*/true)) return true;
    } else if (const DataCommand* const command = DataCommands().Find(step.args[0])) {
      const std::string_view name = command->signature.name;
      const Access access = command->signature.access;
      if (IsAmong(kListPops, name) || IsAmong(kOtherPops, name)) return true;
      if (name == "eval" || name == "evalsha") return true;
      if (has_read && (access == Access::kShrink || access == Access::kRestate)) return true;
      has_read = has_read || (in_block && access == Access::kRead);
    }
  }
  return false;
}

}  // namespace

bool HasDataInReply(const Call& call) {
  // Numbers and nulls are no data, even in an array. No line that comes before a string is a part
  // of one.
  for (std::string_view rest = call.reply.From(call.reply_start); !rest.empty();) {
    if (rest.starts_with('=') || (rest.starts_with('$') && !rest.starts_with("$-"))) return true;
    rest.remove_prefix(std::min(rest.find('\n'), rest.size() - 1) + 1);
  }
  return false;
}

bool HasPop(const Batch& batch) {
  Decoder decoder(batch.commands);
  const bool block = decoder.Take<Header>().block_steps.has_value();
  return AnyPops(decoder, block);
}

void NoteShortBlock(Call& call) {
  QueueWork* const work = call.transaction.queue_work();
  if (work == nullptr || call.transaction.written_bytes() == call.written_before) return;
  work->pipelined = work->pipelined || call.written_before > 0;
}

void NoteQueueWork(Call& call, const Signature& signature) {
  if (signature.access < Access::kShrink) return;
  QueueWork* const work = call.transaction.queue_work();
  if (work == nullptr || call.transaction.written_bytes() == call.written_before) return;
  work->needs_client = work->needs_client || NeedsClient(call, signature);
  if (signature.access == Access::kShrink) return;
  work->pipelined = work->pipelined || call.may_be_left;
  const std::string_view name = signature.name;
  const std::string_view key = call.args.size() > 1 ? call.args[1] : "";
  const bool by_worker = IsWorkersKey(key) || IsBinding(key);
  work->by_worker = work->by_worker || by_worker || IsJobIndex(key);
  if (signature.access == Access::kGrow && !by_worker) {
    NoteGrowth(*work, name, call.args);
  } else if (IsAmong(kListPops, name)) {
    NoteQueue(*work, call.args[1], /*adds=*/false);
    if (!call.in_script) work->popped_bytes += PoppedBytes(call);
  } else if (IsAmong(kOtherTakes, name)) {
    NoteQueue(*work, call.args[1], /*adds=*/false);
  } else if (signature.access == Access::kGrow || IsSetup(name, call.args)) {
    work->added |= QueueWork::kSetup;
  }
}

bool IsJobQueue(std::string_view key) {
  // Celery names a list for each priority so.
  return key.starts_with("rq:queue:") ||
         key.substr(0, kKiB).find("\x06\x16") != std::string_view::npos;
}

bool IsWorkers(const Batch& batch, bool from_worker) {
  Decoder decoder(batch.commands);
  std::ignore = decoder.Take<Header>();
  const std::optional<bool> named = NamesWorkersKey(decoder);
  // A script may be what stopped the primary.
  return named && (*named || from_worker) && !HasScript(batch);
}

void NoteNewData(Call& call) {
  if (QueueWork* const work = call.transaction.queue_work()) work->added |= QueueWork::kOther;
}

}  // namespace neap::redis
