// os/keyring.h: a process's credentials, which follow the files in their folder.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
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

  // Any loop may call these two. Null for tenants without TLS.
  [[nodiscard]] std::unique_ptr<Guard> MakeGuard(bool tls, io::Audience audience, Side side) const;
  [[nodiscard]] io::CredentialsReport Report() const;

 private:
  class MemberGuard;

  struct Keys {
    Tls members;
    std::optional<Tls> tenants;
    std::vector<std::string> secrets;
  };

  // What all loops read. Guards may outlive the keyring.
  struct Current {
    explicit Current(Keys first) : keys(std::move(first)) {}

    std::mutex mutex;
    Keys keys;
    std::string trouble;
    std::atomic<std::uint64_t> version = 1;  // Of the keys.
  };

  Keyring(std::filesystem::path folder, std::string text, Keys keys)
      : folder_(std::move(folder)),
        text_(std::move(text)),
        current_(std::make_shared<Current>(std::move(keys))) {}
  static Result<Keys> Load(const std::filesystem::path& folder);

  std::filesystem::path folder_;
  std::string text_;  // Of all the files, when they were last tried.
  std::shared_ptr<Current> current_;
};

}  // namespace neap::os
