#pragma once

// What each physical loss should have opened, from the published entry rule and the ground truth.
//
// The scheme chooses the version, and the commands that the breakers received show which. A loss
// after that version's snapshot is open against it, and one whose element it shows as out is not.
// A loss around the snapshot may be either: the reading that fits the commands best is taken.

#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// In time order, to within max_relay_delay.
using Losses = std::vector<const Loss*>;

struct ExpectedShed {
  const Loss* loss = nullptr;
  /// Null if the loss was left to the local default.
  const Table* table = nullptr;
  /// The losses that are open against the table, up to and including this one.
  Losses open_losses;
  /// The feeders that this loss adds to the entry.
  FeederSet targets;
  /// Likewise the units, if they were generating. Those that depend on the order of the losses, at
  /// the cap or the storm budget, are in alternative_units instead.
  std::set<UnitId> unit_targets;
  std::set<UnitId> alternative_units;
  /// The targets that the loss alone selects in every fresh version, and that no storm budget can
  /// withhold. A node needs neither the table nor the other losses to know them.
  FeederSet certain_targets;
  /// The branch relief of the open losses that the table's storm budget withholds.
  FeederSet withheld_feeders;
  /// What the budget selects instead, at a node that has the losses in flight in another order.
  FeederSet alternative_feeders;
  /// The feeders that this order of the losses selects and another does not. They are no targets.
  FeederSet order_dependent_feeders;
  /// At a change of version whose corrections did not open: what the new version sheds for the
  /// earlier losses beyond their own targets, and the part of this loss's share that they had
  /// opened.
  double correction_mw = 0;
  double reused_mw = 0;
  /// The leader's replacements that opened while this was the latest loss on their version.
  std::vector<const Command*> replacements;

  const Loss& get_first_open_loss() const {
    return *std::ranges::min(open_losses, {}, &Loss::index);
  }
};

/// One for each loss, by its index.
std::vector<ExpectedShed> compute_expected_sheds(const RunRecords& run);

/// The entry of the table for the losses.
FeederSet compute_entry(const Table& table, std::span<const Loss* const> losses);
std::set<UnitId> compute_unit_entry(const Table& table, std::span<const Loss* const> losses);
/// The same feeders with no storm budget.
FeederSet compute_full_entry(const Table& table, std::span<const Loss* const> losses);
/// What the losses would add to that entry if each had the power that the table assumes.
FeederSet compute_smaller_loss_relief(const Table& table, std::span<const Loss* const> losses);
/// What a node can select that lacks some losses of the interval, or has them in another order.
/// Empty unless the interval has two.
FeederSet compute_alternative_feeders(const Table& table, const Losses& losses, Interval interval);
/// Each list of losses, ending with the last, that can be open against the table; longest first.
std::vector<Losses> list_open_losses(const RunRecords& run, const Table& table, const Loss& last);

/// Whether the table cannot have measured the feeder's closing, and the loss alone selects it or an
/// earlier loss of the same element opened it. The grid then needs it again.
bool is_repeated_shed(const RunRecords& run, const Table& table, const Command& trip);

}  // namespace ras::sim::audit
