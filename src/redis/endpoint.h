// redis/endpoint.h: an address in the two parts in which a sentinel gives it.
#pragma once

#include <string>
#include <string_view>

namespace neap::redis {

struct Endpoint {
  explicit Endpoint(std::string_view address) {
    const std::size_t colon = address.rfind(':');
    const std::size_t bracket = address.starts_with('[') ? 1 : 0;
    ip = address.substr(bracket, colon - (2 * bracket));
    port = address.substr(colon + 1);
  }

  [[nodiscard]] std::string Words() const { return ip + " " + port; }

  std::string ip;
  std::string port;
};

}  // namespace neap::redis
