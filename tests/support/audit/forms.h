// audit/forms.h: a history's steps, carried out on collections and by scripts.
//
// A key whose name begins with a capital stands for a field, a score or a whole collection. Its
// steps mean what they do on a string, so the checker need not know. Members are padded, so that a
// few of them fill several pages.
#pragma once

#include <string>
#include <vector>

#include "audit/history.h"
#include "redis/client.h"

namespace neap::audit {

[[nodiscard]] bool IsCollected(const Step& step);
[[nodiscard]] std::vector<std::string> CommandFor(const Step& step);
// As a string would have given it.
[[nodiscard]] std::string CollectedResult(const Step& step, const redis::Reply& reply);

}  // namespace neap::audit
