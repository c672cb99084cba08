// os/keyring.h: a process's credentials, which follow the files in their folder.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/credentials.h"
#include "io/runtime.h"
#include "os/tls.h"

namespace neap::os {

class Keyring {
 public:
  static Result<Keyring> Open(const std::filesystem::path& folder);

  // Takes up the files whenever they have changed, and fit together. Open connections stay open.
  Task<> Follow(io::Runtime& runtime);

  // Null for tenants without TLS.
  [[nodiscard]] std::unique_ptr<Guard> MakeGuard(bool tls, io::Audience audience, Side side) const;
  [[nodiscard]] io::CredentialsReport Report() const;

 private:
  struct Keys {
    Tls members;
    std::optional<Tls> tenants;
    std::vector<std::string> secrets;
  };

  Keyring(std::filesystem::path folder, std::string text, Keys keys)
      : folder_(std::move(folder)), text_(std::move(text)), keys_(std::move(keys)) {}
  static Result<Keys> Load(const std::filesystem::path& folder);

  std::filesystem::path folder_;
  std::string text_;  // Of all the files, when they were last tried.
  Keys keys_;
  std::string trouble_;
};

}  // namespace neap::os
