// admin/restore_password.h: which password a restored database gets.
//
// It is never the backup's, which may have been replaced because it leaked. That can happen while
// the restore runs too, so the choice is made afresh after each wait.
#pragma once

#include <optional>
#include <string>

#include "admin/creating.h"

namespace neap::admin {

enum class PasswordFrom : std::uint8_t {
  kOperator,
  kOriginal,  // The database that was backed up is still here, and this is its password today.
  kDropped,   // It was dropped, and this was its last.
  kGenerated,
};

// Absent if this cluster has never had that database.
Task<Result<std::optional<catalog::Database>>> RecordOf(Cluster& cluster, std::optional<DbId> id);

class RestorePassword {
 public:
  // It follows `original`, if there is one. Otherwise it is `given`, or generated.
  RestorePassword(Cluster& cluster, std::string name, std::optional<DbId> original,
                  std::optional<std::string> given)
      : cluster_(cluster), name_(std::move(name)), original_(original), given_(std::move(given)) {}

  Task<Result<Passwords>> Today();
  // Gives that to the copy, if it follows an original and nobody has finished the copy.
  Task<Result<>> Renew(DbId copy);

  // These tell of the last choice.
  [[nodiscard]] PasswordFrom from() const { return from_; }
  [[nodiscard]] std::string generated() const { return made_ ? made_->generated : ""; }

 private:
  Cluster& cluster_;
  const std::string name_;  // The copy's.
  const std::optional<DbId> original_;
  const std::optional<std::string> given_;
  PasswordFrom from_ = PasswordFrom::kGenerated;
  bool inherited_ = false;        // At any time.
  std::optional<Password> made_;  // Once there is one, it stays.
};

}  // namespace neap::admin
