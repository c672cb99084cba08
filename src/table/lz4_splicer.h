// table/lz4_splicer.h: LZ4 compression of bytes that were mostly compressed before.
//
// Nearly all of a compressor's time goes into looking for matches. Within a stretch that a rewrite
// leaves alone, the old sequences that refer to nothing outside it are copied as they are stored.
// Any other match is checked against the new bytes, and searched for only if it is gone. The output
// is an ordinary LZ4 block, with no byte of what lay between the stretches.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "table/origin.h"

namespace neap::table {

class Lz4Splicer {
 public:
  // `stretches` are those of `raw`, in order. It reads up to kStrideBytes past `raw`. The result is
  // in `scratch`, and its loans replace `loans`.
  std::string_view Compress(std::string_view raw, std::span<const Stretch> stretches,
                            std::string& scratch, std::vector<Loan>& loans);

 private:
  double excess_loss_ = 0;  // Against the library, summed over recent samples.
  bool trusted_ = false;
  std::size_t untrusted_blocks_ = 0;
};

}  // namespace neap::table
