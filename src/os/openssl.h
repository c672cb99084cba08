// os/openssl.h: owning OpenSSL's objects, and reading its errors.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace neap::os {

template <auto Free>
struct Freeing {
  void operator()(auto* object) const { Free(object); }
};

template <class T, auto Free>
using Owned = std::unique_ptr<T, Freeing<Free>>;

// Why this thread's last call failed. Clears the record, as the next call needs.
inline std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace neap::os
