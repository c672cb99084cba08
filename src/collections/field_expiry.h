// collections/field_expiry.h: how a hash stores fields that expire. See
// docs/formats/collections.md.
//
// Such a hash is always large, so each field is an entry with the engine's own expiry, and is
// hidden and purged as a key is. For each time at which some end there is a *cohort*: an entry that
// counts them, and expires with them. If no field lasts, the head expires with the last cohort. So
// nothing is written when a field expires, and nothing here compares an expiry with the clock.
#pragma once

#include <absl/functional/function_ref.h>

#include "collections/keys.h"

namespace neap::collections {

// The value of the only item in such a hash's head.
struct ExpiringFields {
  engine::Expiry last;  // No cohort is later.
  // As in engine::Value, whose expiry may be that of the last field instead.
  std::optional<engine::Expiry> key_expiry;
  bool by_family = false;
};

struct ExpiringHead {
  // Absent if the value is no such hash's.
  [[nodiscard]] static std::optional<ExpiringHead> Of(const engine::Value& value);

  [[nodiscard]] std::string Encoded() const;
  [[nodiscard]] std::optional<engine::Expiry> entry_expiry() const;

  engine::CollectionId id{};
  std::uint64_t lasting = 0;  // How many fields have no expiry.
  ExpiringFields fields;
};

[[nodiscard]] Failure FieldsCannotExpireYet();

// The same value of any type, with the expiry that TTL tells.
[[nodiscard]] engine::Value WithKeysExpiry(engine::Value value);
// `own_expiry` takes the place of the head's, and the family's TTL applies as to any key.
void PutHead(engine::Transaction& transaction, Name name, ExpiringHead head,
             std::optional<engine::Expiry> own_expiry);
// With the key's expiry that it has, be that its own or a family's.
void PutHeadAsItIs(engine::Transaction& transaction, Name name, const ExpiringHead& head);

// The latest come first.
[[nodiscard]] std::string CohortKey(engine::CollectionId id, engine::Expiry expiry);
// Visits those that are alive, from `latest` back, for as long as `visit` returns true.
Task<Result<>> ForEachCohort(engine::Transaction& transaction, engine::CollectionId id,
                             engine::Expiry latest, std::size_t at_once,
                             absl::FunctionRef<bool(engine::Expiry, std::uint64_t fields)> visit);
// How many of its fields have an expiry that is still to come. It reads every cohort.
Task<Result<std::uint64_t>> CountExpiring(engine::Transaction& transaction,
                                          engine::CollectionId id);

}  // namespace neap::collections
