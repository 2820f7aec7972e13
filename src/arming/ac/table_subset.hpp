#pragma once

#include "scheme/table/arming_table.hpp"

namespace ras {

/// A copy that has the same entries for sets of up to max_size members. An entry reads every term,
/// so it is several times faster on the copy.
ArmingTable copy_small_terms(const ArmingTable& table, std::size_t max_size);

}  // namespace ras
