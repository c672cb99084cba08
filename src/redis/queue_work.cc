#include "redis/queue_work.h"

#include "base/checksum.h"

namespace neap::redis {
namespace {

using engine::QueueWork;

// A trim takes nothing: producers use it to cap a list.
constexpr auto kListPops =
    std::to_array<std::string_view>({"lpop", "rpop", "blpop", "brpop", "lmpop", "blmpop"});
constexpr auto kOtherTakes = std::to_array<std::string_view>(
    {"lmove", "blmove", "rpoplpush", "brpoplpush", "lrem", "zrem", "zpopmin", "zpopmax", "bzpopmin",
     "bzpopmax", "zmpop", "bzmpop"});
constexpr auto kFieldSetters = std::to_array<std::string_view>({"hset", "hmset", "hsetnx"});

bool IsAmong(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

std::uint64_t NameChecksum(std::string_view name) {
  return Checksum(name.substr(0, kKiB), name.size());
}

void NoteGrowth(QueueWork& work, std::string_view name, Args args) {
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

bool IsSetup(std::string_view name, Args args) {
  if (name == "script") return IsWord(args[1], "load");
  return name == "xgroup" && (IsWord(args[1], "create") || IsWord(args[1], "createconsumer"));
}

}  // namespace

void NoteQueueWork(Call& call, const Signature& signature) {
  if (signature.access < Access::kRestate) return;
  QueueWork* const work = call.transaction.queue_work();
  if (work == nullptr || call.transaction.written_bytes() == call.written_before) return;
  work->pipelined = work->pipelined || call.may_be_left;
  const std::string_view name = signature.name;
  if (signature.access == Access::kGrow) {
    NoteGrowth(*work, name, call.args);
  } else if (IsAmong(kListPops, name)) {
    work->takes = true;
    if (!call.in_script) work->popped_bytes += call.reply.position() - call.reply_start;
  } else if (IsAmong(kOtherTakes, name)) {
    work->takes = true;
  } else if (IsSetup(name, call.args)) {
    work->added |= QueueWork::kSetup;
  }
}

void NoteNewData(Call& call) {
  if (QueueWork* const work = call.transaction.queue_work()) work->added |= QueueWork::kOther;
}

}  // namespace neap::redis
