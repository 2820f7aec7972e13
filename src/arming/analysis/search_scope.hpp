#pragma once

#include "arming/analysis/shed_envelope.hpp"
#include "arming/network/pair_set.hpp"
#include "arming/optimization/prefix_sums.hpp"

namespace ras {

/// The triples that one search covers.
struct SearchScope {
  const DraftTable& table;
  const std::vector<ContingencyId>& participants;
  /// A triple that contains one of these is alarmed already, and is left out.
  const PairSet& insecure_pairs;
  const ShedEnvelope& envelope;
  const PrefixIndex& prefix_index;
  /// With gains, a flow is left out if a subset exceeds its limit: no shed was found for that.
  bool applies_gains = false;
  std::size_t thread_count = 1;

  Eigen::Index get_contingency_count() const { return std::ssize(table.get_singles()); }
  /// Whether a participant forms a triple of the scope with a pair that is secure.
  bool is_third(const ContingencySet& pair, ContingencyId third) const {
    return third != pair[0] && third != pair[1] && !insecure_pairs.contains(pair[0], third) &&
           !insecure_pairs.contains(pair[1], third);
  }
  /// The effect of shedding 1 MW at each bus.
  void compute_sensitivities(std::span<const std::uint32_t> rows, RowBlock& block) const {
    table.get_outages().get_sensitivities().compute_block(rows, 1, block);
  }
  /// The ranges of the envelope's parts. Drift can enlarge each load's effect, but not reverse it.
  /// The part of a loss of supply includes what its deficit can add to the CapacityEffect.
  void compute_ranges(std::span<const std::uint32_t> rows, const RowBlock& sensitivities,
                      EffectRanges& ranges) const {
    envelope.compute_ranges(sensitivities, 1 + table.get_outages().get_exposure().get_max_drift(),
                            ranges);
    const CapacityEffect& effect = table.get_outages().get_capacity_effect();
    for (const ContingencyId id : participants) {
      const float deficit_mw = table.get_outages().compute_deficit_mw({id});
      for (Eigen::Index index = 0; deficit_mw > 0 && index < std::ssize(rows); ++index) {
        ranges.lower(index, id) += deficit_mw * effect.get_min_slopes()[rows[index]];
        ranges.upper(index, id) += deficit_mw * effect.get_max_slopes()[rows[index]];
      }
      add_unit_ranges(id, rows, ranges);
    }
  }

 private:
  /// Another member may have tripped a unit already, so its range includes 0.
  void add_unit_ranges(ContingencyId id, std::span<const std::uint32_t> rows,
                       EffectRanges& ranges) const {
    const OutageModel& outages = table.get_outages();
    const UnitEffects& effects = outages.get_unit_effects();
    for (const std::uint32_t unit : table.get_common().contingencies[id].units) {
      const auto output_mw = float(outages.get_unit_trips()->get_units()[unit].output_mw);
      for (Eigen::Index index = 0; index < std::ssize(rows); ++index) {
        const float factor = effects.get_column(unit)[rows[index]];
        const float error = effects.get_max_error_mw(unit) * std::abs(factor);
        ranges.lower(index, id) += std::min(0.0F, output_mw * factor - error);
        ranges.upper(index, id) += std::max(0.0F, output_mw * factor + error);
      }
    }
  }
};

/// A bound that is within this fraction of a limit proves nothing, because of rounding error.
inline constexpr float bound_tolerance = 1e-4F;
/// The bound of a contingency that cannot be a member of the set.
inline constexpr float excluded_bound = -1e30F;

}  // namespace ras
