#pragma once

#include "arming/reporting/explain.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// What the loss of a set of elements would do, given a table and the health of the field.
struct WhatIf {
  /// Its security and frequencies are those with the unreachable targets closed.
  EntryExplanation explanation;
  /// The members that shed nothing.
  std::vector<ContingencyId> undetectable_contingencies;
  std::vector<ContingencyId> out_of_service_contingencies;
  /// The targets of the entry that would not open within the deadline.
  std::vector<FeederId> unreachable_feeders;
  UnitSet unreachable_units;
};

/// The contingencies are in detection order. field is null for a past table: every node then counts
/// as healthy, and every element as in service, since it can have returned and been lost.
/// manual_shed_mw is from sum_manual_sheds_mw.
WhatIf evaluate_what_if(const GridModel& model, const ComputedTable& computed,
                        const FieldHealth* field, std::span<const ContingencyId> contingencies,
                        double manual_shed_mw = 0);

/// The manual sheds that the table's snapshot lacks, and that its events will therefore state.
double sum_manual_sheds_mw(const History& history, const TableId& table);

}  // namespace ras
