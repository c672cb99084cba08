// XGROUP and XINFO.
#include "redis/queue_work.h"
#include "redis/types/streams.h"

namespace neap::redis {
namespace {

Failure NoGroup(Args args) {
  return Fail(ErrorKind::kInvalid, "NOGROUP No such consumer group '{}' for key name '{}'",
              Excerpt(args[3]), Excerpt(args[2]));
}

Failure NoKey() {
  return Refusal(
      "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to "
      "use the MKSTREAM "
      "option to create an empty stream automatically.");
}

Failure Unknown(Args args) {
  return UnknownSubcommand(args, "XGROUP CREATE, SETID, DESTROY, CREATECONSUMER and DELCONSUMER");
}

Task<Result<>> SetGroup(Call& call, bool creates) {
  Stream::Group group;
  bool makes_stream = false;
  for (std::size_t i = 5; i < call.args.size(); ++i) {
    if (creates && IsWord(call.args[i], "mkstream")) {
      makes_stream = true;
    } else if (IsWord(call.args[i], "entriesread") && i + 1 < call.args.size()) {
      NEAP_CO_LET(const std::int64_t read, ToInteger(call.args[++i]));
      if (read < -1) co_return Refusal("ERR value for ENTRIESREAD must be positive or -1");
      group.read = read < 0 ? std::nullopt : std::optional<std::uint64_t>(read);
    } else {
      co_return Unknown(call.args);
    }
  }
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.args[2]));
  if (!stream.existed() && !makes_stream) co_return NoKey();
  const std::string key = Shelf::Groups().KeyOf(call.args[3]);
  NEAP_CO_LET(const auto old, co_await stream.Get<Stream::Group>(key));
  if (!old && !creates) co_return NoGroup(call.args);
  NEAP_CO_LET(const Stream::Summary summary, co_await stream.GetSummary());
  if (const std::string_view id = call.args[4]; !creates && (id == "-" || id == "+")) {
    group.last = id == "-" ? StreamId{} : StreamId::Greatest();
  } else {
    NEAP_CO_LET(group.last, id == "$" ? summary.last : ToId(id));
  }
  if (old && creates) co_return Refusal("BUSYGROUP Consumer Group name already exists");
  NEAP_CO_TRY(CheckName(call.args[3]));
  NEAP_CO_TRY(co_await stream.Put(key, Encode(group)));
  if (!stream.existed()) {
    NoteNewData(call);
    NEAP_CO_TRY(co_await stream.PutSummary(summary));
  }
  call.reply.Ok();
  co_return co_await stream.Save();
}

Task<Result<>> Group(Call& call) {
  const Args args = call.args;
  const auto is = [args](std::string_view name) { return IsWord(args[1], name); };
  if ((is("create") || is("setid")) && args.size() >= 5)
    co_return co_await SetGroup(call, is("create"));
  if (!(is("destroy") && args.size() == 4) &&
      !((is("createconsumer") || is("delconsumer")) && args.size() == 5)) {
    co_return Unknown(args);
  }
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, args[2]));
  if (!stream.existed()) co_return NoKey();
  NEAP_CO_LET(const auto group, co_await stream.Get<Stream::Group>(Shelf::Groups().KeyOf(args[3])));
  std::uint64_t count = 0;
  if (is("destroy")) {
    NEAP_CO_LET(count, co_await stream.RemoveGroup(args[3]));
  } else if (!group) {
    co_return NoGroup(args);
  } else if (is("delconsumer")) {
    NEAP_CO_LET(count, co_await stream.RemoveConsumer(args[3], args[4]));
  } else {
    NEAP_CO_LET(const auto old,
                co_await stream.Get<Stream::Consumer>(Shelf::Consumers(args[3]).KeyOf(args[4])));
    if (!old) NEAP_CO_TRY(co_await See(call, stream, args[3], args[4]));
    count = old ? 0 : 1;
  }
  call.reply.Integer(count);
  co_return co_await stream.Save();
}

void Field(Writer& reply, std::string_view name, std::optional<std::uint64_t> number) {
  reply.Bulk(name);
  number ? reply.Integer(*number) : reply.Null();
}

void Field(Writer& reply, std::string_view name, std::string_view text) {
  reply.Bulk(name);
  reply.Bulk(text);
}

Task<Result<>> DescribeStream(Call& call, Stream& stream) {
  NEAP_CO_TRY(co_await stream.CheckMended());
  NEAP_CO_LET(const Extent extent, co_await Extent::Of(stream));
  NEAP_CO_LET(const Ranks groups, co_await stream.RanksOf(Shelf::Groups()));
  Writer& reply = call.reply;
  reply.Map(10);
  Field(reply, "length", extent.entries.size());
  // Clients expect these two, though there is no such tree.
  Field(reply, "radix-tree-keys", 1);
  Field(reply, "radix-tree-nodes", 1);
  Field(reply, "last-generated-id", TextOf(extent.summary.last));
  Field(reply, "max-deleted-entry-id", TextOf(extent.summary.greatest_deleted));
  Field(reply, "entries-added", extent.summary.added);
  Field(reply, "recorded-first-entry-id", TextOf(extent.first));
  Field(reply, "groups", groups.size());
  for (const bool first : {true, false}) {
    reply.Bulk(first ? "first-entry" : "last-entry");
    if (extent.entries.size() == 0) {
      reply.Null();
      continue;
    }
    NEAP_CO_LET(const Item item,
                co_await stream.At(first ? extent.entries.first : extent.entries.end - 1));
    ReplyEntry(call, Shelf::Entries().IdOf(item), Stream::Parse<Stream::Words>(item.value));
  }
  co_return {};
}

Task<Result<>> DescribeGroups(Call& call, Stream& stream) {
  NEAP_CO_TRY(co_await stream.CheckMended());
  NEAP_CO_LET(const Ranks groups, co_await stream.RanksOf(Shelf::Groups()));
  Writer& reply = call.reply;
  reply.Array(groups.size());
  for (std::uint64_t rank = groups.first; rank < groups.end && call.Fits(1); ++rank) {
    NEAP_CO_LET(const Item item, co_await stream.At(rank));
    const std::string_view name = Shelf::Groups().NameOf(item);
    const auto group = Stream::Parse<Stream::Group>(item.value);
    NEAP_CO_LET(const Ranks consumers, co_await stream.RanksOf(Shelf::Consumers(name)));
    NEAP_CO_LET(const Ranks pending, co_await stream.RanksOf(Shelf::Pendings(name)));
    const std::optional<StreamId> next = group.last.Next();
    NEAP_CO_LET(const Ranks unread,
                next ? co_await stream.RanksOf(Shelf::Entries(), {*next}) : Ranks());
    reply.Map(6);
    Field(reply, "name", name);
    Field(reply, "consumers", consumers.size());
    Field(reply, "pending", pending.size());
    Field(reply, "last-delivered-id", TextOf(group.last));
    Field(reply, "entries-read", group.read);
    Field(reply, "lag", unread.size());
  }
  co_return {};
}

Task<Result<>> DescribeConsumers(Call& call, Stream& stream, std::string_view name) {
  NEAP_CO_TRY(co_await stream.CheckMended());
  NEAP_CO_LET(const auto group, co_await stream.Get<Stream::Group>(Shelf::Groups().KeyOf(name)));
  if (!group) co_return NoGroup(call.args);
  const Shelf shelf = Shelf::Consumers(name);
  NEAP_CO_LET(const Ranks consumers, co_await stream.RanksOf(shelf));
  call.reply.Array(consumers.size());
  for (std::uint64_t rank = consumers.first; rank < consumers.end && call.Fits(1); ++rank) {
    NEAP_CO_LET(const Item item, co_await stream.At(rank));
    NEAP_CO_LET(const Ranks pending,
                co_await stream.RanksOf(Shelf::Pendings(name, shelf.NameOf(item))));
    call.reply.Map(3);
    Field(call.reply, "name", shelf.NameOf(item));
    Field(call.reply, "pending", pending.size());
    Field(call.reply, "idle",
          IdleTime(call, Stream::Parse<Stream::Consumer>(item.value).seen).count());
  }
  co_return {};
}

Task<Result<>> Info(Call& call) {
  const auto is = [&call](std::string_view name, std::size_t words) {
    return IsWord(call.args[1], name) && call.args.size() == words;
  };
  if (!is("stream", 3) && !is("groups", 3) && !is("consumers", 4)) {
    co_return UnknownSubcommand(call.args, "XINFO STREAM without FULL, GROUPS and CONSUMERS");
  }
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.args[2]));
  if (!stream.existed()) co_return Refusal("ERR no such key");
  if (is("stream", 3)) co_return co_await DescribeStream(call, stream);
  co_return co_await (is("groups", 3) ? DescribeGroups(call, stream)
                                      : DescribeConsumers(call, stream, call.args[3]));
}

}  // namespace

Task<Result<Stream::Group>> GetGroup(Stream& stream, std::string_view key, std::string_view group,
                                     std::string_view context) {
  NEAP_CO_LET(const auto found, co_await stream.Get<Stream::Group>(Shelf::Groups().KeyOf(group)));
  if (found) co_return *found;
  co_return Fail(ErrorKind::kInvalid, "NOGROUP No such key '{}' or consumer group '{}'{}",
                 Excerpt(key), Excerpt(group), context);
}

Result<> CheckName(std::string_view name) {
  if (name.size() <= Stream::kMaxNameBytes) return {};
  return Fail(ErrorKind::kInvalid,
              "ERR the limit for the name of a group or a consumer is {} bytes",
              Stream::kMaxNameBytes);
}

Task<Result<>> See(Call& call, Stream& stream, std::string_view group, std::string_view consumer) {
  NEAP_CO_TRY(CheckName(consumer));
  NEAP_CO_TRY(co_await stream.Put(Shelf::Consumers(group).KeyOf(consumer),
                                  Encode(Stream::Consumer{call.now()})));
  co_return {};
}

std::span<const DataCommand> StreamGroupCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"xgroup", -2, Access::kRestate}, Group},
      {{"xinfo", -2, Access::kRead}, Info},
  });
  return kCommands;
}

}  // namespace neap::redis
