#pragma once

// Tools write a large round number where a limit was never entered.

namespace ras {

/// Whether a limit in MW or MVA, of either sign, stands for "not given" whatever its context.
bool is_placeholder(double limit);

/// lowest_mva is the lowest rating that the branch has.
bool is_placeholder_rating(double rating_mva, double lowest_mva);

/// For a unit's PMAX or PMIN. machine_base_mva is 0 if the case does not state it.
bool is_placeholder_output_limit(double limit_mw, double machine_base_mva, double system_load_mw);

}  // namespace ras
