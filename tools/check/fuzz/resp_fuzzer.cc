// The request parser must find the same requests however their bytes are cut.
#include "base/check.h"
#include "redis/parser.h"
#include "tools/check/fuzz/fuzzer.h"

namespace neap {
namespace {

using Status = redis::RequestParser::Status;

std::vector<std::vector<std::string>> Parse(std::string_view input, std::size_t piece_bytes,
                                            bool logged_in) {
  redis::RequestParser parser;
  std::vector<std::vector<std::string>> events;
  for (std::size_t at = 0; at < input.size(); at += piece_bytes) {
    parser.Feed(input.substr(at, piece_bytes));
    for (Status status{}; (status = parser.Next(logged_in)) != Status::kIncomplete;) {
      auto& event = events.emplace_back(parser.args().begin(), parser.args().end());
      NEAP_CHECK(event.empty() == (status != Status::kRequest));
      if (event.empty()) event.push_back(parser.error());
      if (status == Status::kBroken) return events;
    }
  }
  return events;
}

}  // namespace

void Fuzz(std::string_view input) {
  for (const bool logged_in : {false, true}) {
    const auto whole = Parse(input, input.size(), logged_in);
    NEAP_CHECK(Parse(input, 1, logged_in) == whole);
    NEAP_CHECK(Parse(input, 7, logged_in) == whole);
  }
}

std::vector<std::string> Seeds() {
  return {"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n*0\r\nPING\r\n", "SET 'a\\'b' \"\\x41\\n\"\r\n\r\n",
          "*2\r\n$16777217\r\nskipped", "*300000\r\n$1\r\na\r\n$2\r\nbc\r\n"};
}

}  // namespace neap
