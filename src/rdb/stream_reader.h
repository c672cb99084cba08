// rdb/stream_reader.h: the value of a stream, in each of its five encodings.
#pragma once

#include "rdb/contents.h"
#include "rdb/input.h"

namespace neap::rdb {

// A failure, the sink's too, stops the input.
void ReadStream(Input& input, int encoding, Sink& sink);

// Passes on what a sink returned.
inline void Heed(Input& input, const Result<>& result) {
  if (!result) input.Stop(result.error());
}

}  // namespace neap::rdb
