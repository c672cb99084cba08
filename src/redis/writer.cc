#include "redis/writer.h"

#include "redis/text.h"

namespace neap::redis {

Task<> Writer::BulkGradually(std::string_view bytes, Breather breathe) {
  Line('$', bytes.size());
  co_await AppendGradually(out_, bytes, breathe);
  out_.append("\r\n");
}

void Writer::Error(std::string_view message) {
  out_.push_back('-');
  // A message may quote the client, and a line break in it would be read as another reply.
  for (const char c : message) out_.push_back(c == '\r' || c == '\n' ? ' ' : c);
  out_.append("\r\n");
}

void Writer::Double(double number) { Decimal(DoubleText(number).view()); }

void Writer::Decimal(std::string_view digits) {
  if (!resp3_) return Bulk(digits);
  out_.append(",").append(digits).append("\r\n");
}

void Writer::Text(std::string_view text, std::string_view format) {
  if (!resp3_) return Bulk(text);
  BeginText(text.size(), format);
  out_.append(text).append("\r\n");
}

void Writer::BeginText(std::size_t size, std::string_view format) {
  if (!resp3_) return Line('$', size);
  const std::string label = fmt::format("{:<3}:", format.substr(0, 3));
  Line('=', label.size() + size);
  out_.append(label);
}

}  // namespace neap::redis
