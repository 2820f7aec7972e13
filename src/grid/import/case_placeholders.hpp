#pragma once

// Tools write a large round number where a limit was never entered.

#include "grid/import/grid_case.hpp"

namespace ras {

/// Whether a limit in MW or MVA, of either sign, stands for "not given" whatever its context.
bool is_placeholder(double limit);

struct StatedRating {
  std::string_view field;
  /// 0 for none.
  double rating_mva = 0;
};

/// A unit's limits as its record has them. They may be infinite.
struct StatedLimits {
  double max_mw = 0;
  double min_mw = 0;
  double machine_base_mva = 0;
};

/// Sets the limits of a case's elements from the stated values that are not placeholders.
class CaseLimits {
 public:
  /// The case has all its loads.
  explicit CaseLimits(GridCase& grid_case);

  /// Gives the last branch the largest of the ratings.
  void set_rating(std::span<const StatedRating> ratings);
  /// Gives the last generator its capacity and its minimum output.
  void set_output_limits(const StatedLimits& limits);
  void add_notes() const;

 private:
  GridCase& case_;
  double load_mw_ = 0;
  NoteItems ignored_ratings_;
  NoteItems changed_capacities_;
};

}  // namespace ras
