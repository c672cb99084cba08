#include "redis/spanning.h"

#include "base/codec.h"
#include "base/rare.h"
#include "redis/arguments.h"
#include "redis/blocking.h"
#include "redis/fan_out.h"
#include "redis/listed_slots.h"
#include "redis/merged_listing.h"
#include "redis/reply_reader.h"
#include "redis/script/flushes.h"
#include "redis/session.h"

namespace neap::redis {
namespace {

// A page ends where the first partition's part of it does, and the others' further keys are read
// again. With fewer keys from each, most would be.
constexpr std::size_t kLeastScannedKeys = 16;

// One partition's answer.
struct Part {
  Bytes reply;
  Footer footer;
};

// Runs one step once for each of some slots.
class Coverage {
 public:
  // It is given one part at a time, and no error.
  using Taker = std::function<Task<Result<>>(Part)>;

  Coverage(Session& session, Step step, Access access, std::size_t room_bytes, bool repeat)
      : session_(session),
        step_(std::move(step)),
        access_(access),
        room_bytes_(room_bytes),
        repeat_(repeat) {}

  // If a partition replies with an error, it ends early, and refusal() has that.
  Task<Result<>> Run(SlotSet wanted, Taker take);

  [[nodiscard]] Session& session() const { return session_; }
  [[nodiscard]] Step& step() { return step_; }
  [[nodiscard]] std::size_t room_bytes() const { return room_bytes_; }
  [[nodiscard]] std::string& refusal() { return refusal_; }

 private:
  [[nodiscard]] std::size_t RequestBytes() const;
  Task<Result<>> AskAll(const SlotSet& wanted, const Taker& take);
  Task<Result<>> Ask(const SlotMap& map, PartitionIndex partition, std::size_t room_bytes,
                     const Taker& take);

  Session& session_;
  Step step_;
  Access access_;
  std::size_t room_bytes_;
  bool repeat_;
  bool begun_ = false;
  SlotSet covered_;
  std::string refusal_;
  Semaphore taking_{1};
};

Task<Result<>> Coverage::Run(SlotSet wanted, Taker take) {
  covered_ = {};
  for (MapWait wait(session_);;) {
    Result<> asked = co_await AskAll(wanted, take);
    if (asked && (!refusal_.empty() || covered_.Count() == wanted.Count())) co_return {};
    if (asked) {
      Rare<"redis: a command for all partitions meets a split">();
      asked = co_await wait.Refresh();
    }
    if (asked) continue;
    if (access_ <= Access::kRead || covered_.ranges.empty()) co_return asked;
    co_return Fail(ErrorKind::kUnknown, "only some partitions are known to have done it: {}",
                   asked.error().message);
  }
}

std::size_t Coverage::RequestBytes() const {
  constexpr std::size_t kLengthBytes = 16;  // In the request, and in its list of words.
  std::size_t bytes = 0;
  for (const std::string_view word : step_.args) bytes += word.size() + kLengthBytes;
  return bytes;
}

Task<Result<>> Coverage::AskAll(const SlotSet& wanted, const Taker& take) {
  const std::shared_ptr<const SlotMap> map = session_.tenant->map();
  std::vector<PartitionIndex> left;
  for (PartitionIndex partition = 0; partition < map->slots().size(); ++partition) {
    const std::vector<SlotRange>& ranges = map->slots()[partition].ranges;
    if (!ranges.empty() && wanted.Contains(ranges[0].first) && !covered_.Contains(ranges[0].first))
      left.push_back(partition);
  }
  // They share the room. Those that need more then take turns with all of it.
  std::vector<PartitionIndex> large;
  std::optional<Error> doubt;
  const auto ask = [&](std::size_t i) -> Task<Result<>> {
    Result<> asked = co_await Ask(*map, left[i], std::max(room_bytes_ / left.size(), kKiB), take);
    if (!asked && asked.error().kind == ErrorKind::kUnknown) doubt = asked.error();
    if (asked || asked.error().message != kNeedsRoom || left.size() == 1) co_return asked;
    large.push_back(left[i]);
    co_return {};
  };
  const Result<> asked = co_await FanOut(
      session_, {left.size(), RequestBytes(), /*begun=*/std::exchange(begun_, true)}, ask);
  if (!asked) co_return Failure(doubt.value_or(asked.error()));
  for (const PartitionIndex partition : large)
    NEAP_CO_TRY(co_await Ask(*map, partition, room_bytes_, take));
  co_return {};
}

Task<Result<>> Coverage::Ask(const SlotMap& map, PartitionIndex partition, std::size_t room_bytes,
                             const Taker& take) {
  const Header header{
      .protocol = session_.profile.protocol,
      .room_bytes = room_bytes,
      .partition = partition,
      .slots = static_cast<std::uint32_t>(map.slots()[partition].Count() % kHashSlots)};
  std::vector<std::string_view> words = step_.args;
  std::string reply;
  Footer footer;
  // A count takes a request for each of its pages.
  for (engine::Tally tally; refusal_.empty(); words[1] = *tally.next) {
    PendingBatch steps;
    if (RequestBytes() < kGradualBytes) {
      steps.Add(access_, step_.family, words);
    } else {
      tenancy::Pace pace(session_.seat.pace.line());
      const Breather breathe = [&pace](std::size_t bytes) { return pace.Breathe(bytes); };
      co_await steps.AddGradually(access_, step_.family, words, breathe);
    }
    const Sending sending{.repeat = std::exchange(repeat_, true)};
    NEAP_CO_LET(footer, co_await RunInPartition(session_, steps, header, sending, reply));
    if (footer.must_resend()) co_return {};
    tally.Add(footer.tally);
    footer.tally = tally;
    if (!tally.next) break;
  }
  const Semaphore::Permit turn = co_await taking_.Acquire();
  if (reply.starts_with('-')) refusal_ = reply;
  if (!refusal_.empty()) co_return {};
  covered_ = covered_.With(map.slots()[partition]);
  co_return co_await take({Bytes(std::move(reply)), std::move(footer)});
}

// ---- How each command's parts make one reply. None writes it if there is a refusal.

// Each partition gives the same reply, or a tally.
Task<Result<>> RunAlike(Coverage& coverage, SlotSet slots, Footer& footer) {
  Bytes reply;
  const auto take = [&](Part part) -> Task<Result<>> {
    reply = std::move(part.reply);
    footer.tally.Add(part.footer.tally);
    const std::vector<engine::Tally>& families = part.footer.families;
    footer.families.resize(std::max(footer.families.size(), families.size()));
    for (std::size_t i = 0; i < families.size(); ++i) footer.families[i].Add(families[i]);
    co_return {};
  };
  NEAP_CO_TRY(co_await coverage.Run(std::move(slots), take));
  if (coverage.refusal().empty()) coverage.session().reply().Raw(reply.view());
  co_return {};
}

// Keeps the first reply that is not a null, or else a null.
Task<Result<>> FindAny(Coverage& coverage, SlotSet slots, Bytes& reply) {
  const auto take = [&](Part part) -> Task<Result<>> {
    if (reply.empty() || IsNullReply(reply.view())) reply = std::move(part.reply);
    co_return {};
  };
  co_return co_await coverage.Run(std::move(slots), take);
}

Task<Result<>> PickKey(Coverage& coverage, SlotSet slots) {
  Session& session = coverage.session();
  const std::shared_ptr<const SlotMap> map = session.tenant->map();
  const auto slot = static_cast<HashSlot>(session.commons.runtime.random().Below(kHashSlots));
  Bytes reply;
  if (slots.Contains(slot))
    NEAP_CO_TRY(co_await FindAny(coverage, map->slots()[map->OwnerOf(slot)], reply));
  if (reply.empty() || IsNullReply(reply.view()))
    NEAP_CO_TRY(co_await FindAny(coverage, std::move(slots), reply));
  if (!coverage.refusal().empty()) co_return {};
  reply.empty() ? session.reply().Null() : session.reply().Raw(reply.view());
  co_return {};
}

// One that any partition has will be copied to where it is needed.
Task<Result<>> FindScripts(Coverage& coverage) {
  std::vector<bool> found(coverage.step().args.size() - 2);
  const auto take = [&](Part part) -> Task<Result<>> {
    std::string_view rest = part.reply.view();
    TakeNumber(rest);
    for (auto&& each : found) each = TakeNumber(rest) > 0 || each;
    co_return {};
  };
  NEAP_CO_TRY(co_await coverage.Run(SlotSet::All(), take));
  if (!coverage.refusal().empty()) co_return {};
  Writer reply = coverage.session().reply();
  reply.Array(found.size());
  for (const bool each : found) reply.Integer(each ? 1 : 0);
  co_return {};
}

// The first partition numbers the flush. See script/flushes.h.
Task<Result<>> FlushScripts(Coverage& coverage, Footer& footer) {
  Session& session = coverage.session();
  std::int64_t number = 0;
  const auto take = [&](Part part) -> Task<Result<>> {
    std::string_view rest = part.reply.view();
    number = std::max<std::int64_t>(number, TakeNumber(rest));
    co_return {};
  };
  coverage.step().args = {kFlushScriptsStep};
  NEAP_CO_TRY(co_await coverage.Run(session.tenant->map()->slots().front(), take));
  if (!coverage.refusal().empty()) co_return {};
  const std::string flush = std::to_string(number);
  coverage.step().args.push_back(flush);
  const Result<> flushed = co_await RunAlike(coverage, SlotSet::All(), footer);
  if (flushed || flushed.error().kind == ErrorKind::kUnknown) co_return flushed;
  co_return Fail(ErrorKind::kUnknown, "only some partitions are known to have done it: {}",
                 flushed.error().message);
}

Breather BreatherOf(Session& session) {
  return [&session](std::size_t bytes) { return session.seat.pace.Breathe(bytes); };
}

Task<Result<>> Collect(Coverage& coverage, SlotSet slots, MergedListing& listing) {
  const Breather breathe = BreatherOf(coverage.session());
  const bool paged = coverage.step().args[0] == kScanStep;
  const auto take = [&](Part part) -> Task<Result<>> {
    std::string_view items = part.reply.view();
    TakeNumber(items);
    if (paged) {
      TakeBulk(items);
      TakeNumber(items);
    }
    std::optional<std::string> next;
    for (Bookmark& bookmark : part.footer.bookmarks) next = std::move(bookmark.next_key);
    listing.Add(part.reply.Share(items), std::move(next));
    if (listing.size_bytes() > coverage.room_bytes()) co_await listing.Merge(breathe);
    if (listing.size_bytes() <= coverage.room_bytes()) co_return {};
    if (coverage.room_bytes() < kMaxMessageBytes) co_return Fail(ErrorKind::kInvalid, kNeedsRoom);
    Writer(coverage.refusal(), Protocol::kResp2).Error(ReplyTooLarge());
    co_return {};
  };
  NEAP_CO_TRY(co_await coverage.Run(std::move(slots), take));
  if (coverage.refusal().empty()) co_await listing.Merge(breathe);
  co_return {};
}

Task<> ReplyWith(Session& session, const MergedListing& listing) {
  session.reply().Array(listing.size());
  co_await AppendGradually(session.out.text(), listing.items(), BreatherOf(session));
}

Task<Result<>> List(Coverage& coverage, SlotSet slots, MergedListing::Options options) {
  MergedListing listing(options);
  NEAP_CO_TRY(co_await Collect(coverage, std::move(slots), listing));
  if (coverage.refusal().empty()) co_await ReplyWith(coverage.session(), listing);
  co_return {};
}

// Every page comes from all partitions. So keys come in order, and a cursor is just a key, which
// means the same after a split.
Task<Result<>> ScanPage(Coverage& coverage, SlotSet slots, Footer& footer) {
  Session& session = coverage.session();
  std::vector<std::string_view>& words = coverage.step().args;
  const std::size_t partitions = session.tenant->map()->slots().size() * slots.Count() / kHashSlots;
  std::string count;
  if (const auto options = ParseScanOptions(Args(words).subspan(3), /*takes_type=*/true)) {
    count = std::to_string(std::max(options->count / std::max<std::size_t>(partitions, 1),
                                    std::min(options->count, kLeastScannedKeys)));
    words.insert(words.end(), {"count", count});
  }
  MergedListing listing({.page_bytes = std::min(kTurnBytes, coverage.room_bytes() / 4 * 3)});
  NEAP_CO_TRY(co_await Collect(coverage, slots, listing));
  if (!coverage.refusal().empty()) co_return {};

  std::uint64_t cursor = 0;
  if (const std::optional<std::string>& next = listing.next()) {
    cursor = session.commons.backend.cursors().Draw();
    Bookmark& bookmark = footer.bookmarks.emplace_back(cursor, coverage.step().family, *next,
                                                       ParseInteger(words[1]).value_or(0));
    if (slots.Count() < kHashSlots) {
      bookmark.slots = std::move(slots);
    } else if (session.commons.runtime.format() >= Format::kV6) {
      NEAP_CO_TRY(
          co_await RunAside(*session.tenant, Access::kRead, kSaveCursorStep, Encode(bookmark)));
    }
  }
  session.reply().Array(2);
  session.reply().Bulk(std::to_string(cursor));
  co_await ReplyWith(session, listing);
  co_return {};
}

Task<Result<>> Combine(Coverage& coverage, const SlotSet& listed, Footer& footer) {
  const Args args = coverage.step().args;
  if (args[0] == kScanStep) return ScanPage(coverage, listed, footer);
  if (args[0] == kCountStep || args[0] == kCountFamiliesStep)
    return RunAlike(coverage, listed, footer);
  if (IsWord(args[0], "keys")) return List(coverage, listed, {});
  if (IsWord(args[0], "randomkey")) return PickKey(coverage, listed);
  if (IsWord(args[0], "range")) {
    const std::size_t limit = args.size() == 5 ? ParseInteger(args[4]).value_or(0) : SIZE_MAX;
    return List(coverage, SlotSet::All(), {.with_values = true, .limit = limit});
  }
  if (IsWord(args[0], "script") && IsWord(args[1], "exists")) return FindScripts(coverage);
  if (IsWord(args[0], "script") && IsWord(args[1], "flush") && IsFlushMode(args.subspan(2)) &&
      coverage.session().commons.runtime.format() >= Format::kV7) {
    return FlushScripts(coverage, footer);
  }
  return RunAlike(coverage, SlotSet::All(), footer);
}

}  // namespace

Task<Result<Footer>> RunSpanning(Session& session, const Header& header, Sending sending) {
  const Bytes encoded(nullptr, session.batch.encoded_steps());
  Coverage coverage(session, Decoder(encoded).Take<Step>(), session.batch.access(),
                    header.room_bytes, sending.repeat);
  Footer footer{.steps_done = 1};
  NEAP_CO_LET(const SlotSet listed, co_await ListedSlots(session, coverage.step().args[0]));
  NEAP_CO_TRY(co_await Combine(coverage, listed, footer));
  session.reply().Raw(coverage.refusal());
  co_return footer;
}

Task<Result<std::optional<std::string>>> FindScript(Session& session, std::string sha,
                                                    std::string flush) {
  Step step{0, {kFindScriptStep, sha}};
  if (!flush.empty()) step.args.push_back(flush);
  Coverage coverage(session, std::move(step), Access::kRead, 2 * kMaxScriptBytes, /*repeat=*/true);
  // One that has it need not wait for one that is silent.
  const Promise<Result<>> found;
  Bytes reply;
  const auto take = [&](Part part) -> Task<Result<>> {
    if (IsNullReply(part.reply.view())) co_return {};
    reply = std::move(part.reply);
    found.Set({});
    co_return {};
  };
  const Result<> searched = co_await WhenEither(coverage.Run(SlotSet::All(), take), found.Get());
  std::string_view rest = reply.view();
  if (!rest.empty()) co_return std::string(TakeBulk(rest));
  if (searched && coverage.refusal().empty()) co_return std::nullopt;
  co_return Fail(ErrorKind::kUnavailable, "a partition that may have the script is silent: {}",
                 searched ? "it refused to look" : searched.error().message);
}

}  // namespace neap::redis
