// audit/checker.h: whether a history could have come from one copy of the data.
#pragma once

#include "audit/history.h"
#include "base/result.h"

namespace neap::audit {

// Succeeds if the history is linearizable: each operation that succeeded, transactions included,
// took effect at one moment between its call and its reply; each with an unknown outcome did so
// after its call or never, and if it lapsed, before whatever used its keys after its reply; and
// none that was refused did. Also, no connection may see a counter fall between two requests, even
// if it sent both before the first reply.
//
// Fails with kDamaged and the operations around the fault if not; with kInvalid if the history
// breaks the rules in history.h; and with kUnknown if the search grew too large to finish.
[[nodiscard]] Result<> Check(const History& history);

}  // namespace neap::audit
