#pragma once

#include "base/unit_id.hpp"

namespace ras {

/// By contingency, or empty: sets of units that its entry may trip, the preferred one first. They
/// name no output or load, so the result of one search serves the tables of later states.
using UnitCandidates = std::vector<std::vector<UnitSet>>;

}  // namespace ras
