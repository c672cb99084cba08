#include "base/version.h"

namespace neap {

const char* Version() { return NEAP_VERSION; }

}  // namespace neap
