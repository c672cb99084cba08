// redis/arguments.h: reading a command's arguments. Each error here is a reply for the client.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "redis/text.h"

namespace neap::redis {

[[nodiscard]] inline Failure Refusal(std::string_view reply) {
  return Fail(ErrorKind::kInvalid, "{}", reply);
}
[[nodiscard]] Failure SyntaxError();
[[nodiscard]] Failure WrongArity(std::string_view command);
[[nodiscard]] Failure UnknownSubcommand(Args args, std::string_view offered);

// Nothing, SYNC or ASYNC.
[[nodiscard]] bool IsFlushMode(Args words);
// What SELECT takes. Whether there is such a family is for the caller to say.
[[nodiscard]] Result<std::int64_t> ToFamilyNumber(std::string_view text);
[[nodiscard]] Failure NoSuchFamily();

[[nodiscard]] Result<std::int64_t> ToInteger(std::string_view text);
// With `error` in place of both usual ones, if it is given.
[[nodiscard]] Result<std::int64_t> ToAtLeast(std::int64_t least, std::string_view text,
                                             std::string_view error = {});
[[nodiscard]] Result<std::int64_t> ToCount(std::string_view text);
[[nodiscard]] Result<double> ToDouble(std::string_view text,
                                      std::string_view error = "ERR value is not a valid float");

struct ScanOptions {
  std::string_view pattern = "*";
  std::size_t count = 10;
  std::optional<std::string_view> type;
  bool with_values = true;
};

[[nodiscard]] Result<ScanOptions> ParseScanOptions(Args words, bool takes_type,
                                                   bool takes_novalues = false);

}  // namespace neap::redis
