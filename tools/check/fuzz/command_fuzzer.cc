// Whatever a tenant sends, the server survives and keeps nothing afterwards but SCAN's cursors.
#include <boost/algorithm/string/predicate.hpp>

#include "redis/cursors.h"
#include "tests/redis/rig.h"
#include "tools/check/fuzz/fuzzer.h"

namespace neap {

void Fuzz(std::string_view input) {
  redis::Rig rig({.max_buffered_bytes = kMiB});
  // Every few batches one fails, in each of the ways that a session tells apart.
  rig.acme().fault = [&rig](const redis::Batch&) -> Result<> {
    const std::size_t turn = (rig.acme().batches + 1) % 11;
    if (turn >= 2) return {};
    return Fail(turn == 0 ? ErrorKind::kUnknown : ErrorKind::kUnavailable, "planted");
  };
  redis::Wire(rig, "acme").Exchange(std::string(input));
  rig.world.RunFor(5min);
  NEAP_CHECK(rig.server.counters().connections == 0);
  const bool may_scan = boost::algorithm::icontains(input, "scan");
  NEAP_CHECK(rig.server.counters().buffered_bytes <=
             (may_scan ? redis::Cursors::kMaxTenantBytes : 0));
}

std::vector<std::string> Seeds() {
  return {
      "SET k 1 EX 5 NX GET\nINCRBY k 9223372036854775806\nINCRBYFLOAT k 1e3\nDECR k\nGETDEL k\n",
      "MSETNX a 1 b 2\nAPPEND a x\nSETRANGE a 9 y\nGETRANGE a -3 7\nMGET a b\nGETEX a PXAT 1\n",
      "PSETEX k 9 v\nEXPIRE k 9223372036854775 GT\nEXPIREAT k -1\nTTL k\nPERSIST k\n",
      "MSET a 1 b 2 c 3\nSCAN 0 MATCH [a-c]* COUNT 1\nRANGE a z LIMIT 2\nDELRANGE a b\nKEYS ?\n",
      "WATCH k\nMULTI\nSELECT 1\nDBSIZE\nDEL k\nUNWATCH\nEXEC\nMULTI\nFLUSHDB\nDISCARD\nDBSIZE\n",
      "HELLO 3 AUTH other secret SETNAME n\nCLIENT INFO\nINFO\nCOMMAND INFO get\nRESET\nQUIT\n",
      "SENTINEL MASTERS\nCONFIG GET s*\nPSUBSCRIBE *\nSUBSCRIBE a\nPING\nUNSUBSCRIBE\nAUTH a:b\n",
  };
}

}  // namespace neap
