#include "redis/first_login.h"

#include "redis/arguments.h"
#include "redis/limits.h"
#include "redis/parser.h"

namespace neap::redis {
namespace {

constexpr int kMostRequests = 4;

// The user and the password, or only the password.
Args CredentialsIn(Args args) {
  if (args.size() > 1 && IsWord(args[0], "auth")) return args.subspan(1);
  if (args.empty() || !IsWord(args[0], "hello")) return {};
  for (std::size_t i = 2; i + 2 < args.size(); i += 2) {
    if (IsWord(args[i], "auth")) return args.subspan(i + 1, 2);
  }
  return {};
}

}  // namespace

std::optional<std::string> GuessDatabase(std::string_view input) {
  RequestParser parser;
  parser.Feed(input.substr(0, kMaxRequestBytesBeforeLogin));
  for (int i = 0; i < kMostRequests; ++i) {
    if (parser.Next(/*logged_in=*/false) != RequestParser::Status::kRequest) break;
    const Args credentials = CredentialsIn(parser.args());
    if (credentials.empty()) continue;
    std::string_view user = credentials.size() > 1 ? credentials.front() : kNoUser;
    const std::string_view password = credentials.back();
    const std::size_t colon = password.find(':');
    if (user == kNoUser && colon != std::string_view::npos) user = password.substr(0, colon);
    return std::string(user.substr(0, user.find('/')));
  }
  return std::nullopt;
}

}  // namespace neap::redis
