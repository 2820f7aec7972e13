#include "controller/consensus_driver.hpp"

#include <bit>

#include "base/errors.hpp"
#include "controller/controller_parameters.hpp"
#include "controller/tracking/tracking_parameters.hpp"

namespace ras {
namespace {

/// The replay of a whole log after a start takes up to a second, during which reports are due.
constexpr std::size_t max_replayed_entries_per_call = 4;

bool are_most_detectors_silent(const FieldHealth& health) {
  int balance = 0;
  for (const NodeHealth& detector : health.detectors) {
    if (!detector.is_retired) {
      balance += detector.is_silent ? 1 : -1;
    }
  }
  return balance > 0;
}

}  // namespace

ConsensusDriver::ConsensusDriver(ControllerComponents& components, ModelScope& model_scope,
                                 AlarmCollector& alarms, MessageRouter& router,
                                 bool may_provisioning_change, std::uint64_t seed)
    : components_(components),
      model_scope_(model_scope),
      alarms_(alarms),
      router_(router),
      proposed_history_id_(std::max(seed, raft::released_history_id + 1)),
      does_replay_depend_on_files_(may_provisioning_change) {}

void ConsensusDriver::handle_encoded_snapshot(ComputationResult result) {
  is_encoding_snapshot_ = false;
  components_.raft_node.save_snapshot(result.snapshot_index, std::move(result.encoded_snapshot));
}

void ConsensusDriver::exchange_with_consensus(Duration monotonic, ControllerOutput& output) {
  const raft::HistoryId history_id = components_.state.get_history().id;
  if (history_id != raft::unknown_history_id) {
    components_.raft_node.set_history_id(history_id);
  }
  const FormatLevel level = components_.state.get_history().format_level;
  components_.raft_node.raise_format_level(to_number(level));
  components_.raft_node.set_campaign_penalty(components_.coverage.get_campaign_penalty());
  for (LogCommand& command : std::exchange(components_.outbox.proposals, {})) {
    if (auto* const commit = std::get_if<CommitTable>(&command)) {
      commit->history_id = components_.consensus.may_name_history
                               ? proposed_history_id_
                               : components_.consensus.history_id;
      commit->episode_timing.emplace();
      for (const NodeHealth& detector : components_.field_monitor.get_health().detectors) {
        if (detector.is_silent && !detector.is_retired) {
          commit->silent_detectors.push_back(detector.node.index);
        }
      }
    }
    if (components_.consensus.is_ready_leader && get_required_format_level(command) <= level) {
      components_.raft_node.propose(encode_log_command(command, level));
    }
  }
  for (auto& [peer, message] : std::exchange(components_.outbox.peer_messages, {})) {
    if (auto* const report = std::get_if<CoverageReport>(&message)) {
      components_.alarm_manager.add_alarm_times(peer, *report);
      report->command_count_at_cold_start = components_.command_count_at_cold_start;
    }
    components_.raft_node.send_message(peer, encode_peer_message(message));
  }
  // Consensus runs on the monotonic clock, so that a correction of the time costs no election.
  handle_consensus_output(components_.raft_node.take_output(TimePoint(monotonic)),
                          components_.clock.get_time(monotonic), output);
  const raft::Status before =
      std::exchange(components_.consensus, components_.raft_node.get_status());
  // After an outage of its own network, as after a pause, the field's silence means nothing.
  if (std::has_single_bit(before.reachable_mask) &&
      !std::has_single_bit(components_.consensus.reachable_mask) &&
      monotonic >= components_.started_at + EstimatorParameters::heartbeat_timeout &&
      are_most_detectors_silent(components_.field_monitor.get_health())) {
    alarms_.record_resumption(monotonic);
    components_.status.is_starting = true;
  }
  if (!unapplied_entries_.empty() || uninstalled_snapshot_) {
    components_.consensus.is_caught_up = false;
    components_.consensus.is_ready_leader = false;
  }
  if (components_.consensus.is_ready_leader && !components_.command_count_at_cold_start) {
    components_.command_count_at_cold_start = components_.state.get_orders().command_count;
  }
  components_.override_journal.advance();
  if (components_.consensus.is_caught_up && std::exchange(has_unpublished_changes_, false)) {
    components_.outbox.feed.emplace_back(FeedGap{});
  }
  if (components_.consensus.term != before.term ||
      components_.consensus.is_ready_leader != before.is_ready_leader) {
    components_.trip_recorder.restart_submissions();
  }
  if (components_.consensus.role == raft::NodeRole::leader &&
      (before.role != raft::NodeRole::leader || components_.consensus.term != before.term)) {
    output.milestones.emplace_back(BecameLeader{components_.consensus.term});
  }
}

void ConsensusDriver::handle_consensus_output(raft::Output consensus_output, TimePoint now,
                                              ControllerOutput& output) {
  if (consensus_output.write) {
    output.write = std::move(consensus_output.write);
  }
  for (const raft::Entry& entry : consensus_output.durable_entries) {
    const LogCommand command = decode_log_command(*entry.payload);
    const auto* const commit = std::get_if<CommitTable>(&command);
    if (commit != nullptr && commit->table.image.id.version != default_version) {
      const VersionStored stored{commit->table.image.id.version, commit->table.digest};
      components_.scheduler.reserve_version(stored.version);
      output.milestones.emplace_back(stored);
    }
    if (commit != nullptr) {
      components_.distributor.endorse_table(commit->table.image, now);
    }
    components_.dispatcher.endorse_command(command, now);
  }
  // After the endorsements, which the leader then has when these packets commit an entry.
  for (raft::PeerBytes& packet : consensus_output.packets) {
    components_.outbox.messages.push_back({Destination::to_node({Role::controller, packet.peer}),
                                           PeerPacket{std::move(packet.bytes)}});
  }
  if (consensus_output.snapshot_to_check) {
    components_.outbox.computations.push_back(
        {ComputationKind::snapshot_check,
         [snapshot = consensus_output.snapshot_to_check](std::size_t /*thread_count*/) {
           return ComputationResult{.kind = ComputationKind::snapshot_check,
                                    .is_snapshot_valid = decode_snapshot(*snapshot).has_value()};
         }});
  }
  if (consensus_output.snapshot_to_install) {
    unapplied_entries_.clear();
    if (!std::exchange(uninstalled_snapshot_, consensus_output.snapshot_to_install)) {
      start_snapshot_decoding();
    }
  }
  std::ranges::move(consensus_output.committed_entries, std::back_inserter(unapplied_entries_));
  if (!uninstalled_snapshot_ && !unapplied_entries_.empty()) {
    apply_entries(now);
  }
  if (consensus_output.due_snapshot_index && !is_encoding_snapshot_ && !uninstalled_snapshot_ &&
      unapplied_entries_.empty()) {
    start_snapshot_encoding(*consensus_output.due_snapshot_index);
  }
  for (const raft::PeerBytes& message : consensus_output.messages) {
    components_.computation_failures.run_step("message", components_.clock.get_monotonic(now),
                                              [&] { router_.handle_peer_message(message, now); });
  }
}

void ConsensusDriver::start_snapshot_encoding(raft::LogIndex index) {
  is_encoding_snapshot_ = true;
  SnapshotContent content = components_.state.take_snapshot();
  content.unarchived_records = components_.archive_queue.get_batches();
  components_.outbox.computations.push_back(
      {ComputationKind::snapshot_encoding,
       [index, content = std::move(content)](std::size_t /*thread_count*/) {
         Bytes encoded = encode_snapshot(content);
         // It replaces the log, on this controller and on any peer that is behind.
         RAS_CHECK(decode_snapshot(encoded), "the snapshot at index {} cannot be decoded", index);
         return ComputationResult{.kind = ComputationKind::snapshot_encoding,
                                  .snapshot_index = index,
                                  .encoded_snapshot = std::move(encoded)};
       }});
}

void ConsensusDriver::start_snapshot_decoding() {
  components_.outbox.computations.push_back(
      {ComputationKind::snapshot_decoding,
       [snapshot = *uninstalled_snapshot_](std::size_t /*thread_count*/) {
         return ComputationResult{.kind = ComputationKind::snapshot_decoding,
                                  .snapshot_index = snapshot.position.index,
                                  .decoded_snapshot = decode_snapshot(*snapshot.data)};
       }});
}

void ConsensusDriver::handle_decoded_snapshot(ComputationResult result, TimePoint now) {
  if (result.snapshot_index != uninstalled_snapshot_->position.index) {
    return start_snapshot_decoding();
  }
  if (!result.decoded_snapshot) {
    has_undecodable_snapshot_ = true;
    return;
  }
  uninstalled_snapshot_.reset();
  does_replay_depend_on_files_ = false;
  has_unpublished_changes_ = true;
  components_.archive_queue.add_batches(std::move(result.decoded_snapshot->unarchived_records));
  components_.state.install_snapshot(std::move(*result.decoded_snapshot));
  model_scope_.adopt_model();
  components_.estimator.openings.load_stored_trips(now);
  components_.registry.adopt_stored_ids(now);
  apply_entries(now);
}

void ConsensusDriver::apply_entries(TimePoint now) {
  const std::size_t max_count =
      components_.consensus.is_caught_up ? SIZE_MAX : max_replayed_entries_per_call;
  for (std::size_t count = 0; count < max_count && !unapplied_entries_.empty(); ++count) {
    // An entry that throws does so on every controller, and at every replay.
    components_.computation_failures.run_step("log", components_.clock.get_monotonic(now), [&] {
      apply_entry(unapplied_entries_.front(), now);
    });
    unapplied_entries_.pop_front();
  }
  components_.trip_recorder.acknowledge_committed();
  components_.field_monitor.update_breaker_failures();
  components_.is_tick_requested = true;
}

void ConsensusDriver::apply_entry(const raft::Entry& entry, TimePoint now) {
  const LogCommand command = decode_log_command(*entry.payload);
  const StateChanges changes = components_.state.apply_command(command);
  if (!changes.expired_records.is_empty()) {
    components_.archive_queue.add_batches(
        {{entry.position.index, std::make_shared<const ExpiredRecords>(changes.expired_records)}});
  }
  if (const auto* const commit = std::get_if<CommitTable>(&command)) {
    if (!commit->episode_timing) {
      does_replay_depend_on_files_ = true;
    } else if (!is_encoding_snapshot_ && std::exchange(does_replay_depend_on_files_, false)) {
      start_snapshot_encoding(entry.position.index);
    }
  }
  model_scope_.adopt_model();
  if (changes.table && changes.table->image.id.version == default_version) {
    model_scope_.review_provisioning({Role::controller, components_.index});
  }
  for (const EventRecord& event : changes.events) {
    components_.registry.add_committed(event, now);
    has_unpublished_changes_ |= now + ControllerParameters::late_report_time >=
                                event.detected_at + TrackingParameters::event_horizon;
    alarms_.request_update();
  }
  for (const TripRecord& trip : changes.trips) {
    components_.estimator.openings.record_trip(trip, true, now);
    components_.tracker.add_committed_trip(trip, now);
  }
  if (changes.makeup && (changes.makeup->event || changes.makeup->unit_order)) {
    components_.tracker.add_makeup(*changes.makeup, now);
  }
  if (changes.answer) {
    components_.forwarder.handle_answer({changes.answer->first, changes.answer->second});
    alarms_.update_alarms(components_.clock.get_monotonic(now));
  }
  if (changes.makeup || changes.answer) {
    components_.dispatcher.expedite();
  }
  // A replay of the log after a start is no news.
  if (components_.consensus.is_caught_up) {
    publish_changes(changes);
  } else {
    has_unpublished_changes_ |= !changes.events.empty() || !changes.trips.empty() || changes.table;
  }
}

void ConsensusDriver::publish_changes(const StateChanges& changes) {
  if (const TablePointer& table = changes.table) {
    components_.outbox.feed.emplace_back(VersionCommitted{table->image.id, table->digest,
                                                          table->image.header.activation_time,
                                                          table->settings_revision});
  }
  AcknowledgementBatch batch;
  for (const EventRecord& event : changes.events) {
    batch.items.push_back({event.id});
  }
  for (const TripRecord& trip : changes.trips) {
    if (trip.event && trip.outcome == TripOutcome::tripped) {
      batch.items.push_back({*trip.event, trip.actuator});
    }
  }
  if (!batch.items.empty()) {
    components_.outbox.feed.emplace_back(std::move(batch));
  }
}

}  // namespace ras
