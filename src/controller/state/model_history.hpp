#pragma once

// The revisions of the grid model in the replicated history. Each is a successor of the one before
// (grid/change/model_merge.hpp), so every record stays valid. Only tables and settings, which have
// an element for each ID, must be carried over.

#include "controller/state/history.hpp"

namespace ras {

/// Appends the model and its settings, or sets the failure in result. Throws InputError for a model
/// of a later release: skipping it would make replicas diverge.
void revise_model(History& history, const ChangeModel& change, const Attribution& attribution,
                  CommandResult& result);

/// The table, with StoredTable::later_model set if it needs that.
TablePointer bind_to_current_model(const History& history, const TablePointer& table);

/// The model that the table was computed for, as far as it is stored, and the table as it decodes
/// for that model.
std::pair<std::shared_ptr<const GridModel>, TablePointer> bind_to_own_model(
    const History& history, const TablePointer& table);

/// Fills in what a snapshot leaves out, except the grid of revision 0. Returns false if a model is
/// malformed.
bool decode_models(History& history);

/// An earlier build drops such a revision, so the log refuses a rollback to it on every replica.
bool precedes_stored_models(const History& history, const SettingsRevision& settings);

/// A stored revision, with the current settings of the elements that have been added since.
Settings restore_settings(const History& history, const SettingsRevision& target);

/// restore_settings, with the exemptions of base, which is the revision that the rollback replaces.
Settings make_rollback_settings(const History& history, const SettingsRevision& base,
                                const SettingsRevision& target);

/// Every build applies a logged RollBackSettings as restore_settings. This replaces the command
/// with a ChangeSettings where make_rollback_settings differs. The accepting controller and the
/// leader both call it, since either may be of the previous release.
void resolve_rollback(const History& history, OperatorCommand& command);

}  // namespace ras
