#include "grid/import/case_placeholders.hpp"

#include <cmath>

namespace ras {

bool is_placeholder(double limit) {
  // 9900 to 10,000, 99,000 to 100,000, and so on.
  constexpr double min_placeholder = 9900;
  constexpr double min_share_of_power_of_ten = 0.99;
  const double magnitude = std::abs(limit);
  return magnitude >= 1e5 ||
         (magnitude >= min_placeholder &&
          magnitude >= min_share_of_power_of_ten * std::pow(10, std::ceil(std::log10(magnitude))));
}

bool is_placeholder_rating(double rating_mva, double lowest_mva) {
  // No short-time rating is further above the continuous one.
  constexpr double max_ratio = 3;
  return is_placeholder(rating_mva) || rating_mva > max_ratio * lowest_mva ||
         (rating_mva == 999 && rating_mva > lowest_mva);
}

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

}  // namespace ras
