#include "field/substation/loop_share.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ras {
namespace {

/// The first share of the stack sheds 1 + this times the mean, and the last 1 - this.
constexpr double priority_taper = 0.5;

/// The fraction of a deficit that falls on the substation.
double compute_loop_weight(const DefaultCommon& common, const DefaultSubstation& substation) {
  const double depth = (substation.start_kw + substation.share_kw / 2.0) / common.stack_kw;
  return (1 + priority_taper * (1 - 2 * depth)) * substation.share_kw / common.stack_kw;
}

}  // namespace

LoopShare::LoopShare(const DefaultCommon& common, const DefaultZone& zone,
                     SubstationId substation) {
  struct RankedFeeder {
    /// The deficit at which its substation would open it with no regard to the others.
    double rank_kw = 0;
    std::int32_t load_kw = 0;
    bool is_own = false;
  };
  std::vector<RankedFeeder> order;
  double zone_weight = 0;
  for (const DefaultSubstation& member : zone.substations) {
    const double weight = compute_loop_weight(common, member);
    if (weight <= 0) {
      continue;
    }
    zone_weight += weight;
    double earlier_kw = 0;
    for (const DefaultFeeder& feeder : member.feeders) {
      const double due_kw = earlier_kw + feeder.nominal_kw / 1000.0 * member.rounding_permille;
      order.push_back({due_kw / weight, feeder.nominal_kw, member.substation == substation});
      earlier_kw += feeder.nominal_kw;
    }
  }
  std::ranges::stable_sort(order, {}, &RankedFeeder::rank_kw);
  // Multiples of the golden ratio cover the interval from 0 to 1 evenly, so the zones' errors
  // cancel.
  const double rounding = std::fmod(0.5 + zone.zone * std::numbers::phi, 1);
  double earlier_kw = 0;
  for (const RankedFeeder& feeder : order) {
    if (feeder.is_own) {
      steps_.push_back({(earlier_kw + rounding * feeder.load_kw) / zone_weight, feeder.load_kw});
    }
    earlier_kw += feeder.load_kw;
  }
}

std::int64_t LoopShare::get_part_kw(std::int64_t deficit_kw) const {
  std::int64_t part_kw = 0;
  for (const Step& step : steps_) {
    part_kw += static_cast<double>(deficit_kw) > step.deficit_kw ? step.load_kw : 0;
  }
  return part_kw;
}

}  // namespace ras
