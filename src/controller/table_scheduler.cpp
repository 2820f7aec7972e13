#include "controller/table_scheduler.hpp"

#include "arming/compute_table.hpp"
#include "arming/explain.hpp"
#include "arming/table_deviation.hpp"
#include "protocol/record_correction.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// A slot is still taken this close to its activation: a table that is a little late only makes
/// events wait for their hold, while none for another period ages the one in use.
constexpr Duration min_snapshot_lead = 600ms;
/// A table that is ready sooner waits until this long before its activation, and is computed again
/// if the grid has changed. The rest is for the commit, the push, repairs and the settlement.
constexpr Duration proposal_lead = 1100ms;
/// A snapshot can fall in the middle of a change, which shows once more samples have arrived.
constexpr Duration min_review_delay = 100ms;
/// Leaves time for an election and a new leader's table within the life of the previous one.
constexpr Duration min_stall_time = 2500ms;
/// Two snapshots further apart than this are not of the same grid.
constexpr Duration max_comparable_skew = 200ms;
/// An event between two controllers' snapshots makes them differ once.
constexpr std::size_t alarmed_difference_count = 3;
/// More than a century of versions. A larger claim comes from a faulty node.
constexpr Version max_version_jump = Version{1} << 31;
constexpr Version max_reserved_version = Version{1} << 52;

TimePoint get_next_activation(TimePoint now) {
  return now - now.time_since_epoch() % timing::table_period + timing::table_period;
}

}  // namespace

ComputedTable compute_single_entries(const GridModel& model, const GridSnapshot& snapshot,
                                     const Settings& settings, const StoredTable& local_default) {
  const ComputedTable credited = decode_stored_table(local_default);
  return compute_table(model, snapshot, settings,
                       {.default_table = &credited.table, .includes_combinations = false});
}

void TableScheduler::reserve_version(Version version) {
  if (version <= std::min(highest_version_ + max_version_jump, max_reserved_version)) {
    highest_version_ = std::max(highest_version_, version);
  }
}

void TableScheduler::advance(bool has_good_inputs, TimePoint now) {
  drift_meter_.sample_telemetry(context_.telemetry, now);
  if (!context_.consensus.is_caught_up) {
    return;
  }
  const TablePointer newest = context_.get_history().find_newest_table();
  if (newest && (!newest_ || newest_->snapshot_time != newest->image.id.snapshot_time)) {
    newest_ = {newest->image.id.snapshot_time, details_cache_.get_details(*newest)};
    highest_version_ = std::max(highest_version_, newest->image.id.version);
  }
  // An overdue table holds every event and ages the one in use, so it is finished with what it has.
  if (is_computing_table_ && now - slot_.snapshot_time >= timing::snapshot_lead) {
    overdue_source_.request_stop();
  }
  compare_with_leader();
  review_candidate(now);
  if (has_good_inputs && !is_computing_table_ && !candidate_) {
    start_table(now);
  }
  if (context_.consensus.is_ready_leader && !is_computing_default_) {
    start_default_table(now);
  }
}

void TableScheduler::start_table(TimePoint now) {
  const Slot slot{get_next_activation(now), now,
                  context_.consensus.is_ready_leader ? context_.consensus.term : 0};
  const Duration lead = slot.activation_time - now;
  const TablePointer newest = context_.get_history().find_newest_table();
  const bool is_started =
      slot.activation_time == slot_.activation_time && (slot.term == slot_.term || slot.term == 0);
  const bool is_committed =
      slot.term != 0 && newest && newest->image.header.activation_time >= slot.activation_time;
  if (lead > timing::snapshot_lead || is_started || is_committed) {
    return;
  }
  // After a failover the field has been waiting, so any lead will do. That does not hold for a
  // table that recloses feeders: it is wrong from its activation until its close orders arrive.
  const bool is_first_of_term = slot.term != 0 && slot.term != slot_.term;
  if (lead >= min_snapshot_lead || (is_first_of_term && !restorations_.has_pending_feeders(now))) {
    start_computation(slot);
  }
}

void TableScheduler::start_computation(const Slot& slot) {
  slot_ = slot;
  is_computing_table_ = true;
  overdue_source_ = {};
  GridSnapshot snapshot = restorations_.take_planned_snapshot(slot.snapshot_time);
  snapshot.zone_drifts = drift_meter_.compute_zone_drifts();
  latest_snapshot_ = std::make_shared<const GridSnapshot>(std::move(snapshot));
  if (slot.term != 0) {
    context_.outbox.computations.push_back(make_proposal(slot));
    return;
  }
  const History& history = context_.get_history();
  context_.outbox.computations.push_back(
      {ComputationKind::table,
       [&model = context_.model, snapshot = latest_snapshot_, settings = history.settings.back(),
        local_default = history.default_table](std::size_t /*thread_count*/) {
         return ComputationResult{
             .details = compute_single_entries(model, *snapshot, settings->settings, *local_default)
                            .details};
       }});
}

Computation TableScheduler::make_proposal(const Slot& slot) const {
  const History& history = context_.get_history();
  const TablePointer previous = history.find_newest_table();
  const TableId id{slot.snapshot_time, highest_version_ + 1};
  TableHeader header{
      slot.activation_time,
      slot.snapshot_time - timing::settling_time,
      previous ? previous->image.header.covered_counts : OperationCounts{},
      history.default_table->image.id,
      !latest_snapshot_->reclosing_feeders.empty(),
      previous ? get_restoration(previous->image.id, previous->image.header) : Restoration{}};
  registry_.count_events_before(header.covered_until, header.covered_counts);
  header.standing_contingencies = restorations_.list_standing_contingencies(*latest_snapshot_);
  return {ComputationKind::table,
          [&model = context_.model, snapshot = latest_snapshot_, settings = history.settings.back(),
           local_default = history.default_table, id, overdue_token = overdue_source_.get_token(),
           header = std::move(header)](std::size_t thread_count) {
            const ComputedTable credited = decode_stored_table(*local_default);
            ComputedTable computed = compute_table(model, *snapshot, settings->settings,
                                                   {.default_table = &credited.table,
                                                    .thread_count = thread_count,
                                                    .overdue_token = overdue_token});
            StoredTable stored = make_stored_table(computed, id, header, settings->revision);
            return ComputationResult{.command = CommitTable{std::move(stored)},
                                     .details = std::move(computed.details)};
          }};
}

void TableScheduler::start_default_table(TimePoint now) {
  const History& history = context_.get_history();
  const auto& settings = history.settings.back();
  if (history.default_table->settings_revision == settings->revision) {
    computed_default_.reset();
    return;
  }
  const TimePoint earliest_time = history.default_table->image.id.snapshot_time + 1us;
  if (computed_default_ && computed_default_->table.settings_revision == settings->revision &&
      computed_default_->table.image.id.snapshot_time >= earliest_time) {
    if (default_proposals_.try_acquire(now)) {
      context_.outbox.proposals.emplace_back(*computed_default_);
    }
    return;
  }
  is_computing_default_ = true;
  context_.outbox.computations.push_back(
      {ComputationKind::local_default,
       [&model = context_.model, settings,
        id = TableId{std::max(now, earliest_time)}](std::size_t thread_count) {
         const ComputedTable computed =
             compute_default_table(model, settings->settings, thread_count);
         return ComputationResult{
             ComputationKind::local_default,
             CommitTable{make_stored_table(computed, id, {}, settings->revision)}};
       }});
}

void TableScheduler::handle_result(ComputationResult result, TimePoint now) {
  if (result.kind == ComputationKind::local_default) {
    is_computing_default_ = false;
    computed_default_ = std::get<CommitTable>(std::move(*result.command));
    default_proposals_.reset();
    return;
  }
  is_computing_table_ = false;
  computation_time_ = now - slot_.snapshot_time;
  if (result.command) {
    leader_computation_time_ = computation_time_;
    candidate_ = std::move(result);
    review_candidate(now);
  } else {
    own_ = {slot_.snapshot_time, std::make_shared<const TableDetails>(std::move(*result.details))};
  }
}

bool TableScheduler::is_leading_slot() const {
  return context_.consensus.is_ready_leader && context_.consensus.term == slot_.term;
}

bool TableScheduler::is_computation_stalled(TimePoint now) const {
  return is_computing_table_ && is_leading_slot() && leader_computation_time_ &&
         now - slot_.snapshot_time > std::max(min_stall_time, 4 * *leader_computation_time_);
}

bool TableScheduler::can_recompute(TimePoint now) const {
  // An event changes the grid too, but its episode keeps the earlier table.
  const TimePoint covered_until =
      slot_.activation_time - timing::snapshot_lead - timing::settling_time;
  return now >= slot_.snapshot_time &&
         now + computation_time_ + min_snapshot_lead <= slot_.activation_time &&
         !registry_.has_event_within(now - covered_until, now);
}

void TableScheduler::review_candidate(TimePoint now) {
  if (!is_leading_slot() ||
      now - slot_.snapshot_time >= timing::table_life - timing::table_period) {
    candidate_.reset();
  }
  if (!candidate_) {
    return;
  }
  if (can_recompute(now)) {
    if (now <
        std::max(slot_.activation_time - proposal_lead, slot_.snapshot_time + min_review_delay)) {
      return;
    }
    if (describe_deviation(context_.model, *candidate_->details, now - slot_.snapshot_time,
                           restorations_.take_planned_snapshot(now))) {
      candidate_.reset();
      start_computation({slot_.activation_time, now, slot_.term});
      return;
    }
  }
  restorations_.record_proposal(slot_.activation_time, *candidate_->details);
  LogCommand command = std::move(*std::exchange(candidate_, std::nullopt)->command);
  reserve_version(std::get<CommitTable>(command).table.image.id.version);
  context_.outbox.proposals.push_back(std::move(command));
  difference_count_ = 0;
}

void TableScheduler::compare_with_leader() {
  if (!own_ || !newest_ ||
      std::chrono::abs(own_->snapshot_time - newest_->snapshot_time) > max_comparable_skew) {
    return;
  }
  const auto difference = compare_tables(*newest_->details, *own_->details);
  difference_ = difference.value_or("");
  difference_count_ = difference ? difference_count_ + 1 : 0;
  own_.reset();
}

std::optional<std::string> TableScheduler::get_disagreement() const {
  return difference_count_ >= alarmed_difference_count ? std::optional(difference_) : std::nullopt;
}

}  // namespace ras
