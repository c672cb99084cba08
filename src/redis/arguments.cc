#include "redis/arguments.h"

#include <absl/strings/ascii.h>

#include "base/ids.h"
#include "redis/writer.h"

namespace neap::redis {
namespace {

// A scan may return fewer than COUNT asks for, so it stops here.
constexpr std::size_t kMaxScanKeys = 16 * kKiB;

}  // namespace

Failure SyntaxError() { return Refusal(kSyntaxError); }

Failure WrongArity(std::string_view command) {
  return Fail(ErrorKind::kInvalid, "ERR wrong number of arguments for '{}' command",
              absl::AsciiStrToLower(std::string(command)));
}

Failure UnknownSubcommand(Args args, std::string_view offered) {
  return Fail(ErrorKind::kInvalid,
              "ERR unknown subcommand '{}', or wrong number of arguments. Neap has {}",
              Excerpt(args[1]), offered);
}

bool IsFlushMode(Args words) {
  return words.empty() ||
         (words.size() == 1 && (IsWord(words[0], "sync") || IsWord(words[0], "async")));
}

Result<std::int64_t> ToFamilyNumber(std::string_view text) {
  NEAP_LET(const std::int64_t number, ToInteger(text));
  if (std::in_range<std::int32_t>(number)) return number;
  return Fail(ErrorKind::kInvalid, "ERR value is out of range, value must between {} and {}",
              INT32_MIN, INT32_MAX);
}

Failure NoSuchFamily() { return Refusal("ERR DB index is out of range"); }

Result<std::int64_t> ToInteger(std::string_view text) {
  if (const auto number = ParseInteger(text)) return *number;
  return Refusal(kNotAnInteger);
}

Result<std::int64_t> ToAtLeast(std::int64_t least, std::string_view text, std::string_view error) {
  const auto number = ParseInteger(text);
  if (number && *number >= least) return *number;
  if (!error.empty() || !number) return Refusal(error.empty() ? kNotAnInteger : error);
  return Fail(ErrorKind::kInvalid, "ERR value is out of range, value must between {} and {}", least,
              INT64_MAX);
}

Result<std::int64_t> ToCount(std::string_view text) {
  return ToAtLeast(0, text, "ERR value is out of range, must be positive");
}

Result<double> ToDouble(std::string_view text, std::string_view error) {
  if (const auto number = ParseDouble(text)) return *number;
  return Refusal(error);
}

Result<ScanOptions> ParseScanOptions(Args words, bool takes_type, bool takes_novalues) {
  ScanOptions options;
  while (!words.empty()) {
    if (takes_novalues && IsWord(words[0], "novalues")) {
      options.with_values = false;
      words = words.subspan(1);
      continue;
    }
    if (words.size() < 2) return SyntaxError();
    if (IsWord(words[0], "match")) {
      options.pattern = words[1];
    } else if (takes_type && IsWord(words[0], "type")) {
      options.type = words[1];
    } else if (IsWord(words[0], "count")) {
      NEAP_LET(const std::int64_t count, ToInteger(words[1]));
      if (count < 1) return SyntaxError();
      options.count = std::min<std::size_t>(count, kMaxScanKeys);
    } else {
      return SyntaxError();
    }
    words = words.subspan(2);
  }
  return options;
}

}  // namespace neap::redis
