#pragma once

// Linearizes what an AC case violates, for the linear program of its entry.

#include "arming/network/ac_study.hpp"
#include "arming/types/settings.hpp"

namespace ras {

/// Amounts of relief are those of the whole entry, as in ShedRequirement.
struct AcViolation {
  AcVerdict kind = AcVerdict::overload;
  /// The branch of an overload, or the bus of a low voltage.
  std::uint32_t element = 0;
  std::vector<float> bus_relief;
  /// What the case's entry gives, what just reaches the limit, and what also leaves the margin.
  double present_mw = 0;
  double minimum_mw = 0;
  double target_mw = 0;
};

double compute_relief_mw(const AcStudy& study, std::span<const float> bus_relief,
                         std::span<const FeederId> feeders);

/// The worst few of each kind, with those that are within a margin of their limit. It leaves out
/// what no shed can cure, so that the others are cured all the same.
/// includes_near_limits adds the elements that are a little inside their margins, with a target
/// that the entry meets already. They bound how much of the entry a table may remove.
std::vector<AcViolation> list_violations(const AcStudy& study, const AcCase& ac_case,
                                         const Settings& settings,
                                         bool includes_near_limits = false);

}  // namespace ras
