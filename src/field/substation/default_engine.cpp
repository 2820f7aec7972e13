#include "field/substation/default_engine.hpp"

#include <cmath>
#include <ranges>
#include <utility>

#include "field/substation/substation_parameters.hpp"
#include "field/table_store.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/default_layout.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/default_codec.hpp"
#include "scheme/table/entry.hpp"
#include "scheme/table/radial_chain.hpp"

namespace ras {
namespace {

/// Far more than the events that can be live, or open against one table, at a time.
constexpr std::size_t max_loss_count = 256;
/// A reading above this multiple of a feeder's nominal load, or of min_nominal_kw, is a fault of
/// its meter.
constexpr double max_nominal_multiple = 2.5;
constexpr std::int32_t min_nominal_kw = 50;

/// The nominal load replaces a reading that is absent, or that the feeder cannot carry.
std::int32_t estimate_load_kw(const DefaultFeeder& listed, std::optional<float> reading_mw) {
  const double max_kw = max_nominal_multiple * std::max(listed.nominal_kw, min_nominal_kw);
  return reading_mw && 1000.0 * *reading_mw <= max_kw ? convert_to_default_kw(*reading_mw)
                                                      : listed.nominal_kw;
}

}  // namespace

DefaultEngine::DefaultEngine(SubstationId substation, ZoneId zone, const BreakerBank& breakers)
    : substation_id_(substation), zone_(zone), breakers_(breakers) {
  history_.losses.reserve(max_loss_count);
  contingencies_.reserve(max_loss_count);
}

bool DefaultEngine::adopt(const TableImage& image) {
  auto common = decode_default_common(image.common);
  if (!common) {
    auto table = decode_cached_table(image, zone_, {});
    if (table) {
      selection_.reserve(table->content->zones.front().feeders.size());
      earlier_selection_.reserve(selection_.capacity());
      stored_table_ = *table->content;
    }
    return table.has_value();
  }
  const ZoneId zone_id = image.header.get_substation_zone(substation_id_, zone_);
  auto zone = zone_id < image.zones.size() ? decode_default_zone(*common, image.zones[zone_id])
                                           : std::nullopt;
  if (!zone || zone->zone != zone_id) {
    return false;
  }
  loop_share_ = LoopShare(*common, *zone, substation_id_);
  std::int64_t zone_share_kw = 0;
  for (const DefaultSubstation& listed : zone->substations) {
    zone_share_kw += listed.share_kw;
  }
  zone_share_ = {zone_id, std::min<std::int64_t>(zone_share_kw, max_default_kw)};
  const auto own =
      std::ranges::find(zone->substations, substation_id_, &DefaultSubstation::substation);
  substation_ = own == zone->substations.end() ? DefaultSubstation{} : std::move(*own);
  std::erase_if(substation_.feeders,
                [&](const DefaultFeeder& listed) { return !breakers_.has_feeder(listed.feeder); });
  common_ = std::move(*common);
  protected_feeders_ = std::move(zone->protected_feeders);
  inhibited_feeders_ = std::move(zone->inhibited_feeders);
  stored_table_.reset();
  std::ranges::copy_if(image.header.protected_feeders, std::back_inserter(protected_feeders_),
                       [&](FeederId feeder) { return breakers_.has_feeder(feeder); });
  std::ranges::sort(protected_feeders_);
  default_id_ = image.id;
  default_layout_ = compute_layout_id(default_id_);
  update_newest_protection();
  original_quotas_ = substation_.quotas;
  original_interval_ = compute_stack_interval(common_, substation_, {});
  update_interval();
  load_kw_.resize(substation_.feeders.size());
  selection_.reserve(substation_.feeders.size());
  return true;
}

// IDs are never reused, so a default with fewer feeders is of an earlier grid model. A version
// names one after a restore from backup.
void DefaultEngine::update_newest_protection() {
  if (common_.feeder_count >= max_feeder_count_ || gaps_default_id_ == default_id_) {
    max_feeder_count_ = common_.feeder_count;
    newest_protected_feeders_ = protected_feeders_;
  }
}

// Gaps fit only the default that their table names. With another default the substation keeps its
// last interval, as the others do, so that the shares still avoid the open feeders.
void DefaultEngine::update_interval() {
  substation_.quotas = original_quotas_;
  set_stack_interval(original_interval_, common_, substation_);
  if (gaps_default_id_ && gaps_.empty()) {
    history_.interval.reset();
    history_.gap_layout.reset();
  } else if (gaps_default_id_ == default_id_) {
    history_.interval = compute_stack_interval(common_, substation_, gaps_);
    history_.gap_layout = compute_layout_id(default_id_, gaps_);
  }
  set_stack_interval(history_.interval.value_or(original_interval_), common_, substation_);
}

void DefaultEngine::rebase(const TableId& table, const TableHeader& header) {
  if (table.version == default_version || table.snapshot_time <= history_.base_time) {
    return;
  }
  history_.base_time = relief_time_ = table.snapshot_time;
  gaps_ = header.default_gaps;
  gaps_default_id_ = header.default_table;
  update_newest_protection();
  update_interval();
  state_ = {std::clamp<std::int64_t>(header.default_state.loss_kw, 0, max_default_kw),
            std::clamp<std::int64_t>(header.default_state.relief_kw, 0, max_default_kw)};
  for (const CountedLoss& loss : history_.losses) {
    // The snapshot's frequency does not yet show a shed just before it.
    state_.loss_kw += loss.detected_at >= history_.base_time ? loss.added.loss_kw : 0;
    state_.relief_kw +=
        loss.detected_at + SubstationParameters::frequency_rise_time >= history_.base_time
            ? loss.added.relief_kw
            : 0;
  }
}

LossCount DefaultEngine::get_loss_count() const {
  const auto count = std::ranges::count_if(history_.losses, [&](const CountedLoss& loss) {
    return loss.detected_at >= history_.base_time;
  });
  return {history_.base_time, static_cast<std::uint32_t>(count)};
}

void DefaultEngine::restore_loss(std::int64_t loss_kw, const DefaultHistory& history) {
  const auto limit_power = [](std::int64_t power_kw) {
    return std::clamp<std::int64_t>(power_kw, 0, max_default_kw);
  };
  state_.loss_kw = limit_power(loss_kw);
  history_.base_time = history.base_time;
  history_.interval = history.interval;
  history_.gap_layout = history.gap_layout;
  update_interval();
  for (CountedLoss loss : history.losses | std::views::take(max_loss_count)) {
    loss.added = {limit_power(loss.added.loss_kw)};
    history_.losses.push_back(loss);
  }
}

void DefaultEngine::observe_frequency(const PointSample& sample, TimePoint now) {
  if (state_.relief_kw > 0 && sample.is_valid && std::isfinite(sample.value) &&
      now >= counted_at_ + SubstationParameters::frequency_rise_time) {
    decay_relief(now);
    state_.relief_kw =
        std::min(state_.relief_kw, compute_measured_relief_kw(common_, sample.value));
  }
}

void DefaultEngine::decay_relief(TimePoint now) {
  if (now > relief_time_) {
    const std::chrono::duration<double, std::milli> elapsed = now - relief_time_;
    state_.relief_kw = std::llround(static_cast<double>(state_.relief_kw) *
                                    std::exp(-elapsed.count() / common_.relief_decay_ms));
    relief_time_ = now;
  }
}

const CountedLoss* DefaultEngine::find_counted_loss(const EventRecord& event) const {
  const auto counted = std::ranges::find_if(history_.losses, [&](const CountedLoss& loss) {
    return loss.contingency == event.id.contingency && loss.kind == get_step_kind(event) &&
           std::chrono::abs(loss.detected_at - event.detected_at) <= timing::loss_window;
  });
  return counted == history_.losses.end() ? nullptr : &*counted;
}

void DefaultEngine::measure_loads() {
  // A breaker that has failed to open is the last resort.
  std::ranges::sort(substation_.feeders, {}, [&](const DefaultFeeder& listed) {
    return std::pair(breakers_.is_trip_commanded(listed.feeder), listed.feeder);
  });
  std::ranges::transform(substation_.feeders, load_kw_.begin(), [&](const DefaultFeeder& listed) {
    const std::optional<float> load_mw = breakers_.get_sheddable_mw(listed.feeder);
    if (is_protected(listed.feeder)) {
      return 0;
    }
    return estimate_load_kw(listed, load_mw);
  });
}

DefaultDemand DefaultEngine::count_loss(const EventRecord& event, TimePoint now) {
  // The generators have taken up the rounding error of a much earlier shed.
  if (std::chrono::abs(now - std::exchange(counted_at_, now)) >
      SubstationParameters::frequency_rise_time) {
    carry_kw_ = 0;
  }
  decay_relief(now);
  const std::int64_t start_kw = state_.loss_kw = get_start_kw(event);
  DefaultDemand demand = apply_loss(event);
  if (!has_layout(event)) {
    demand.share_kw = 0;
  } else if (names_roster(event)) {
    demand.share_kw = compute_split_share_kw(event, start_kw);
  }
  return demand;
}

std::int64_t DefaultEngine::compute_split_share_kw(const EventRecord& event,
                                                   std::int64_t start_kw) const {
  const RosterStart& start = *event.default_start->roster_start;
  const LossInterval losses{std::clamp(event.default_start->start_kw, 0, max_default_kw), start_kw,
                            state_.loss_kw};
  const RosterShare* const share = roster_shares_.find_share(start.roster);
  return share != nullptr ? compute_roster_share_kw(common_, start, *share, losses)
                          : compute_excess_share_kw(common_, substation_, start, losses);
}

std::optional<RosterReply> DefaultEngine::answer_poll(NodeId coordinator, const RosterPoll& poll) {
  const std::pair key(coordinator, poll.sent_at);
  if (common_.secure_deficit_kw == 0 || std::exchange(answered_poll_, key) == key) {
    return std::nullopt;
  }
  if (poll.share) {
    roster_shares_.add_share(*poll.share);
  }
  measure_loads();
  std::int64_t load_kw = 0;
  for (const std::int32_t feeder_kw : load_kw_) {
    load_kw += std::max(0, feeder_kw);
  }
  return RosterReply{
      poll.sent_at,
      coordinator,
      original_interval_.start_kw,
      original_interval_.share_kw,
      substation_.share_kw,
      common_.stack_kw,
      get_planned_share().share_kw > 0 && !(history_.interval && history_.interval->is_separated)
          ? static_cast<std::int32_t>(std::min<std::int64_t>(load_kw, max_default_kw))
          : 0,
      history_.base_time,
      zone_share_.first,
      zone_share_.second};
}

// A default from before format level 1 can be in nodes that know no DefaultStart.
bool DefaultEngine::has_layout(const EventRecord& event) const {
  // Outside the roster, the substations that hold a live table agree on the layout of that table.
  if (names_roster(event) &&
      (roster_shares_.find_share(event.default_start->roster_start->roster) != nullptr ||
       event.detected_at <= history_.base_time + timing::table_life)) {
    return true;
  }
  return !event.default_start || common_.secure_deficit_kw == 0 ||
         event.default_start->layout == history_.gap_layout.value_or(default_layout_);
}

std::int64_t DefaultEngine::get_start_kw(const EventRecord& event) const {
  if (!event.default_start || common_.secure_deficit_kw == 0) {
    return state_.loss_kw;
  }
  std::int64_t start_kw = std::clamp(event.default_start->start_kw, 0, max_default_kw);
  for (const CountedLoss& loss : history_.losses) {
    start_kw += loss.detected_at >= event.detected_at - default_start_lag ? loss.added.loss_kw : 0;
  }
  return start_kw;
}

// An element that has opened or recovered can only have another loss after a return, so each loss
// of a radial line takes a supply with it once.
bool DefaultEngine::has_returned_since(const EventRecord& event, TimePoint time) const {
  return std::ranges::any_of(history_.losses, [&](const CountedLoss& loss) {
    return loss.contingency == event.id.contingency && loss.kind != StepKind::partial_loss &&
           loss.detected_at >= time - timing::loss_window &&
           loss.detected_at < event.detected_at - timing::loss_window;
  });
}

DefaultLoss DefaultEngine::make_loss(const EventRecord& event) const {
  DefaultLoss loss{event.id.contingency, get_removed_kw(event)};
  if (event.default_start && event.default_start->is_inverted && loss.power_kw < 0 &&
      loss.power_kw > INT32_MIN && loss.contingency < common_.contingencies.size() &&
      !common_.contingencies[loss.contingency].is_reversed) {
    loss.power_kw = -*loss.power_kw;
  }
  const bool is_stated = event.lost_supply_kw && loss.contingency < common_.contingencies.size() &&
                         common_.contingencies[loss.contingency].loss_permille > 0;
  if (is_stated) {
    loss.power_kw = std::max(0, *event.lost_supply_kw) *
                    (common_.contingencies[loss.contingency].is_reversed ? -1 : 1);
  }
  for (const CountedLoss& counted : history_.losses) {
    // A stated loss is net of the lines in front of its element.
    if (is_shared_loss(common_, loss.contingency, counted.contingency,
                       event.detected_at - counted.detected_at) &&
        !(is_stated && is_behind(common_.contingencies, loss.contingency, counted.contingency)) &&
        !has_returned_since(event, counted.detected_at)) {
      loss.shared_kw += counted.added.loss_kw;
    }
  }
  return loss;
}

DefaultDemand DefaultEngine::apply_loss(const EventRecord& event) {
  measure_loads();
  const DefaultState before = state_;
  const DefaultDemand demand =
      is_surplus_step(event) || has_no_lost_supply(event)
          ? DefaultDemand{}
          : apply_default_loss(common_, substation_, make_loss(event), load_kw_, state_);
  if (history_.losses.size() == max_loss_count) {
    history_.losses.erase(history_.losses.begin());
  }
  history_.losses.push_back({event.id.contingency,
                             event.detected_at,
                             {state_.loss_kw - before.loss_kw, state_.relief_kw - before.relief_kw},
                             get_step_kind(event)});
  return demand;
}

void DefaultEngine::record_loss(const EventRecord& event, TimePoint now) {
  if (!event.id.is_test && !is_counted(event)) {
    count_loss(event, now);
  }
}

void DefaultEngine::record_missed_loss(const EventRecord& event, TimePoint now) {
  if (event.id.is_test || event.detected_at < history_.base_time || is_counted(event)) {
    return;
  }
  decay_relief(now);
  apply_loss(event);
  // The other substations have since limited its relief by the measured frequency.
  if (now > event.detected_at + SubstationParameters::frequency_rise_time) {
    state_.relief_kw -= std::exchange(history_.losses.back().added.relief_kw, 0);
  }
}

std::span<const FeederId> DefaultEngine::select_feeders(EventRecord event, TimePoint now,
                                                        std::optional<std::int32_t> pre_fault_kw) {
  selection_.clear();
  held_quota_kw_ = 0;
  // A supply keeps the event's power, so that all substations have the same summed loss.
  if (pre_fault_kw && event.id.contingency < common_.contingencies.size() &&
      common_.contingencies[event.id.contingency].loss_permille == 0) {
    event.power_kw = pre_fault_kw;
  }
  if (event.id.is_test) {
    measure_loads();
    DefaultState state;
    std::int64_t carry_kw = 0;
    const DefaultLoss loss{.contingency = event.id.contingency, .is_test = true};
    select_default_feeders(substation_,
                           apply_default_loss(common_, substation_, loss, load_kw_, state),
                           load_kw_, carry_kw, selection_);
  } else if (is_counted(event)) {
    return {};
  } else {
    const DefaultDemand demand = count_loss(event, now);
    held_quota_kw_ = demand.held_quota_kw;
    select_default_feeders(substation_, demand, load_kw_, carry_kw_, selection_);
  }
  if (stored_table_) {
    select_table_feeders(*stored_table_, event);
  }
  return selection_;
}

std::span<const FeederId> DefaultEngine::select_held_quota(std::int64_t quota_kw) {
  selection_.clear();
  if (state_.relief_kw <= compute_relief_budget_kw(common_)) {
    measure_loads();
    select_default_feeders(substation_, {.quota_kw = quota_kw}, load_kw_, carry_kw_, selection_);
  }
  return selection_;
}

std::span<const FeederId> DefaultEngine::select_replacements(const CommandedTrip& failed,
                                                             TimePoint since) {
  selection_.clear();
  measure_loads();
  for (std::size_t index = 0; index < load_kw_.size(); ++index) {
    if (breakers_.get_last_command_time(substation_.feeders[index].feeder) >=
        since - timing::trip_deadline) {
      load_kw_[index] = 0;
    }
  }
  select_default_feeders(substation_, {.quota_kw = find_trip_kw(failed.record)}, load_kw_,
                         carry_kw_, selection_);
  return selection_;
}

std::span<const FeederId> DefaultEngine::select_load(std::int64_t load_kw, std::int64_t& carry_kw) {
  selection_.clear();
  measure_loads();
  const std::int32_t share_rounding = std::exchange(substation_.rounding_permille, 500);
  select_default_feeders(substation_, {.share_kw = load_kw}, load_kw_, carry_kw, selection_);
  substation_.rounding_permille = share_rounding;
  return selection_;
}

std::int32_t DefaultEngine::find_trip_kw(const TripRecord& trip) const {
  const auto listed =
      std::ranges::find(substation_.feeders, trip.actuator.get_feeder(), &DefaultFeeder::feeder);
  if (listed == substation_.feeders.end()) {
    return 0;
  }
  return trip.load_mw > 0 ? estimate_load_kw(*listed, trip.load_mw) : listed->nominal_kw;
}

bool DefaultEngine::has_quota(ContingencyId contingency) const {
  return std::ranges::binary_search(substation_.quotas, contingency, {},
                                    &DefaultQuota::contingency);
}

StackInterval DefaultEngine::get_planned_share() const {
  return history_.interval && history_.interval->is_capped ? StackInterval{} : original_interval_;
}

std::int64_t DefaultEngine::compute_lost_supply_kw(const EventRecord& event) const {
  if (event.is_disarmed || is_surplus_step(event) || has_no_lost_supply(event) ||
      event.id.contingency >= common_.contingencies.size() ||
      common_.contingencies[event.id.contingency].state != ContingencyState::armed ||
      common_.contingencies[event.id.contingency].loss_permille == 0) {
    return 0;
  }
  return compute_lost_power_kw(common_, substation_, make_loss(event), load_kw_);
}

void DefaultEngine::select_table_feeders(const ArmingTable& table, const EventRecord& event) {
  if (event.id.is_test) {
    select_test_feeders(table.common, table.zones.front(), event.id.contingency, selection_);
  } else {
    // An earlier loss has used its feeders, whether or not they are still open. So a supply takes
    // only those that it adds, and a line's relief is taken as on the intact grid.
    const auto is_supply = [&](ContingencyId id) {
      return id < table.common.contingencies.size() && table.common.contingencies[id].loss > 0;
    };
    const auto select_losses = [&](bool is_recent, std::vector<FeederId>& feeders) {
      for (const CountedLoss& loss : history_.losses) {
        if (is_recent == (loss.detected_at + SubstationParameters::frequency_rise_time >
                          event.detected_at) &&
            (is_recent ||
             (is_supply(event.id.contingency) && loss.contingency != event.id.contingency)) &&
            std::ranges::count(contingencies_, loss.contingency) == 0) {
          contingencies_.push_back(loss.contingency);
        }
      }
      ras::select_feeders(table.common, table.zones.front(), contingencies_, feeders);
    };
    contingencies_.clear();
    select_losses(false, earlier_selection_);
    select_losses(true, selection_);
    std::erase_if(selection_, [&](FeederId feeder) {
      return std::ranges::binary_search(earlier_selection_, feeder);
    });
  }
  // The table was computed earlier, and a feeder may have started to export since.
  std::erase_if(selection_, [&](FeederId feeder) {
    return !breakers_.has_feeder(feeder) || breakers_.get_load_mw(feeder) < 0;
  });
}

bool DefaultEngine::exceeds_headroom(const EventRecord& event) const {
  DefaultState state = state_;
  apply_default_loss(common_, {}, make_loss(event), {}, state);
  return !event.id.is_test &&
         state.loss_kw > std::max<std::int64_t>(common_.headroom_kw, state_.loss_kw);
}

bool DefaultEngine::is_sheddable(FeederId feeder) const {
  return !is_protected(feeder) && (stored_table_ || std::ranges::count(substation_.feeders, feeder,
                                                                       &DefaultFeeder::feeder) > 0);
}

HeldExemptions DefaultEngine::list_exemptions() const {
  HeldExemptions held{default_id_};
  for (const FeederId feeder : breakers_.get_feeders()) {
    if (std::ranges::binary_search(protected_feeders_, feeder)) {
      held.protected_feeders.push_back(feeder);
    }
    if (std::ranges::binary_search(inhibited_feeders_, feeder)) {
      held.inhibited_feeders.push_back(feeder);
    }
  }
  std::ranges::sort(held.protected_feeders);
  std::ranges::sort(held.inhibited_feeders);
  return held;
}

bool DefaultEngine::is_protected(FeederId feeder) const {
  // An arming table names no protected feeder, but its balance list has every sheddable one.
  return stored_table_ ? !std::ranges::binary_search(stored_table_->zones.front().feeders, feeder)
                       : std::ranges::binary_search(protected_feeders_, feeder) ||
                             std::ranges::binary_search(newest_protected_feeders_, feeder);
}

}  // namespace ras
