#pragma once

// What the host gives a Controller at its start, and what it gets from each cycle.

#include "arming/types/deployed_model.hpp"
#include "controller/archive_queue.hpp"
#include "controller/commands/endorser.hpp"
#include "controller/tables/table_distributor.hpp"

namespace ras {

struct ControllerSetup {
  /// Gives the controller's index and the number of controllers.
  raft::Config consensus;
  /// Revision 0.
  std::shared_ptr<const GridModel> model;
  Settings initial_settings;
  /// From make_provisioned_table.
  TablePointer provisioned_default;
  FragmentSigner sign_fragments;
  StatementSigner sign_statement;
  RetentionLimits retention;
  /// Absent on a network with multicast; otherwise WanConfig::unicast_rate_mbit_s.
  std::optional<double> unicast_rate_mbit_s;
  /// Null until `rasctl model provision` has written the files.
  std::shared_ptr<const DeployedModel> deployed_model;
  /// Whether initial_settings and provisioned_default can differ at a later start. The first
  /// version is then followed by a snapshot, which stores them.
  bool may_provisioning_change = false;
  /// Whether the stored data has been used with other loads or ratings than those of model.
  bool has_first_model_changed = false;
  /// Whether an exception in a step of the main thread raises an alarm, and ends only that step.
  /// The daemon sets it. Tests and the simulator do not, so that such an error fails them.
  bool catches_step_errors = false;
};

/// A version is durable in this controller's log. It may yet fail to commit.
struct VersionStored {
  Version version = default_version;
  Digest digest{};
};

struct BecameLeader {
  raft::Term term = 0;
};

/// For the first time since its start, the controller is caught up and a version is active.
struct BecameArmed {};

using Milestone = std::variant<VersionStored, VersionPushed, BecameLeader, BecameArmed>;

/// What the host must do, most urgent first.
struct ControllerOutput {
  std::vector<FeedContent> feed;
  std::vector<OutgoingMessage> messages;
  /// Perform it, then call handle_write_result.
  std::optional<raft::WriteRequest> write;
  /// Perform it, then call handle_archive_result.
  std::optional<ArchiveRequest> archive;
  /// Run each, then call handle_computation_result.
  std::vector<Computation> computations;
  /// One for each submit_request.
  std::vector<RequestAnswer> answers;
  /// For the host's log.
  std::vector<Milestone> milestones;
};

}  // namespace ras
