#include "controller/tables/table_scheduler.hpp"

#include "arming/calculation/compute_table.hpp"
#include "arming/estimation/island_views.hpp"
#include "arming/estimation/model_conversion.hpp"
#include "arming/estimation/operating_point.hpp"
#include "arming/estimation/table_deviation.hpp"
#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/default_entry.hpp"
#include "arming/optimization/table_plan.hpp"
#include "arming/reporting/explain.hpp"
#include "base/time_units.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/tables/default_calculation.hpp"
#include "controller/tables/interim_default.hpp"
#include "controller/tables/table_parameters.hpp"
#include "controller/types/ticks.hpp"
#include "scheme/protocol/lease.hpp"
#include "scheme/protocol/push_pacing.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/default_codec.hpp"

namespace ras {
namespace {

/// A table that is ready sooner waits until this long before its activation, and is computed again
/// if the grid has changed. The rest is for the commit, the push, repairs and acknowledgements.
Duration get_proposal_lead() {
  return timing::table_period * 11 / 20;
}
/// From the snapshot. The table of a large grid takes longer to finish and to encode.
Duration get_overdue_time(bool is_large_grid) {
  return timing::snapshot_lead * (is_large_grid ? 3 : 4) / 7;
}
/// Leaves time for an election and a new leader's table within the life of the previous one.
Duration get_min_stall_time() {
  return timing::table_life / 4;
}
/// From the snapshot. An older table would expire before it has a successor.
Duration get_max_proposal_age() {
  return timing::table_life - timing::table_period;
}
/// An event between two controllers' snapshots makes them differ once.
constexpr std::size_t alarmed_difference_count = 3;
/// The frequency does not wander by this much between a snapshot and the proposal of its table.
constexpr double min_loss_drop_hz = 0.02;
/// A deviation that outlasts so many urgent tables is not one that a new snapshot ends.
constexpr std::size_t max_urgent_table_count = 3;
/// More than a century of versions. A larger claim comes from a faulty node.
constexpr Version max_version_jump = Version{1} << 31;
constexpr Version max_reserved_version = Version{1} << 52;

bool has_same_content(const StoredTable& first, const StoredTable& second) {
  return first.image.common == second.image.common && first.image.zones == second.image.zones &&
         first.details == second.details;
}

/// The supplies that are in service in snapshot, and from whose site no node is heard. One that was
/// heard once the events before the snapshot had expired counts as heard: it has none to report.
std::vector<ContingencyId> list_unheard_supplies(const EstimateContext& context,
                                                 const GridSnapshot& snapshot, TimePoint now) {
  const TimePoint checked_at = std::min(
      now, snapshot.time + timing::event_life + context.estimator.parameters.isolation_timeout);
  std::vector<ContingencyId> supplies;
  for (ContingencyId id = 0; id < context.get_model().contingencies.size(); ++id) {
    const Contingency& contingency = context.get_model().contingencies[id];
    if (contingency.kind != ContingencyKind::line && !contingency.is_retired &&
        snapshot.generators[contingency.element].mw > 0 &&
        context.estimator.nodes.is_site_isolated(id, checked_at)) {
      supplies.push_back(id);
    }
  }
  return supplies;
}

/// Whether the supply's meter has shown its power in snapshot again, after any lag of the meter.
bool has_kept_power(const TelemetryContext& context, const GridSnapshot& snapshot,
                    ContingencyId supply) {
  constexpr double min_kept_share = 0.9;
  const std::uint32_t generator = context.get_model().contingencies[supply].element;
  const PointRecord& meter = *context.telemetry.find_point({PointKind::generator, generator});
  return meter.value_at >= snapshot.time + timing::event_life && !meter.fault &&
         meter.value >= min_kept_share * snapshot.generators[generator].mw;
}

bool has_frequency_fallen(const TelemetryContext& context, const GridSnapshot& snapshot,
                          TimePoint now) {
  const FrequencyModel& model = context.get_model().frequency;
  const auto trend =
      context.telemetry.get_frequency_meter().compute_trend(model, now, get_max_report_gap());
  double expected_drop_hz = std::max(0.0, model.nominal_hz - snapshot.frequency_hz);
  // A high frequency can continue to fall towards nominal without a loss, and its rate changes.
  if (expected_drop_hz == 0) {
    const FrequencyTrend earlier = estimate_frequency_trend(context.get_model(), snapshot);
    expected_drop_hz = std::min(
        0.0, earlier.drop_hz + min_loss_drop_hz +
                 std::max(0.0, earlier.drop_rate_hz_per_s) * to_seconds(now - snapshot.time));
  }
  return trend && trend->drop_hz > expected_drop_hz + min_loss_drop_hz;
}

/// Nothing announces an element's return to service, so each of these stays armed.
std::vector<ContingencyId> list_open_elements(const GridModel& model,
                                              const GridSnapshot& snapshot) {
  const Topology topology = make_operating_point(model, snapshot).topology;
  std::vector<ContingencyId> open;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (!topology.is_in_service(model.contingencies[id]) && !model.contingencies[id].is_retired) {
      open.push_back(id);
    }
  }
  return open;
}

/// The feeders that the newest table has made available in its capped zones.
std::vector<FeederId> list_capped_feeders(const StateContext& context,
                                          DetailsCache& details_cache) {
  const TablePointer table = context.get_history().find_newest_table();
  const auto revision =
      table ? context.get_history().find_settings(table->settings_revision) : nullptr;
  if (!revision || revision->settings.zone_caps_mw.empty()) {
    return {};
  }
  const auto details = details_cache.get_details(*table);
  std::vector<FeederId> feeders;
  for (FeederId feeder = 0; feeder < context.get_model().feeders.size(); ++feeder) {
    if (revision->settings.zone_caps_mw.contains(context.get_model().get_feeder_zone(feeder)) &&
        !std::ranges::binary_search(details->unavailable_feeders, feeder)) {
      feeders.push_back(feeder);
    }
  }
  return feeders;
}

TableHeader make_default_header(const std::optional<EventSources>& event_sources,
                                const std::map<SubstationId, ZoneId>& substation_zones,
                                const Settings& settings, const History& history) {
  TableHeader header{.event_sources = event_sources, .substation_zones = substation_zones};
  header.format_level = history.format_level;
  header.output_switch = history.get_output_switch();
  if (event_sources) {
    header.protected_feeders = settings.protected_feeders;
  }
  return header;
}

}  // namespace

void TableScheduler::adopt_model(const GridModel& earlier) {
  const GridModel& model = context_.get_model();
  drift_meter_.adopt_model(model);
  calculator_.adopt_model(model);
  if (latest_snapshot_) {
    planned_snapshot_ = convert_snapshot(earlier, model, std::move(planned_snapshot_), false);
    latest_snapshot_ = std::make_shared<const GridSnapshot>(
        convert_snapshot(earlier, model, *latest_snapshot_, false));
  }
  if (candidate_) {
    extend_details(model, *candidate_->details);
  }
  newest_.reset();
  own_.reset();
}

void TableScheduler::set_substation_zone(SubstationId substation, std::optional<ZoneId> zone) {
  if (zone) {
    substation_zones_[substation] = *zone;
  } else {
    substation_zones_.erase(substation);
  }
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
  if (is_computing_table_ &&
      now - slot_.snapshot_time >= get_overdue_time(calculator_.defers_triples())) {
    overdue_source_.request_stop();
  }
  compare_with_leader();
  if (!monitor_.get_deviation()) {
    urgent_table_count_ = 0;
  }
  const bool is_urgent = has_good_inputs && is_urgent_table_due(now);
  is_urgent_table_waiting_ = is_urgent && is_computing_table_;
  if (is_urgent_table_waiting_) {
    // The urgent table replaces this one.
    overdue_source_.request_stop();
  } else if (is_urgent) {
    start_urgent_table(now);
  }
  review_candidate(now);
  if (has_good_inputs && !is_computing_table_ && !candidate_) {
    start_table(now);
  }
  if (context_.consensus.is_ready_leader && !is_computing_default_ &&
      default_retries_.is_due(now)) {
    start_default_table(now);
  }
  if (context_.consensus.is_ready_leader) {
    propose_interim_default(now);
  }
}

std::optional<TableScheduler::Proposal> TableScheduler::find_latest_proposal() const {
  if (proposal_.term == context_.consensus.term) {
    return proposal_;
  }
  const TablePointer newest = context_.get_history().find_newest_table();
  if (!newest) {
    return std::nullopt;
  }
  const TableHeader& header = newest->image.header;
  return Proposal{.activation_time = header.activation_time,
                  .successor_time = get_successor_time(newest->image.id, header),
                  .settings_revision = newest->settings_revision,
                  .recloses_feeders = header.recloses_feeders};
}

bool TableScheduler::is_urgent_table_due(TimePoint now) const {
  const History& history = context_.get_history();
  const TablePointer active = history.find_active_table(now);
  // A detector takes a table of level 0 to be the latest until its successor is due.
  if (!context_.consensus.is_ready_leader || !active || is_urgent_table_in_progress() ||
      active->image.header.format_level == FormatLevel::level_0) {
    return false;
  }
  const Proposal latest = *find_latest_proposal();
  const std::uint64_t revision = history.settings.back()->revision;
  const bool has_new_settings =
      revision != latest.settings_revision && revision != urgent_revision_;
  // The table in force deviates until the one that corrects it is active.
  const bool has_new_deviation = urgent_table_count_ < max_urgent_table_count &&
                                 (monitor_.get_deviation_time() == now ||
                                  (is_urgent_table_waiting_ && monitor_.get_deviation())) &&
                                 !(latest.is_urgent && now < latest.activation_time);
  // An event is open against the table in force. A restoration closes at a scheduled activation.
  return (has_new_settings || has_new_deviation) &&
         !registry_.has_event_within(timing::settling_time, now) &&
         !restorations_.has_pending_feeders(now) &&
         !(latest.recloses_feeders && now < latest.activation_time + timing::settling_time);
}

void TableScheduler::start_urgent_table(TimePoint now) {
  ++urgent_table_count_;
  urgent_revision_ = context_.get_history().settings.back()->revision;
  take_snapshot({now + timing::snapshot_lead, now, context_.consensus.term, true});
  start_computation();
}

void TableScheduler::start_table(TimePoint now) {
  const Slot slot{get_next_slot(now), now,
                  context_.consensus.is_ready_leader ? context_.consensus.term : 0};
  const Duration lead = slot.activation_time - now;
  const bool is_started =
      slot.activation_time == slot_.activation_time && (slot.term == slot_.term || slot.term == 0);
  // After a step of the time, the latest table can have any date.
  const std::optional<Proposal> latest = find_latest_proposal();
  const bool is_taken = slot.term != 0 && latest && slot.activation_time < latest->successor_time &&
                        latest->successor_time <= now + get_max_lease_duration();
  if (lead > timing::snapshot_lead || is_started || is_taken) {
    return;
  }
  // After a failover the field has been waiting, so any lead will do that keeps overlapping events
  // on one version. That does not hold for a table that recloses feeders: it is wrong from its
  // activation until its close orders arrive.
  const bool is_first_of_term = slot.term != 0 && slot.term != slot_.term;
  if (lead >= TableParameters::min_snapshot_lead ||
      (is_first_of_term && lead >= 2 * timing::trip_deadline &&
       !restorations_.has_pending_feeders(now))) {
    take_snapshot(slot);
    start_computation();
  }
}

void TableScheduler::take_snapshot(const Slot& slot) {
  slot_ = slot;
  suspect_supplies_.clear();
  planned_snapshot_ = restorations_.take_planned_snapshot(slot.snapshot_time);
  planned_snapshot_.capped_feeders = list_capped_feeders(context_, details_cache_);
  planned_snapshot_.zone_drifts = drift_meter_.compute_zone_drifts(
      newest_ ? std::span(newest_->details->zone_drifts) : std::span<const float>{});
}

void TableScheduler::start_computation() {
  candidate_.reset();
  overdue_source_ = {};
  GridSnapshot snapshot = planned_snapshot_;
  applied_losses_ = list_unsettled_losses(context_, registry_.get_log(), slot_.snapshot_time);
  for (const UnsettledLoss& loss : applied_losses_) {
    apply_loss(context_.get_model(), loss, snapshot);
  }
  snapshot.returning_contingencies = list_open_elements(context_.get_model(), snapshot);
  snapshot.max_repeated_losses_mw =
      bound_repeated_losses_mw(context_, registry_.get_log(), slot_.snapshot_time, snapshot);
  latest_snapshot_ = std::make_shared<const GridSnapshot>(std::move(snapshot));
  std::optional<Computation> computation =
      slot_.term != 0 ? make_proposal(slot_)
                      : calculator_.make_follower_table(
                            {latest_snapshot_, context_.get_history(), find_order_table()});
  is_computing_table_ = computation.has_value();
  if (computation) {
    context_.outbox.computations.push_back(std::move(*computation));
  }
}

TablePointer TableScheduler::find_order_table() const {
  const History& history = context_.get_history();
  const EventLog& log = registry_.get_log();
  const TablePointer active = history.find_active_table(slot_.snapshot_time);
  const EventRecord* const latest = log.find_latest_armed(slot_.snapshot_time);
  if (!active || latest == nullptr || is_covered(active->image.id, *latest)) {
    return nullptr;
  }
  const TableId table = log.choose_table(*latest);
  return is_within_life(table, slot_.snapshot_time) ? history.find_table(table) : nullptr;
}

Computation TableScheduler::make_proposal(const Slot& slot) {
  const History& history = context_.get_history();
  const TablePointer previous = history.find_newest_table();
  const TableId id{slot.snapshot_time, highest_version_ + 1};
  TableHeader header{slot.activation_time,
                     previous ? previous->image.header.covered_counts : OperationCounts{},
                     history.default_table->image.id, !latest_snapshot_->reclosing_feeders.empty()};
  header.substation_zones = substation_zones_;
  header.unheard_detectors = unheard_detectors_;
  header.format_level = history.format_level;
  header.output_switch = history.get_output_switch();
  registry_.count_events_before(slot.snapshot_time, header.covered_counts);
  return calculator_.make_leader_table(
      {latest_snapshot_, history, find_order_table()},
      {id, std::move(header), get_newest_details(), overdue_source_.get_token()});
}

void TableScheduler::start_default_table(TimePoint now) {
  const History& history = context_.get_history();
  const auto& settings = history.settings.back();
  // A default that was stored as an arming table, or lacks this level's members, is replaced too.
  const TableImage& image = history.default_table->image;
  const FormatLevel level = history.format_level;
  const auto has_current_format = [&] {
    const DefaultCommon common = decode_default_common(image.common).value_or(DefaultCommon{});
    return (level >= FormatLevel::level_1 ? common.secure_deficit_kw : common.inertia_kw_s_per_hz) >
           0;
  };
  std::vector<FeederId> failed_feeders;
  for (const auto& [actuator, failed_at] : context_.state.list_breaker_failures()) {
    if (actuator.is_feeder()) {
      failed_feeders.push_back(actuator.get_feeder());
    }
  }
  const auto has_failures = [&](const StoredTable& table) {
    if (default_failures_.first != table.digest) {
      default_failures_ = {table.digest, decode_stored_details(table).failed_feeders};
    }
    return default_failures_.second == failed_feeders;
  };
  // A failure is found during an episode, which must not be split between two defaults.
  const bool is_quiet = !registry_.has_event_within(timing::table_life, now);
  const auto is_current = [&](const StoredTable& table) {
    return table.settings_revision == settings->revision && (!is_quiet || has_failures(table)) &&
           table.image.header.output_switch == history.get_output_switch() &&
           table.image.header.event_sources == event_sources_ &&
           std::ranges::includes(table.image.header.substation_zones, substation_zones_);
  };
  if (computed_default_ && has_same_content(computed_default_->table, *history.default_table)) {
    is_default_check_due_ = false;
  }
  // That provisioning can have had other loads and ratings. Later models are in the log.
  const bool is_from_other_provisioning =
      image.id.snapshot_time == TimePoint{}
          ? image.id != context_.state.get_provisioned_default_id()
          : is_default_check_due_ && history.models.back()->revision == 0;
  if (is_current(*history.default_table) && !is_from_other_provisioning &&
      (accepted_default_ == std::pair(image.id, level) || has_current_format())) {
    accepted_default_ = {image.id, level};
    computed_default_.reset();
    return;
  }
  const TimePoint earliest_time = history.default_table->image.id.snapshot_time + 1us;
  if (computed_default_ && is_current(computed_default_->table) &&
      computed_default_->table.image.header.format_level >= level) {
    // An interim default may have been committed since the computation started.
    if (StoredTable& table = computed_default_->table;
        table.image.id.snapshot_time < earliest_time) {
      table = assign_table_id(std::move(table), {earliest_time});
      default_proposals_.reset();
    }
    if (default_proposals_.try_acquire(now)) {
      context_.outbox.proposals.emplace_back(*computed_default_);
    }
    return;
  }
  is_computing_default_ = true;
  computed_default_.reset();
  context_.outbox.computations.push_back(
      {ComputationKind::local_default,
       [&model = context_.get_model(), settings, failed_feeders,
        header =
            make_default_header(event_sources_, substation_zones_, settings->settings, history),
        id = TableId{std::max(now, earliest_time)}](std::size_t thread_count) {
         const ComputedTable computed = compute_default_with_failures(
             model, settings->settings, failed_feeders, thread_count, header.format_level);
         return ComputationResult{
             ComputationKind::local_default,
             CommitTable{make_stored_table(computed, id, header, settings->revision)}};
       }});
}

void TableScheduler::propose_interim_default(TimePoint now) {
  const StoredTable& committed = *context_.get_history().default_table;
  const auto& settings = context_.get_history().settings.back();
  if (committed.settings_revision == settings->revision ||
      (computed_default_ && computed_default_->table.settings_revision == settings->revision)) {
    return interim_delay_.restart(now);
  }
  if (const std::pair inputs(committed.image.id, settings->revision);
      std::exchange(interim_inputs_, inputs) != inputs) {
    interim_proposals_.reset();
  }
  if (!interim_delay_.is_due(now) || !interim_proposals_.try_acquire(now)) {
    return;
  }
  if (auto interim = make_interim_default(committed, settings->settings,
                                          std::max(now, committed.image.id.snapshot_time + 1us))) {
    context_.outbox.proposals.emplace_back(CommitTable{std::move(*interim)});
  }
}

void TableScheduler::handle_result(ComputationResult result, TimePoint now) {
  if (is_background_kind(result.kind)) {
    if (auto next = calculator_.handle_background_result(std::move(result), now)) {
      context_.outbox.computations.push_back(std::move(*next));
    }
    return;
  }
  if (result.kind == ComputationKind::local_default) {
    is_computing_default_ = false;
    if (result.error) {
      return default_retries_.restart(now);
    }
    computed_default_ = std::get<CommitTable>(std::move(*result.command));
    default_proposals_.reset();
    return;
  }
  is_computing_table_ = false;
  if (result.error) {
    return;
  }
  // The model may have changed during the computation.
  extend_details(context_.get_model(), *result.details);
  computation_time_ = now - slot_.snapshot_time;
  if (result.command) {
    leader_computation_time_ = computation_time_;
    std::ranges::move(
        calculator_.handle_leader_table(result, {latest_snapshot_, context_.get_history()}, now),
        std::back_inserter(context_.outbox.computations));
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
  // The previous leader may have resigned over the same calculation, which a further one would
  // start again. So the first table of a term may take as long as it can still be proposed.
  const Duration min_stall_time =
      proposal_.term == slot_.term ? get_min_stall_time() : get_max_proposal_age();
  return is_computing_table_ && is_leading_slot() && leader_computation_time_ &&
         now - slot_.snapshot_time > std::max(min_stall_time, 4 * *leader_computation_time_);
}

bool TableScheduler::can_recompute(TimePoint now) const {
  // An event changes the grid too, but the table covers it or has it open.
  const TimePoint settled_until =
      slot_.activation_time - timing::snapshot_lead - timing::settling_time;
  return now >= slot_.snapshot_time &&
         now + computation_time_ + TableParameters::min_snapshot_lead <= slot_.activation_time &&
         !registry_.has_event_within(now - settled_until, now);
}

void TableScheduler::review_candidate(TimePoint now) {
  if (!is_leading_slot() || now - slot_.snapshot_time >= get_max_proposal_age()) {
    candidate_.reset();
  }
  // A table covers every event before its snapshot, and an isolated leader can have missed one. It
  // waits for the field's next reports, or skips the slot if they would come too late. It never
  // skips two in a row, so that the table in use does not expire.
  const bool has_recent_table =
      newest_ && slot_.snapshot_time - newest_->snapshot_time < timing::table_period * 3 / 2;
  const Duration isolation_timeout = context_.estimator.parameters.isolation_timeout;
  const bool can_wait =
      now + isolation_timeout + TableParameters::min_snapshot_lead <= slot_.activation_time;
  if (candidate_ && has_recent_table && context_.estimator.nodes.is_isolated(now)) {
    isolated_at_ = now;
    if (!can_wait) {
      candidate_.reset();
    }
  }
  if (std::chrono::abs(now - isolated_at_) < isolation_timeout) {
    return;
  }
  // By this time every event from before the snapshot has been heard.
  if (!candidate_ || is_urgent_table_waiting_ ||
      std::chrono::abs(now - slot_.snapshot_time) < timing::trip_deadline) {
    return;
  }
  if (applied_losses_ !=
      list_unsettled_losses(context_, registry_.get_log(), slot_.snapshot_time)) {
    return start_computation();
  }
  // Only the frequency shows a loss at a site that is not heard. The table in use has that event
  // open, whereas this one could cover it and grant its headroom again.
  if (has_recent_table) {
    const auto unheard_supplies = list_unheard_supplies(context_, *latest_snapshot_, now);
    const bool has_fallen = has_frequency_fallen(context_, *latest_snapshot_, now);
    if (has_fallen && !can_wait && suspect_supplies_.empty()) {
      suspect_supplies_ = unheard_supplies;
    }
    // One lost datagram makes a site unheard, so a scheduled table waits for the next ones.
    std::erase_if(suspect_supplies_, [&](ContingencyId id) {
      return has_kept_power(context_, *latest_snapshot_, id);
    });
    if (!suspect_supplies_.empty()) {
      if (slot_.is_urgent || now >= slot_.activation_time) {
        candidate_.reset();
      }
      return;
    }
    // A site that was cut off before the snapshot is unheard by then.
    const bool is_fall_unexplained =
        has_fallen && can_recompute(now) &&
        (!slot_.is_urgent ||
         now <= slot_.snapshot_time + isolation_timeout + timing::arrival_bound);
    if (can_wait && (!unheard_supplies.empty() || is_fall_unexplained)) {
      return;
    }
  }
  if (can_recompute(now) && !slot_.is_urgent) {
    if (now < slot_.activation_time - get_proposal_lead()) {
      return;
    }
    if (describe_deviation(
            context_.get_model(), *candidate_->details, now - slot_.snapshot_time,
            restorations_.take_planned_snapshot(now, &candidate_->details->reclosing_feeders))) {
      take_snapshot({slot_.activation_time, now, slot_.term});
      return start_computation();
    }
  }
  propose_candidate(now);
}

void TableScheduler::propose_candidate(TimePoint now) {
  StoredTable& table = std::get<CommitTable>(*candidate_->command).table;
  TableHeader& header = table.image.header;
  delta_policy_.review_delta(table.image, context_.get_history(), health_);
  TimePoint activation_time = slot_.activation_time;
  if (header.format_level != FormatLevel::level_0) {
    const TimePoint earliest_time =
        now + get_push_extension(table.image) +
        (slot_.is_urgent ? leases_.get_urgent_lead() : get_activation_lead());
    const TimePoint promised_time = leases_.find_promised_time(now);
    if (slot_.is_urgent && promised_time > earliest_time) {
      // That allows for one repeat of the revocation.
      if (now < slot_.snapshot_time + 2 * (timing::round_trip + ticks::slow)) {
        return;
      }
      if (promised_time > slot_.activation_time) {
        return candidate_.reset();
      }
    }
    activation_time = std::max(
        {slot_.is_urgent ? TimePoint{} : slot_.activation_time, earliest_time, promised_time});
  }
  if (std::exchange(header.activation_time, activation_time) != activation_time) {
    const TableId id = table.image.id;
    table = assign_table_id(std::move(table), id);
  }
  restorations_.record_recloses({slot_.snapshot_time, activation_time},
                                candidate_->details->reclosing_feeders);
  reserve_version(table.image.id.version);
  leases_.record_proposal(table.image.id.version, activation_time, now);
  proposal_ = {slot_.term,
               activation_time,
               get_successor_time(table.image.id, header),
               table.settings_revision,
               slot_.is_urgent,
               header.recloses_feeders};
  context_.outbox.proposals.push_back(std::move(*std::exchange(candidate_, std::nullopt)->command));
  difference_count_ = 0;
}

void TableScheduler::compare_with_leader() {
  if (!own_ || !newest_ ||
      std::chrono::abs(own_->snapshot_time - newest_->snapshot_time) >
          TableParameters::max_comparable_skew) {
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
