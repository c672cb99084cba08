#include "redis/lanes.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/rare.h"
#include "engine/quota.h"
#include "redis/reply_reader.h"
#include "redis/session.h"

namespace neap::redis {

Task<> Lanes::Advance() {
  PendingBatch& batch = session_.batch;
  if (items_.empty()) Plan();
  NEAP_CHECK(items_.size() == batch.size());
  Deliver();
  if (items_.empty()) co_return;

  const std::shared_ptr<const SlotMap> map = session_.tenant->map();
  const std::size_t stretch = Stretch(*map);
  std::vector<Lane> lanes;
  if (stretch < items_.size() && !HoldsUpOthers(items_[stretch]) && !HoldsUpOthers(items_[0]) &&
      !items_[0].alone && !batch.isolated()) {
    lanes = Divide(*map);
  }
  if (const std::size_t room_bytes = ClaimRoom(lanes); !lanes.empty()) {
    co_await RunSideBySide(lanes, room_bytes);
  } else {
    batch.Confine(stretch);
    co_await session_.TryBatch();
    items_.erase(items_.begin(), items_.end() - static_cast<std::ptrdiff_t>(batch.size()));
  }
  Deliver();
}

void Lanes::Plan() {
  const Bytes encoded(nullptr, session_.batch.encoded_steps());
  Decoder decoder(encoded);
  items_.reserve(session_.batch.size());
  for (Step step; !decoder.rest().empty();) {
    const std::size_t left_bytes = decoder.rest().size();
    decoder.Get(step);
    // A lane has a copy of its steps.
    items_.push_back({.alone = left_bytes - decoder.rest().size() > kTurnBytes});
    if (step.args[0] != kReplyStep) items_.back().to = DestinationOf(step.args);
  }
}

bool Lanes::HoldsUpOthers(const Item& item) {
  return item.to && item.to->kind != Destination::Kind::kSlot;
}

std::size_t Lanes::Stretch(const SlotMap& map) const {
  const Destination first = items_.front().to.value_or(Destination{});
  if (first.kind == Destination::Kind::kAll) return 1;
  const PartitionIndex partition = map.OwnerOf(first.slot);
  const auto apart = [&](const Item& item) {
    return item.reply ||
           (item.to && (item.to->kind != first.kind || map.OwnerOf(item.to->slot) != partition));
  };
  return std::ranges::find_if(items_, apart) - items_.begin();
}

std::vector<Lanes::Lane> Lanes::Divide(const SlotMap& map) const {
  std::vector<Lane> lanes;
  lanes.reserve(std::min(items_.size(), map.slots().size()));
  std::vector<Lane*> by_partition(map.slots().size());
  PendingBatch::Reader steps(session_.batch);
  for (std::size_t i = 0; i < items_.size() && !HoldsUpOthers(items_[i]); ++i) {
    const PendingBatch::Encoded step = steps.Next();
    const Item& item = items_[i];
    if (!item.to || item.reply) continue;
    const PartitionIndex partition = map.OwnerOf(item.to->slot);
    Lane*& lane = by_partition[partition];
    if (lane == nullptr) lane = &lanes.emplace_back(partition);
    lane->closed = lane->closed || item.alone;
    if (lane->closed) continue;
    lane->steps.Add(step);
    lane->items.push_back(i);
  }
  std::erase_if(lanes, [](const Lane& lane) { return lane.items.empty(); });
  return lanes;
}

std::size_t Lanes::ClaimRoom(std::vector<Lane>& lanes) {
  Buffer& replies = session_.seat.replies;
  for (; !lanes.empty(); lanes.resize(lanes.size() / 2)) {
    const std::size_t least = std::max(kUsualRoomBytes / lanes.size(), kGuaranteedBytes / 2);
    const std::size_t room_bytes =
        std::clamp(session_.expected_reply_bytes, least, kMaxMessageBytes);
    // A guess must not take the room that others know they need.
    const std::size_t guess = session_.unread_bytes() + (lanes.size() * room_bytes);
    if (guess <= replies.most_bytes() / 2 && replies.TryHold(guess)) return room_bytes;
  }
  return 0;
}

Task<> Lanes::RunSideBySide(std::vector<Lane>& lanes, std::size_t room_bytes) {
  Rare<"redis: a pipeline goes to its partitions side by side">();
  Session::Load load;
  for (const Lane& lane : lanes) {
    load.writes = load.writes || lane.steps.access() >= Access::kShrink;
    load.bytes += lane.steps.size_bytes();
  }
  if (session_.MustWaitToSend(load)) co_await session_.AwaitSending(load);
  const Uptime began = session_.commons.runtime.Now();
  std::vector<Task<std::size_t>> runs;
  runs.reserve(lanes.size());
  for (Lane& lane : lanes) runs.push_back(Run(lane, room_bytes));
  const std::size_t largest = std::ranges::max(co_await WhenAll(std::move(runs)));
  session_.NoteSent(load, began, /*answered=*/largest > 0);
  session_.ExpectReplies(largest);
  session_.seat.replies.Hold(session_.unread_bytes());
}

Task<std::size_t> Lanes::Run(Lane& lane, std::size_t room_bytes) {
  if (const auto address = session_.cluster_client ? co_await FindRedirect(session_, lane.partition)
                                                   : std::nullopt) {
    const std::size_t before = early_bytes_;
    for (const std::size_t item : lane.items)
      Answer(item, Bytes(MovedError(items_[item].to.value_or(Destination{}).slot, *address)));
    co_return early_bytes_ - before;
  }
  ++session_.commons.counters.batches;
  const Header header{
      .protocol = session_.profile.protocol, .room_bytes = room_bytes, .partition = lane.partition};
  std::string out;
  const Result<Footer> footer = co_await RunInPartition(session_, lane.steps, header, {}, out);
  if (!footer) {
    OnFailure(lane, footer.error());
    co_return 0;
  }
  const Bytes replies(std::move(out));
  std::string_view rest = replies.view();
  const std::size_t done = std::min<std::size_t>(footer->steps_done, lane.items.size());
  for (std::size_t i = 0; i < done; ++i) Answer(lane.items[i], replies.Share(TakeReply(rest)));
  if (done < lane.items.size() && (done == 0 || footer->must_resend()))
    items_[lane.items[done]].alone = true;
  co_return replies.size();
}

// The rules are those of Session::TryBatch.
void Lanes::OnFailure(const Lane& lane, const Error& error) {
  if (error.kind != ErrorKind::kUnknown &&
      (error.message == kNeedsRoom || engine::IsRefusalForSpace(error))) {
    items_[lane.items.front()].alone = true;
    return;
  }
  const Access most = lane.steps.access();
  std::string text;
  Writer(text, Protocol::kResp2).Error(session_.Explain(error, most >= Access::kShrink).message);
  const Bytes refusal(std::move(text));
  PendingBatch::Reader steps(lane.steps);
  for (const std::size_t item : lane.items) {
    if (steps.Next().access == most || error.kind == ErrorKind::kUnknown) Answer(item, refusal);
  }
}

void Lanes::Answer(std::size_t item, Bytes reply) {
  early_bytes_ += reply.size();
  items_[item].reply = std::move(reply);
}

void Lanes::Deliver() {
  std::string& out = session_.out.text();
  PendingBatch::Reader steps(session_.batch);
  auto item = items_.begin();
  for (; item != items_.end() && (item->reply || !item->to); ++item) {
    const Bytes step(nullptr, steps.Next().bytes);
    if (const std::optional<Bytes>& reply = item->reply) {
      out.append(reply->view());
      early_bytes_ -= reply->size();
    } else {
      out.append(Decoder(step).Take<Step>().args[1]);
    }
  }
  session_.batch.Drop(item - items_.begin());
  items_.erase(items_.begin(), item);
  if (items_.empty()) Recycle(items_);
}

}  // namespace neap::redis
