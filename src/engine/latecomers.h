// engine/latecomers.h: cuts the runs that were flushed onto a slice while it was being rewritten.
//
// They span all of the new slices. Under heavy writes they come to hundreds of MB, and no flush
// could go on while the editor cut those. So the rewrite first cuts them by itself, again and
// again, until what is left for the edit is small.
#pragma once

#include "engine/editor.h"

namespace neap::engine {

// What it cuts is added to the reservation, to the rewrite's inputs and to its stacks.
Task<Result<>> CutLatecomers(const Context& context, Editor& editor, Reservation& reservation,
                             Rewritten& rewritten);

}  // namespace neap::engine
