#pragma once

#include "arming/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Replacements for the feeders of the entry that are in excluded, in ascending order. They come
/// from the same version's available feeders, outside the entry and outside excluded. They
/// restore the lost relief as far as they can while the total stays within 5% of the entry's MW.
///
/// ordered is the episode's earlier make-up. Those feeders are not returned again, and count as
/// shed unless they are in excluded. Takes a few milliseconds at rated size.
std::vector<FeederId> get_makeup_feeders(const GridModel& model, const ComputedTable& computed,
                                         std::span<const ContingencyId> contingencies,
                                         std::span<const FeederId> excluded,
                                         std::span<const FeederId> ordered = {});

/// Available feeders outside excluded, taken in priority order until their load reaches
/// amount_mw or none is left. In ascending order.
std::vector<FeederId> select_manual_shed(const GridModel& model, const TableDetails& details,
                                         double amount_mw, std::span<const FeederId> excluded = {});

}  // namespace ras
