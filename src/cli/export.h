// cli/export.h: a file that the user may have asked a command to write.
#pragma once

#include <cerrno>
#include <cstring>
#include <fstream>
#include <string>
#include <string_view>

#include "base/result.h"

namespace neap::cli {

// Open it before the work, so that a wrong path fails at once. With no path it does nothing.
class Export {
 public:
  Result<> Open(const std::string& path) {
    path_ = path;
    if (wanted()) file_.open(path, std::ios::binary);
    return Check();
  }

  [[nodiscard]] bool wanted() const { return !path_.empty(); }

  void Write(std::string_view text) {
    if (wanted()) file_ << text;
  }

  Result<> Close() {
    if (wanted()) file_.close();
    return Check();
  }

 private:
  Result<> Check() const {
    if (!file_.fail()) return {};
    return Fail(ErrorKind::kSystem, "cannot write {}: {}", path_, std::strerror(errno));
  }

  std::string path_;
  std::ofstream file_;
};

}  // namespace neap::cli
