// os/descriptor.h: owning a file descriptor, and turning errno into an Error.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace neap::os {

class Descriptor {
 public:
  Descriptor() = default;
  // A negative number, as from a failed call, makes an empty one.
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  [[nodiscard]] int get() const { return number_; }
  // Once something else has taken on closing it.
  void Release() { number_ = -1; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// "cannot open a/b: No such file or directory", from errno.
[[nodiscard]] inline Failure Refused(std::string_view action, std::string_view object) {
  const int code = errno;
  return Fail(code == ENOENT ? ErrorKind::kNotFound : ErrorKind::kSystem, "cannot {} {}: {}",
              action, object, std::generic_category().message(code));
}

}  // namespace neap::os
