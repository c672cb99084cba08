#include "redis/batch_format.h"

#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "redis/buffer.h"

namespace neap::redis {
namespace {

constexpr std::size_t kSizeBytes = 4;

unsigned char* SizeField(std::string& result) {
  return reinterpret_cast<unsigned char*>(&result[result.size() - kSizeBytes]);
}

}  // namespace

std::string ForeignSlotError(HashSlot slot) {
  return fmt::format("{} slot {} belongs to another partition", kResendError, slot);
}

void AppendFooter(const Footer& footer, std::string& result) {
  const std::size_t start = result.size();
  Encoder(result).Put(footer);
  const auto size = static_cast<std::uint32_t>(result.size() - start);
  result.append(kSizeBytes, '\0');
  boost::endian::store_little_u32(SizeField(result), size);
  Trim(result);  // Of replies that were taken back.
}

std::size_t RepliesBytes(std::string_view result) {
  if (result.size() < kSizeBytes) return 0;
  const std::size_t end = result.size() - kSizeBytes;
  return end - boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&result[end]));
}

Result<Footer> TakeFooter(std::string& result, std::size_t start) {
  if (result.size() >= start + kSizeBytes) {
    const std::size_t end = result.size() - kSizeBytes;
    const std::size_t size = boost::endian::load_little_u32(SizeField(result));
    if (size <= end - start) {
      auto footer = Decode<Footer>(Bytes(nullptr, {&result[end - size], size}));
      Truncate(result, end - size);
      if (footer) return footer;
    }
  }
  return Fail(ErrorKind::kUnknown, "the primary's answer is malformed");
}

}  // namespace neap::redis
