#pragma once

#include "scheme/table/local_default.hpp"

namespace ras {

/// One substation's part of a deficit that the frequency loop sheds.
///
/// A part is often smaller than a feeder, and independent roundings would add up. So all
/// substations of a zone derive one order of its feeders from the default, in which each advances
/// in proportion to its weight, and the zone opens a prefix of it. Only the last feeder is rounded.
class LoopShare {
 public:
  LoopShare() = default;
  /// The part is 0 if zone does not list the substation.
  LoopShare(const DefaultCommon& common, const DefaultZone& zone, SubstationId substation);

  /// The nominal load of the substation's feeders in the prefix for the whole grid's deficit.
  std::int64_t get_part_kw(std::int64_t deficit_kw) const;

 private:
  struct Step {
    /// The feeder is in the prefix for any larger deficit.
    double deficit_kw = 0;
    std::int32_t load_kw = 0;
  };

  std::vector<Step> steps_;
};

}  // namespace ras
