#pragma once

// The units that a table may trip, and the ones that each contingency's entry does trip. A set of
// contingencies trips the union of the units of its members and of its pairs.

#include "scheme/table/arming_table.hpp"

namespace ras {

/// Indices into UnitTrips::get_units, in ascending order.
using UnitIndices = std::vector<std::uint32_t>;

/// The fractions of the grid's frequency response that go with a lost supply.
struct ResponseShares {
  double inertia = 0;
  /// Of the governors' response to a deficit.
  double governor = 0;
  /// The larger of inertia, and the share of the governors' response to a surplus.
  double lowering = 0;
};

struct AvailableUnit {
  UnitId id{};
  std::uint32_t bus = 0;
  SubstationId substation = 0;
  /// The contingency that monitors it.
  std::optional<ContingencyId> contingency;
  /// The radial lines that it is behind, the nearest first.
  std::vector<ContingencyId> radial_lines;
  double output_mw = 0;
  /// What it counts towards the cap, which allows for a rise of its output while the table is used.
  std::uint32_t max_output_kw = 0;
  /// Its output plus the headroom that its inertia and governor give.
  double loss_mw = 0;
  /// Of its whole trip, in MW of customer load.
  double cost = 0;
  ResponseShares shares;

  /// Whether the loss of one of the contingencies includes it.
  bool is_lost_in(const ContingencySet& contingencies) const {
    return std::ranges::any_of(contingencies, [&](ContingencyId member) {
      return contingency == member || std::ranges::count(radial_lines, member) > 0;
    });
  }
};

struct UnitLimits {
  std::uint32_t cap_kw = 0;
  /// The most output that a single may trip. With all of its feeders still closed, the frequency
  /// then stays above the second under-frequency stage.
  double max_single_mw = 0;
};

/// Threads may select for different contingencies at once.
class UnitTrips {
 public:
  /// units are in ascending order of ID. No contingency trips any at first. source_counts is by
  /// contingency: the number of generators behind a radial line.
  UnitTrips(std::vector<AvailableUnit> units, const UnitLimits& limits,
            std::vector<std::uint32_t> source_counts)
      : units_(std::move(units)),
        limits_(limits),
        source_counts_(std::move(source_counts)),
        selections_(source_counts_.size()),
        pair_selections_(source_counts_.size()) {}

  const std::vector<AvailableUnit>& get_units() const { return units_; }
  const UnitLimits& get_limits() const { return limits_; }
  std::uint32_t get_source_count(ContingencyId line) const { return source_counts_[line]; }

  const UnitIndices& get_selection(ContingencyId id) const { return selections_[id]; }
  void set_selection(ContingencyId id, UnitIndices indices) {
    selections_[id] = std::move(indices);
  }
  /// Those of the pairs whose lower ID is first.
  const std::vector<PairUnits>& get_pair_selections(ContingencyId first) const {
    return pair_selections_[first];
  }
  /// Empty indices remove the pair.
  void set_pair_selection(const ContingencySet& pair, UnitIndices indices);
  UnitIndices list_tripped(const ContingencySet& contingencies) const;
  /// list_tripped, without the units that the losses of the contingencies include.
  UnitIndices list_added(const ContingencySet& contingencies) const;

  /// nullopt if one of the units is not available.
  std::optional<UnitIndices> find_indices(const UnitSet& units) const;
  UnitSet list_ids(const UnitIndices& indices) const;

  double sum_values(const UnitIndices& indices, double AvailableUnit::*member) const;
  double sum_output_mw(const UnitIndices& indices) const {
    return sum_values(indices, &AvailableUnit::output_mw);
  }
  /// The most output that stays connected if one breaker or one substation fails.
  double compute_max_substation_mw(const UnitIndices& indices) const;
  std::uint64_t sum_max_output_kw(const UnitIndices& indices) const;
  bool exceeds_cap(const UnitIndices& indices) const;
  /// Adds to the cost of a line's entry. It is above 0 if two or three entries of this output
  /// would exceed the cap together, and so be alarmed.
  double compute_cap_penalty(const UnitIndices& indices) const;
  /// Whether one contingency may trip these.
  bool fits_single(const UnitIndices& indices) const {
    return !exceeds_cap(indices) && sum_output_mw(indices) <= limits_.max_single_mw;
  }

  /// The pairs of the contingencies that exceed the cap, and if max_size is 3, the triples with no
  /// such pair.
  std::vector<ContingencySet> list_sets_above_cap(std::vector<ContingencyId> contingencies,
                                                  std::size_t max_size) const;

 private:
  std::vector<AvailableUnit> units_;
  UnitLimits limits_;
  std::vector<std::uint32_t> source_counts_;
  std::vector<UnitIndices> selections_;
  std::vector<std::vector<PairUnits>> pair_selections_;
};

}  // namespace ras
