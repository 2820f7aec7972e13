#include "grid/import/case_placeholders.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace ras {
namespace {

/// lowest_mva is the lowest rating that the branch has.
bool is_placeholder_rating(double rating_mva, double lowest_mva) {
  // No short-time rating is further above the continuous one.
  constexpr double max_ratio = 3;
  return is_placeholder(rating_mva) || rating_mva > max_ratio * lowest_mva ||
         (rating_mva == 999 && rating_mva > lowest_mva);
}

/// machine_base_mva is 0 if the case does not state it.
bool is_placeholder_output_limit(double limit_mw, double machine_base_mva, double system_load_mw) {
  // A limit from this size on is a placeholder if the machine or the system is far smaller.
  constexpr double min_doubtful_mw = 999;
  constexpr double max_ratio = 2;
  const double magnitude_mw = std::abs(limit_mw);
  const double reference_mw = machine_base_mva > 0 ? machine_base_mva : system_load_mw;
  return is_placeholder(limit_mw) ||
         (magnitude_mw >= min_doubtful_mw && magnitude_mw > max_ratio * reference_mw) ||
         (std::floor(magnitude_mw) == 999 && machine_base_mva < magnitude_mw / 1.1);
}

/// 0 for no limit.
double normalize_limit(double limit) {
  return limit > 0 && limit <= 1e9 ? limit : 0;
}

}  // namespace

bool is_placeholder(double limit) {
  // 9900 to 10,000, 99,000 to 100,000, and so on.
  constexpr double min_placeholder = 9900;
  constexpr double min_share_of_power_of_ten = 0.99;
  const double magnitude = std::abs(limit);
  return magnitude >= 1e5 ||
         (magnitude >= min_placeholder &&
          magnitude >= min_share_of_power_of_ten * std::pow(10, std::ceil(std::log10(magnitude))));
}

CaseLimits::CaseLimits(GridCase& grid_case) : case_(grid_case) {
  for (const CaseLoad& load : case_.loads) {
    load_mw_ += std::max(load.load_mw, 0.0);
  }
}

void CaseLimits::set_rating(std::span<const StatedRating> ratings) {
  // PSS/E's own examples have 1 MVA in the ratings that they do not use.
  const auto is_unused = [&](const StatedRating& rating) {
    const double first_mva = normalize_limit(ratings.front().rating_mva);
    return rating.rating_mva == 1 && (first_mva == 0 || first_mva > 1);
  };
  double lowest_mva = HUGE_VAL;
  for (const StatedRating& rating : ratings) {
    if (normalize_limit(rating.rating_mva) > 0 && !is_unused(rating)) {
      lowest_mva = std::min(lowest_mva, rating.rating_mva);
    }
  }
  double& emergency_mva = case_.branches.back().emergency_rating_mw;
  for (const StatedRating& rating : ratings) {
    if (const double rating_mva = normalize_limit(rating.rating_mva);
        is_unused(rating) || is_placeholder_rating(rating_mva, lowest_mva)) {
      ignored_ratings_.push_back(fmt::format(
          "{}: {} is {}{}", case_.describe_branch(case_.branches.size() - 1), rating.field,
          rating_mva,
          is_placeholder(lowest_mva) ? "" : fmt::format(", beside a rating of {}", lowest_mva)));
    } else {
      emergency_mva = std::max(emergency_mva, rating_mva);
    }
  }
}

void CaseLimits::set_output_limits(const StatedLimits& limits) {
  // MBASE defaults to the base of the system.
  const double stated_mva = normalize_limit(limits.machine_base_mva);
  const double base_mva =
      stated_mva == case_.base_mva || is_placeholder(stated_mva) ? 0 : stated_mva;
  const auto is_given = [&](double limit_mw) {
    return !is_placeholder_output_limit(limit_mw, base_mva, load_mw_);
  };
  const double stated_mw = std::max(limits.max_mw, 0.0);
  const double assumed_mw = base_mva <= 2 * load_mw_ ? base_mva : 0;
  Generator& unit = case_.generators.back();
  unit.capacity_mw = std::max(is_given(limits.max_mw) ? stated_mw : assumed_mw, unit.output_mw);
  case_.machines.back().min_output_mw = is_given(limits.min_mw) ? limits.min_mw : 0;
  if (unit.capacity_mw != stated_mw) {
    changed_capacities_.push_back(fmt::format("{}: {} MW becomes {}",
                                              case_.describe_generator(case_.generators.size() - 1),
                                              limits.max_mw, unit.capacity_mw));
  }
}

void CaseLimits::add_notes() const {
  add_itemized_note(case_.notes, "Ignored: ratings that are placeholders", ignored_ratings_);
  add_itemized_note(case_.notes,
                    "Changed: PMAX is a placeholder or below PG, so it becomes MBASE or PG",
                    changed_capacities_);
}

}  // namespace ras
