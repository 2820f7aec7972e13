#pragma once

#include "controller/commands/standing_restorations.hpp"

namespace ras {

/// An order, divided among the substations. It depends only on the replicated state, so that every
/// controller derives the same statement.
struct OrderBatch {
  /// Each has a certificate without signatures.
  std::vector<std::pair<SubstationId, BreakerOrder>> parts;
  Bytes statement;
};

/// The feeders of one restoration that close at the activation of one table.
using CloseBatches = std::map<std::pair<TableId, std::uint64_t>, OrderBatch>;

/// order is not empty, and its actuators are in the model.
OrderBatch make_trip_batch(const GridModel& model, const TripOrder& order);
/// Adds a batch for each restoration that owns some of the table's reclosing_feeders.
void add_close_batches(const StateContext& context, const TableId& table,
                       std::span<const FeederId> reclosing_feeders,
                       const std::map<FeederId, const FieldCommand*>& owners,
                       CloseBatches& batches);

}  // namespace ras
