// redis/writer.h: appends RESP2 or RESP3 to a buffer.
#pragma once

#include <fmt/core.h>

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/gradual.h"

namespace neap::redis {

enum class Protocol : std::uint8_t { kResp2, kResp3 };

inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kNotAnInteger = "ERR value is not an integer or out of range";
// Not one of the words, such as TRYAGAIN, that make stock clients send a command again.
inline constexpr std::string_view kOutcomeUnknown = "ERR outcome unknown";

class Writer {
 public:
  Writer(std::string& out, Protocol protocol) : out_(out), resp3_(protocol == Protocol::kResp3) {}

  void Ok() { out_.append("+OK\r\n"); }
  void Status(std::string_view word) { out_.append("+").append(word).append("\r\n"); }
  // `message` starts with its code, such as ERR.
  void Error(std::string_view message);
  template <class First, class... Rest>
  void Error(fmt::format_string<First, Rest...> format, First&& first, Rest&&... rest) {
    Error(fmt::format(format, std::forward<First>(first), std::forward<Rest>(rest)...));
  }
  // A status or an error, of any text.
  void Words(char type, std::string_view text) {
    const std::size_t start = position();
    Error(text);
    out_[start] = type;
  }
  void WrongArity(std::string_view command) {
    Error("ERR wrong number of arguments for '{}' command", command);
  }

  void Integer(std::integral auto number) { Line(':', static_cast<std::int64_t>(number)); }
  void Bulk(std::string_view bytes) {
    // With slack, or the few bytes after a large value would have it copied again.
    constexpr std::size_t kSlackBytes = 64;
    out_.reserve(out_.size() + bytes.size() + kSlackBytes);
    Line('$', bytes.size());
    out_.append(bytes).append("\r\n");
  }
  Task<> BulkGradually(std::string_view bytes, Breather breathe);
  void Double(double number);
  // A double, with the digits given.
  void Decimal(std::string_view digits);
  // Lines meant for a person. RESP3 names their format in three letters.
  void Text(std::string_view text, std::string_view format = "txt");
  // For a text that is then given to Raw in pieces, and followed by "\r\n".
  void BeginText(std::size_t size, std::string_view format = "txt");
  void Null() { out_.append(resp3_ ? "_\r\n" : "$-1\r\n"); }
  void NullArray() { out_.append(resp3_ ? "_\r\n" : "*-1\r\n"); }
  void Boolean(bool truth) { resp3_ ? Raw(truth ? "#t\r\n" : "#f\r\n") : Integer(truth ? 1 : 0); }

  // Each of these is followed by its items.
  void Array(std::size_t items) { Line('*', items); }
  void Set(std::size_t items) { Line(resp3_ ? '~' : '*', items); }
  void Push(std::size_t items) { Line(resp3_ ? '>' : '*', items); }
  void Map(std::size_t pairs) { resp3_ ? Line('%', pairs) : Array(2 * pairs); }
  // RESP2 has no array around each pair.
  void Pairs(std::size_t pairs) { Array(resp3_ ? pairs : 2 * pairs); }
  void Pair() {
    if (resp3_) Array(2);
  }

  void Bulks(const auto& items) {
    Array(std::size(items));
    for (const auto& item : items) Bulk(item);
  }
  // A map whose keys and values are all strings.
  void Fields(const auto& pairs) {
    Map(std::size(pairs));
    for (const auto& [name, value] : pairs) {
      Bulk(name);
      Bulk(value);
    }
  }

  void Raw(std::string_view resp) { out_.append(resp); }
  // For a header whose number was not known when its items were written.
  void Insert(std::size_t position, std::string_view resp) { out_.insert(position, resp); }
  [[nodiscard]] Protocol protocol() const { return resp3_ ? Protocol::kResp3 : Protocol::kResp2; }

  [[nodiscard]] std::size_t position() const { return out_.size(); }
  [[nodiscard]] std::string_view From(std::size_t position) const {
    return std::string_view(out_).substr(position);
  }
  void Reserve(std::size_t more_bytes) { out_.reserve(out_.size() + more_bytes); }
  void Rewind(std::size_t position) { out_.resize(position); }

 private:
  void Line(char type, std::integral auto number) {
    std::array<char, 24> line{type};
    char* end = std::to_chars(line.begin() + 1, line.end() - 2, number).ptr;
    *end++ = '\r';
    *end++ = '\n';
    out_.append(line.data(), end - line.data());
  }

  std::string& out_;
  bool resp3_;
};

}  // namespace neap::redis
