// LCS: the longest subsequence that two strings have in common.
#include "redis/data_commands.h"

namespace neap::redis {
namespace {

// As in Redis, its table may be as large as a value.
constexpr std::size_t kMostCells = engine::kMaxValueBytes / sizeof(std::uint32_t);

struct Options {
  bool only_length = false;
  bool indexes = false;
  bool with_lengths = false;
  std::int64_t shortest = 0;
};

Result<Options> ParseOptions(Args words) {
  Options options;
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (IsWord(words[i], "len")) {
      options.only_length = true;
    } else if (IsWord(words[i], "idx")) {
      options.indexes = true;
    } else if (IsWord(words[i], "withmatchlen")) {
      options.with_lengths = true;
    } else if (IsWord(words[i], "minmatchlen") && i + 1 < words.size()) {
      NEAP_LET(options.shortest, ToInteger(words[++i]));
    } else {
      return SyntaxError();
    }
  }
  if (options.only_length && options.indexes) {
    return Refusal("ERR If you want both the length and indexes, please just use IDX.");
  }
  return options;
}

// Where a stretch that both have begins in each.
struct Match {
  std::size_t in_first = 0;
  std::size_t in_second = 0;
  std::int64_t size = 0;
};

// The last comes first.
Task<std::vector<Match>> FindMatches(Meter& meter, std::string_view first,
                                     std::string_view second) {
  const std::size_t width = second.size() + 1;
  std::vector<std::uint32_t> lengths((first.size() + 1) * width);
  const auto at = [&](std::size_t i, std::size_t j) -> std::uint32_t& {
    return lengths[(i * width) + j];
  };
  for (std::size_t i = 1; i <= first.size(); ++i) {
    meter.Spend(2 * width);
    if (meter.MustRest()) co_await meter.Rest();
    for (std::size_t j = 1; j < width; ++j) {
      at(i, j) = first[i - 1] == second[j - 1] ? at(i - 1, j - 1) + 1
                                               : std::max(at(i - 1, j), at(i, j - 1));
    }
  }
  std::vector<Match> matches;
  for (std::size_t i = first.size(), j = second.size(); i > 0 && j > 0;) {
    if (first[i - 1] != second[j - 1]) {
      at(i - 1, j) > at(i, j - 1) ? --i : --j;
      continue;
    }
    if (matches.empty() || matches.back().in_first != i || matches.back().in_second != j)
      matches.emplace_back();
    matches.back() = {--i, --j, matches.back().size + 1};
  }
  co_return matches;
}

void ReplyIndexes(Writer& reply, std::vector<Match> matches, std::size_t length,
                  const Options& options) {
  std::erase_if(matches, [&](const Match& match) { return match.size < options.shortest; });
  reply.Map(2);
  reply.Bulk("matches");
  reply.Array(matches.size());
  for (const Match& match : matches) {
    reply.Array(options.with_lengths ? 3 : 2);
    for (const std::size_t start : {match.in_first, match.in_second}) {
      reply.Array(2);
      reply.Integer(start);
      reply.Integer(start + match.size - 1);
    }
    if (options.with_lengths) reply.Integer(match.size);
  }
  reply.Bulk("len");
  reply.Integer(length);
}

Task<Result<>> Lcs(Call& call) {
  std::array<Bytes, 2> texts;
  for (std::size_t i = 0; i < texts.size(); ++i) {
    NEAP_CO_LET(const Found value, co_await call.Get(call.args[1 + i]));
    if (value && value->typed)
      co_return Refusal("ERR The specified keys must contain string values");
    if (value) texts[i] = value->bytes;
  }
  NEAP_CO_LET(const Options options, ParseOptions(call.args.subspan(3)));
  const std::size_t cells = (texts[0].size() + 1) * (texts[1].size() + 1);
  if (cells > kMostCells) {
    co_return call.TooLong(
        "ERR Insufficient memory, transient memory for LCS exceeds proto-max-bulk-len");
  }
  Meter::Loan loan(call.meter);
  NEAP_CO_TRY(loan.Resize(cells * (1 + sizeof(std::uint32_t))));
  std::vector<Match> matches = co_await FindMatches(call.meter, texts[0].view(), texts[1].view());
  std::string common;
  for (const Match& match : matches) common.insert(0, texts[0].view(), match.in_first, match.size);
  if (options.only_length) co_return call.Answer(common.size());
  options.indexes ? ReplyIndexes(call.reply, std::move(matches), common.size(), options)
                  : void(call.ReplyBytes(common));
  co_return {};
}

}  // namespace

std::span<const DataCommand> SubsequenceCommands() {
  static constexpr auto kCommands =
      std::to_array<DataCommand>({{{"lcs", -3, Access::kRead, Keys::kFirstTwo}, Lcs}});
  return kCommands;
}

}  // namespace neap::redis
