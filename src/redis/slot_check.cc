#include "redis/slot_check.h"

#include "redis/destination.h"
#include "redis/script/flushes.h"
#include "redis/slot_counts.h"

namespace neap::redis {
namespace {

// Whether it concerns what every partition has a part of, though it uses none of the tenant's
// ranges.
bool Spans(const Signature& signature, Args args, Within within) {
  if (signature.keys != Keys::kNone) return false;
  if (signature.name == "pubsub") return within != Within::kPipeline;
  if (signature.name == kFindScriptStep || signature.name == kFlushScriptsStep) return true;
  return signature.name == "script" && (within == Within::kPipeline || !IsWord(args[1], "load"));
}

void UseNamedKeys(const Signature& signature, Args args, engine::SlotUse& use) {
  // Their signatures give the ends of the range as keys.
  if (signature.name == "range" || signature.name == "delrange") {
    use.ranged = true;
    return;
  }
  if (signature.keys != Keys::kNone) {
    const auto [first, last, step] = signature.key_positions();
    const std::size_t end = (last < 0 ? args.size() : 0) + last + 1;
    for (std::size_t i = first; i < end && !use.several; i += step) use.AddKey(args[i]);
  }
  for (const std::string_view key : CountedKeys(signature, args)) use.AddKey(key);
}

Result<> Judge(Call& call, bool atomic) {
  const engine::SlotUse& use = *call.transaction.slot_use();
  const SlotSet& owned = *call.transaction.slots();
  Footer& footer = call.footer;
  footer.foreign_slot.reset();
  footer.other_slots = false;
  const auto refuse = [&call](std::string_view error) {
    call.past_limit = true;
    return Refusal(error);
  };
  if (use.ranged && !atomic) {
    if (owned.Count() == (call.header.slots == 0 ? kHashSlots : call.header.slots)) return {};
    footer.other_slots = true;
    return refuse(fmt::format("{} it has been split", kResendError));
  }
  if (use.ranged || use.several) {
    footer.missing_script.reset();
    return refuse("CROSSSLOT Keys in request don't hash to the same slot");
  }
  if (use.first && !owned.Contains(*use.first)) {
    footer.foreign_slot = use.first;
    return refuse(ForeignSlotError(*use.first));
  }
  if (footer.missing_script) return refuse(fmt::format("{} it lacks the script", kResendError));
  return {};
}

}  // namespace

Task<Result<>> RunInSlot(const DataCommand& command, Call& call, Within within) {
  const Signature& signature = command.signature;
  const bool atomic = within != Within::kPipeline || signature.name.starts_with("eval") ||
                      signature.name == kBlockStep;
  if (within == Within::kPipeline) call.transaction.RestartSlotUse();
  UseNamedKeys(signature, call.args, *call.transaction.slot_use());
  if (Spans(signature, call.args, within)) call.transaction.slot_use()->ranged = true;
  Result<> judged = Judge(call, atomic);
  if (judged) {
    Result<> ran = co_await command.run(call);
    if (!ran && ran.error().kind != ErrorKind::kInvalid) co_return ran;
    judged = Judge(call, atomic);
    if (judged) {
      const std::optional<HashSlot> slot = call.transaction.slot_use()->first;
      if (call.venue.slot_counts != nullptr && slot) call.venue.slot_counts->Add(*slot);
      co_return ran;
    }
  }
  call.footer.blocked.reset();
  call.out_of_room = false;
  if (signature.name == kMarkStep) call.footer.aborted = true;
  co_return judged;
}

Result<> CheckSlotsOfBlock(Call& call) { return Judge(call, /*atomic=*/true); }

BlockInSlot::BlockInSlot(Call& call, const Header& header)
    : call_(call),
      reply_start_(call.reply.position()),
      written_before_(call.transaction.written_bytes()) {
  call.transaction.RestartSlotUse();
  for (const WatchedKey& watched : header.watched) call.transaction.slot_use()->AddKey(watched.key);
}

void BlockInSlot::End() {
  const Result<> judged = CheckSlotsOfBlock(call_);
  if (judged) return;
  call_.transaction.Undo(written_before_);
  call_.reply.Rewind(reply_start_);
  call_.reply.Error(judged.error().message);
  call_.footer.published.clear();
  call_.footer.aborted = true;
}

}  // namespace neap::redis
