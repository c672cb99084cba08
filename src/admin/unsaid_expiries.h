// admin/unsaid_expiries.h: spares the operator a question that no key in a backup depends on.
#pragma once

#include "admin/backup.h"

namespace neap::admin {

// A backup of format 4 or 5 does not show whether its data began under version 0.2. This reads each
// family that has no answer, and leaves out of `ask` those in which every expiry says whose it is.
Task<Result<AskAboutExpiries>> AskOnlyAboutUnsaid(const Restorable& backup, AskAboutExpiries ask);

}  // namespace neap::admin
