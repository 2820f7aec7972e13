#pragma once

#include <map>

#include "arming/types/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

struct ExplainedFeeder {
  FeederId feeder = 0;
  double load_mw = 0;
  /// What called for the feeder, such as "power balance" or "branch 17 (Alder - Birch)".
  std::string constraint;
};

struct ExplainedZone {
  ZoneId zone = 0;
  double load_mw = 0;
  std::vector<ExplainedFeeder> feeders;
};

struct EntrySecurity {
  bool splits_grid = false;
  double max_loading_percent = 0;
  /// The lost supply that neither the shed nor the balance headroom covers; 0 within rounding.
  double deficit_mw = 0;
  double min_frequency_hz = 0;
  bool reaches_underfrequency_stage = false;
  double max_frequency_hz = 0;
  bool exceeds_frequency_limit = false;
  /// On the main island: the shed and the lost exports, less the lost supply.
  double surplus_mw = 0;

  bool is_main_island_secure() const {
    return max_loading_percent <= 100 && deficit_mw == 0 && !reaches_underfrequency_stage &&
           !exceeds_frequency_limit;
  }
  bool is_secure() const { return !splits_grid && is_main_island_secure(); }
};

/// A power flow of a set of any size, with the feeders shed and the units tripped, on the state
/// that details is for.
EntrySecurity assess_entry(const GridModel& model, const TableDetails& details,
                           std::span<const ContingencyId> contingencies,
                           std::span<const FeederId> feeders, const UnitSet& units = {});

struct EntryExplanation {
  double load_mw = 0;
  /// The zones that shed, in ascending order.
  std::vector<ExplainedZone> zones;
  Assurance assurance = Assurance::unverified;
  /// From a power flow and the frequency model of this very set, of any size, on the state that the
  /// table is for.
  bool is_secure = true;
  double max_loading_percent = 0;
  double min_frequency_hz = 0;
  double max_frequency_hz = 0;
  /// The branch relief that the storm budget keeps out of the entry.
  double withheld_mw = 0;
  /// From get_vouching_model.
  std::string_view verified_by;
  /// The AC power flow of this very set, which is_secure includes.
  AcResult ac;
  /// What the entry leaves, and what would cure that.
  std::vector<BranchOverload> overloads;
  std::vector<GeneratorChange> generator_changes;
  /// The units that the entry trips, with their outputs. load_mw is customer load only.
  std::map<UnitId, double> units_mw;
  /// Whether the storm budget or the cap on generation keeps a unit out of the entry.
  bool has_withheld_units = false;
};

/// The contingencies are in detection order, and must be in the model. Takes a few milliseconds at
/// rated size. manual_shed_mw is what has been shed by hand since the table's snapshot.
EntryExplanation explain_entry(const GridModel& model, const ComputedTable& computed,
                               std::span<const ContingencyId> contingencies,
                               double manual_shed_mw = 0);

/// A follower's check of the leader's table against its own. Returns a description of the
/// largest difference between single entries that neither telemetry skew nor the choice of another
/// plan explains.
std::optional<std::string> compare_tables(const TableDetails& leader, const TableDetails& own);

}  // namespace ras
