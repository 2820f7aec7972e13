#pragma once

// What one single entry contributes to the flows and margins of its pairs. pair_filter.hpp has the
// equations.

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// A monitored row of which the single can take half of the spare capacity or more.
struct ExposedRow {
  std::uint32_t row = 0;
  /// It does so once the magnitude of its transfer, with its margin, has risen by this much. 0 or
  /// less for a row that is exposed in every pair.
  float min_change_mw = 0;
  /// After the outage and its entry.
  float flow = 0;
  /// The range of the flow in which it is secure with the single's own margin.
  float min_flow = 0;
  float max_flow = 0;
  /// Of the single's outage column.
  float transfer_effect = 0;
  /// Bounds the change of that margin for each MW by which the imbalance changes.
  float margin_slope = 0;
  /// The magnitude of SingleExposure::added_margins.
  float added_margin = 0;
};

/// The values of a single that add up in a pair, or enter its element rows.
struct SingleTotals {
  /// The supply that the outage and the units remove, less the shed.
  float net_loss_mw = 0;
  /// OutageModel::compute_deficit_mw.
  float deficit_mw = 0;
  /// The units' part of the governors' response, and of the cap on generation.
  float unit_share = 0;
  std::uint64_t unit_output_kw = 0;
  /// Of its element row, with no outage and for any shed.
  float element_margin_mw = 0;
  /// Bounds the CapacityEffect on its element row, for each MW of imbalance.
  float element_slope = 0;
};

struct SingleExposure {
  /// Consecutive ranks of the entry at one bus.
  struct BusFeeders {
    const float* column = nullptr;
    std::size_t rank_count = 0;
  };

  /// If false, the other members are empty, and each of its pairs needs a power flow.
  bool can_superpose = false;
  SingleTotals totals;
  UnitIndices units;
  std::vector<Rank> ranks;
  std::vector<BusFeeders> buses;
  /// By row of a flow vector: the effect of the outage and its entry.
  FlowVector changes;
  /// By row of a flow vector: bounds what the units and any part of the shed add to a margin. A
  /// monitored row also has the transfer's totals.element_margin_mw. It is negative for a row that
  /// is exposed in every pair, and the lowest float for one that the outage opens.
  FlowVector added_margins;
  /// In ascending order of min_change_mw, and complete up to max_change_mw.
  std::vector<ExposedRow> rows;
  float max_change_mw = 0;
  /// The imbalance for which the single's own margins are, and ExposedRow::margin_slope of its
  /// element row.
  float imbalance_mw = 0;
  float element_margin_slope = 0;
};

SingleExposure describe_exposure(const DraftTable& table, ContingencyId id, bool applies_gains);

}  // namespace ras
