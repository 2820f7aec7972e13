#pragma once

#include "arming/pair_set.hpp"
#include "arming/prefix_sums.hpp"
#include "arming/shed_envelope.hpp"

namespace ras {

/// The triples that one search covers, and the flows that it checks: those of one load level.
struct SearchScope {
  const DraftTable& table;
  const std::vector<ContingencyId>& participants;
  /// A triple that contains one of these is alarmed already, and is left out.
  const PairSet& insecure_pairs;
  const ShedEnvelope& envelope;
  const PrefixIndex& prefix_index;
  std::uint32_t level = 0;
  /// With gains, a flow is left out if a subset exceeds its limit: no shed was found for that.
  bool applies_gains = false;
  std::size_t thread_count = 1;

  Eigen::Index get_contingency_count() const { return std::ssize(table.get_singles()); }
  /// Whether a participant forms a triple of the scope with a pair that is secure.
  bool is_third(const ContingencySet& pair, ContingencyId third) const {
    return third != pair[0] && third != pair[1] && !insecure_pairs.contains(pair[0], third) &&
           !insecure_pairs.contains(pair[1], third);
  }
  /// The effect at this level of shedding 1 MW of the operating point's load at each bus.
  void compute_sensitivities(std::span<const std::uint32_t> rows, RowBlock& block) const {
    const OutageModel& outages = table.get_outages();
    outages.get_sensitivities().compute_block(rows, outages.get_levels()[level].feeder_scale,
                                              block);
  }
  /// The ranges of the envelope's parts. Drift can enlarge each load's effect, but not reverse it.
  void compute_ranges(const RowBlock& sensitivities, EffectRanges& ranges) const {
    envelope.compute_ranges(sensitivities, get_max_load_scale(), ranges);
  }
  /// Margins are those of the last level, whose loads are the highest.
  float get_max_load_scale() const {
    const OutageModel& outages = table.get_outages();
    const auto& levels = outages.get_levels();
    return 1 + outages.get_exposure().get_max_drift() *
                   float(levels.back().feeder_scale / levels[level].feeder_scale);
  }
};

/// A bound that is within this fraction of a limit proves nothing, because of rounding error.
inline constexpr float bound_tolerance = 1e-4F;
/// The bound of a contingency that cannot be a member of the set.
inline constexpr float excluded_bound = -1e30F;

}  // namespace ras
