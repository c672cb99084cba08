// os/proof.h: membership without TLS. Each side proves that it knows the cluster's secret, without
// sending it, and from then on bytes pass untouched. docs/security.md has the exchange.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "os/guard.h"

namespace neap::os {

// It proves itself with the first, and accepts any.
std::unique_ptr<Guard> MakeProofGuard(std::vector<std::string> secrets, Side side);

}  // namespace neap::os
