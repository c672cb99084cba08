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

  // Takes up the files whenever they have changed, and fit together. A member's connection stays
  // open for as long as the authority or secret that it was accepted by still is.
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
      : folder_(std::move(folder)), text_(std::move(text)), keys_(std::move(keys)) {
    ListVouchers();
  }
  void ListVouchers();
  static Result<Keys> Load(const std::filesystem::path& folder);

  std::filesystem::path folder_;
  std::string text_;  // Of all the files, when they were last tried.
  Keys keys_;
  std::shared_ptr<std::vector<std::string>> vouchers_ =
      std::make_shared<std::vector<std::string>>();
  std::string trouble_;
};

}  // namespace neap::os
