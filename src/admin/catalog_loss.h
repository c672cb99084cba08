// admin/catalog_loss.h: the gate that keeps commands from taking a lost catalog for a true one.
//
// Most catalogs show by themselves that they are not lost: see catalog/wholeness.h. For one that is
// blank the hosts are asked, and if none answers it counts as lost.
#pragma once

#include <string>

#include "admin/survey.h"
#include "catalog/wholeness.h"

namespace neap::admin {

[[nodiscard]] inline bool MayBeLost(catalog::Wholeness wholeness) {
  return wholeness == catalog::Wholeness::kBlank || wholeness == catalog::Wholeness::kRebuilding;
}

// For Survey::loss, from what the hosts have just said.
Task<Result<std::string>> FindLoss(Cluster& cluster, const Survey& survey,
                                   const Recalled& recalled);

// Fails with kInvalid, saying what to do, if the catalog was lost and no rebuild has finished
// since.
Task<Result<>> CheckNotLost(Cluster& cluster);

// Fails if the survey's settings are only the defaults that stand in for lost ones.
[[nodiscard]] Result<> CheckSettingsKnown(const Survey& survey);

// It is not so while the catalog may only be new.
[[nodiscard]] bool SurelyLost(const Survey& survey);

}  // namespace neap::admin
