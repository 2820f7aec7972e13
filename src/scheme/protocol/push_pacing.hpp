#pragma once

// A large table is pushed over a longer time than timing::push_pacing, so that its rate stays
// at about 3 Mbit/s. Faster, it would fill the queues of thin links, and every node that missed a
// fragment would ask for it at once.

#include "scheme/protocol/table_fragments.hpp"

namespace ras {

/// What a push of this table takes beyond timing::push_pacing. It is 0 below format
/// level 2, since older nodes would not wait for it.
Duration get_push_extension(const TableImage& image);

}  // namespace ras
