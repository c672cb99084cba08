// os/guard.h: what stands between a connection's socket and its user, to authenticate the other
// side and perhaps to encrypt. A guard only turns bytes into bytes; it does no I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace neap::os {

enum class Side : std::uint8_t { kDialer, kListener };

class Guard {
 public:
  // How much larger than `wire` the scratch space must be: the start of a TLS record may be held.
  static constexpr std::size_t kScratchMargin = 32 * kKiB;

  virtual ~Guard() = default;

  // Takes bytes from the socket, none on the first call, and returns those meant for the user,
  // which lie in `wire` or `scratch`. Whatever it appends to `reply` must be sent, even on failure.
  virtual Result<std::string_view> Unwrap(std::string_view wire, std::span<char> scratch,
                                          std::string& reply) = 0;

  // The other side has been accepted. The calls below need that.
  [[nodiscard]] virtual bool established() const = 0;

  // The secret, or the authority, on whose word it was accepted. Empty if there is none.
  [[nodiscard]] virtual std::string voucher() const { return {}; }

  // Anyone would be accepted, and may send whatever takes longest to unwrap.
  [[nodiscard]] virtual bool open_to_all() const { return false; }
  // Of the other side's certificate, if it showed one.
  [[nodiscard]] virtual std::optional<Instant> certificate_ends() const { return std::nullopt; }

  // The other side has sent its Farewell.
  [[nodiscard]] virtual bool ended() const { return false; }

  virtual Result<Bytes> Wrap(Bytes bytes) = 0;
  // The last bytes to send.
  virtual Bytes Farewell() = 0;
};

}  // namespace neap::os
