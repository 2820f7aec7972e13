// Controller: the replicated log.

#include <bit>

#include "base/errors.hpp"
#include "controller/controller.hpp"

namespace ras {
namespace {

/// The replay of a whole log after a start takes up to a second, during which reports are due.
constexpr std::size_t max_replayed_entries_per_call = 4;
/// The targets of an event that is learned late are reported within this time, if it is still
/// tracked.
constexpr Duration late_report_time = 5s;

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

void Controller::handle_write_result(bool is_durable, Duration monotonic) {
  raft_.handle_write_result(is_durable, TimePoint(monotonic));
}

void Controller::exchange_with_consensus(Duration monotonic, ControllerOutput& output) {
  const raft::HistoryId history_id = state_.get_history().id;
  if (history_id != raft::unknown_history_id) {
    raft_.set_history_id(history_id);
  }
  const FormatLevel level = state_.get_history().format_level;
  raft_.raise_format_level(to_number(level));
  raft_.set_campaign_penalty(coverage_.get_campaign_penalty());
  for (LogCommand& command : std::exchange(outbox_.proposals, {})) {
    if (auto* const commit = std::get_if<CommitTable>(&command)) {
      commit->history_id =
          consensus_.may_name_history ? proposed_history_id_ : consensus_.history_id;
      commit->episode_timing.emplace();
      for (const NodeHealth& detector : field_monitor_.get_health().detectors) {
        if (detector.is_silent && !detector.is_retired) {
          commit->silent_detectors.push_back(detector.node.index);
        }
      }
    }
    if (consensus_.is_ready_leader && get_required_format_level(command) <= level) {
      raft_.propose(encode_log_command(command, level));
    }
  }
  for (auto& [peer, message] : std::exchange(outbox_.peer_messages, {})) {
    if (auto* const report = std::get_if<CoverageReport>(&message)) {
      alarm_manager_.add_alarm_times(peer, *report);
      report->command_count_at_cold_start = context_.command_count_at_cold_start;
    }
    raft_.send_message(peer, encode_peer_message(message));
  }
  // Consensus runs on the monotonic clock, so that a correction of the time costs no election.
  handle_consensus_output(raft_.take_output(TimePoint(monotonic)), get_time(monotonic), output);
  const raft::Status before = std::exchange(consensus_, raft_.get_status());
  // After an outage of its own network, as after a pause, the field's silence means nothing.
  if (std::has_single_bit(before.reachable_mask) &&
      !std::has_single_bit(consensus_.reachable_mask) &&
      monotonic >= started_at_ + EstimatorParameters::heartbeat_timeout &&
      are_most_detectors_silent(field_monitor_.get_health())) {
    resumed_at_ = monotonic;
    view_.status.is_starting = true;
    alarm_updates_.reset();
  }
  if (!unapplied_entries_.empty() || uninstalled_snapshot_) {
    consensus_.is_caught_up = false;
    consensus_.is_ready_leader = false;
  }
  if (consensus_.is_ready_leader && !context_.command_count_at_cold_start) {
    context_.command_count_at_cold_start = state_.get_orders().command_count;
  }
  override_journal_.advance();
  if (consensus_.is_caught_up && std::exchange(has_unpublished_changes_, false)) {
    outbox_.feed.emplace_back(FeedGap{});
  }
  if (consensus_.term != before.term || consensus_.is_ready_leader != before.is_ready_leader) {
    trip_recorder_.restart_submissions();
  }
  if (consensus_.role == raft::NodeRole::leader &&
      (before.role != raft::NodeRole::leader || consensus_.term != before.term)) {
    output.milestones.emplace_back(BecameLeader{consensus_.term});
  }
}

void Controller::handle_consensus_output(raft::Output consensus_output, TimePoint now,
                                         ControllerOutput& output) {
  if (consensus_output.write) {
    output.write = std::move(consensus_output.write);
  }
  for (const raft::Entry& entry : consensus_output.durable_entries) {
    const LogCommand command = decode_log_command(*entry.payload);
    const auto* const commit = std::get_if<CommitTable>(&command);
    if (commit != nullptr && commit->table.image.id.version != default_version) {
      const VersionStored stored{commit->table.image.id.version, commit->table.digest};
      scheduler_.reserve_version(stored.version);
      output.milestones.emplace_back(stored);
    }
    if (commit != nullptr) {
      distributor_.endorse_table(commit->table.image, now);
    }
    dispatcher_.endorse_command(command, now);
  }
  // After the endorsements, which the leader then has when these packets commit an entry.
  for (raft::PeerBytes& packet : consensus_output.packets) {
    outbox_.messages.push_back({Destination::to_node({Role::controller, packet.peer}),
                                PeerPacket{std::move(packet.bytes)}});
  }
  if (consensus_output.snapshot_to_check) {
    outbox_.computations.push_back(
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
    handle_peer_message(message, now);
  }
}

void Controller::start_snapshot_encoding(raft::LogIndex index) {
  is_encoding_snapshot_ = true;
  SnapshotContent content = state_.take_snapshot();
  content.unarchived_records = archive_queue_.get_batches();
  outbox_.computations.push_back(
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

void Controller::start_snapshot_decoding() {
  outbox_.computations.push_back(
      {ComputationKind::snapshot_decoding,
       [snapshot = *uninstalled_snapshot_](std::size_t /*thread_count*/) {
         return ComputationResult{.kind = ComputationKind::snapshot_decoding,
                                  .snapshot_index = snapshot.position.index,
                                  .decoded_snapshot = decode_snapshot(*snapshot.data)};
       }});
}

void Controller::handle_decoded_snapshot(ComputationResult result, TimePoint now) {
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
  archive_queue_.add_batches(std::move(result.decoded_snapshot->unarchived_records));
  state_.install_snapshot(std::move(*result.decoded_snapshot));
  adopt_model();
  estimator_.openings.load_stored_trips(now);
  registry_.adopt_stored_ids(now);
  apply_entries(now);
}

void Controller::apply_entries(TimePoint now) {
  const std::size_t max_count = consensus_.is_caught_up ? SIZE_MAX : max_replayed_entries_per_call;
  for (std::size_t count = 0; count < max_count && !unapplied_entries_.empty(); ++count) {
    apply_entry(unapplied_entries_.front(), now);
    unapplied_entries_.pop_front();
  }
  trip_recorder_.acknowledge_committed();
  field_monitor_.update_breaker_failures();
  is_tick_requested_ = true;
}

void Controller::apply_entry(const raft::Entry& entry, TimePoint now) {
  const LogCommand command = decode_log_command(*entry.payload);
  const StateChanges changes = state_.apply_command(command);
  if (!changes.expired_records.is_empty()) {
    archive_queue_.add_batches(
        {{entry.position.index, std::make_shared<const ExpiredRecords>(changes.expired_records)}});
  }
  if (const auto* const commit = std::get_if<CommitTable>(&command)) {
    if (!commit->episode_timing) {
      does_replay_depend_on_files_ = true;
    } else if (!is_encoding_snapshot_ && std::exchange(does_replay_depend_on_files_, false)) {
      start_snapshot_encoding(entry.position.index);
    }
  }
  adopt_model();
  if (changes.table && changes.table->image.id.version == default_version) {
    review_provisioning({Role::controller, context_.index});
  }
  for (const EventRecord& event : changes.events) {
    registry_.add_committed(event, now);
    has_unpublished_changes_ |=
        now + late_report_time >= event.detected_at + EventRegistry::horizon;
    alarm_updates_.reset();
  }
  for (const TripRecord& trip : changes.trips) {
    estimator_.openings.record_trip(trip, true, now);
    tracker_.add_committed_trip(trip, now);
  }
  if (changes.makeup && (changes.makeup->event || changes.makeup->unit_order)) {
    tracker_.add_makeup(*changes.makeup, now);
  }
  if (changes.answer) {
    forwarder_.handle_answer({changes.answer->first, changes.answer->second});
    update_alarms(clock_.get_monotonic(now));
  }
  if (changes.makeup || changes.answer) {
    dispatcher_.expedite();
  }
  // A replay of the log after a start is no news.
  if (consensus_.is_caught_up) {
    publish_changes(changes);
  } else {
    has_unpublished_changes_ |= !changes.events.empty() || !changes.trips.empty() || changes.table;
  }
}

void Controller::publish_changes(const StateChanges& changes) {
  if (const TablePointer& table = changes.table) {
    outbox_.feed.emplace_back(VersionCommitted{table->image.id, table->digest,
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
    outbox_.feed.emplace_back(std::move(batch));
  }
}

}  // namespace ras
