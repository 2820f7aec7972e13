#include "sim/relays/relay_panel.hpp"

#include <cmath>
#include <utility>

namespace ras::sim {
namespace {

constexpr goose::Publisher::Options publisher_options{.min_interval = 4ms, .max_interval = 1s};
constexpr Duration retransmission_duration = 500ms;
/// An element whose power ended longer ago than this is opened, but nothing is lost.
constexpr Duration max_power_age = 500ms;

goose::Member make_member(const RelayMapping& mapping, RelayInput input, double output) {
  const bool is_set = (output != 0) != mapping.is_inverted[input];
  switch (input) {
    case RelayInput::value:
      return output / mapping.scale;
    case RelayInput::voltage:
      return output;
    case RelayInput::position:
      return is_set ? goose::position_closed : goose::position_open;
    case RelayInput::operation_count:
      return static_cast<std::uint64_t>(output);
    default:
      return is_set;
  }
}

}  // namespace

RelayPanel::RelayPanel(const ElementTerminals& terminals, std::uint32_t site,
                       const StationLanConfig& config, const ElementSettings& settings,
                       std::uint64_t seed)
    : settings_(settings) {
  const std::size_t end_index = terminals[0].value().site == site ? 0 : 1;
  for (std::size_t index = 0; index < config.subscriptions.size(); ++index) {
    const Subscription& subscription = config.subscriptions[index];
    const RelayMapping& mapping = subscription.relays.at(0);
    if (mapping.contingency != settings.contingency) {
      continue;
    }
    relays_.try_emplace(
        mapping.relay, settings, RelayImperfections::draw(seed, settings, site, mapping.relay),
        terminals.at(end_index).value().terminal, mapping.relay + end_index * max_relay_count);
    Block& block = blocks_.emplace_back(
        index, mapping, std::vector<goose::Member>(subscription.member_count),
        goose::Publisher(subscription.block, subscription.member_count, publisher_options));
    for (const MemberIndex quality : mapping.qualities) {
      block.members[quality] = goose::quality_good;
    }
  }
}

TimePoint RelayPanel::run_cycle(const ElementCondition& condition, double flow_mw, TimePoint now,
                                const Sender& send) {
  if (now < condition.trips_at) {
    carried_mw_ = flow_mw;
  }
  has_power_ = std::abs(carried_mw_) >= (has_power_ ? settings_.dropout_mw : settings_.pickup_mw);
  if (has_power_) {
    last_power_mw_ = carried_mw_;
    last_power_at_ = std::min(now, condition.trips_at);
  }
  // The flow is read again just before a scheduled trip, since an earlier one may have changed it.
  const TimePoint last_reading_at = condition.trips_at - 5ms;
  TimePoint deadline = last_reading_at > now ? last_reading_at : no_deadline;
  for (auto& [number, relay] : relays_) {
    relay.scan_inputs(condition, carried_mw_, now);
    deadline = std::min(deadline, relay.get_deadline(condition, now));
  }
  for (Block& block : blocks_) {
    deadline = std::min(deadline, publish_block(block, relays_.at(block.mapping.relay), now, send));
  }
  return deadline;
}

TimePoint RelayPanel::publish_block(Block& block, const SimulatedRelay& relay, TimePoint now,
                                    const Sender& send) {
  const RelayFailure previous_failure = std::exchange(block.failure, relay.get_failure());
  if (block.failure == RelayFailure::silent) {
    return no_deadline;
  }
  bool has_changed =
      block.failure == RelayFailure::counter_reset && previous_failure != block.failure;
  if (has_changed) {
    block.publisher.reset_counters();
  }
  for (const RelayInput input : all_relay_inputs) {
    if (const auto index = block.mapping.members[input]) {
      const goose::Member member = make_member(block.mapping, input, relay.get_outputs()[input]);
      if (std::exchange(block.members[*index], member) != member) {
        has_changed = true;
        const bool is_analogue = input == RelayInput::value || input == RelayInput::voltage;
        block.retransmits_until =
            is_analogue ? block.retransmits_until : now + retransmission_duration;
        if (input == RelayInput::position && block.mapping.time) {
          block.members[*block.mapping.time] = relay.read_clock(now);
        }
      }
    }
  }
  if (has_changed) {
    block.publisher.set_state(block.members, now);
    block.changed_at = relay.read_clock(now);
  }
  if (has_changed || block.publisher.get_deadline() <= std::min(now, block.retransmits_until) ||
      relay.get_analogue_scan_time() >= block.heartbeat_at) {
    goose::Pdu pdu = block.publisher.emit_message(now);
    pdu.changed_at = block.changed_at;
    send(block.subscription_index, pdu);
    block.heartbeat_at = relay.get_analogue_scan_time() + publisher_options.max_interval;
  }
  const TimePoint due_at = block.publisher.get_deadline();
  return due_at <= block.retransmits_until ? due_at : no_deadline;
}

std::optional<double> RelayPanel::find_lost_power_mw(TimePoint tripped_at) const {
  return tripped_at - last_power_at_ <= max_power_age ? std::optional(last_power_mw_)
                                                      : std::nullopt;
}

RelayPanel::Progress RelayPanel::get_progress() const {
  bool is_indicated = false;
  int vote_count = 0;
  int working_count = 0;
  for (const auto& [number, relay] : relays_) {
    using enum RelayFailure;
    if (const RelayFailure failure = relay.get_failure();
        failure != false_trip && failure != stuck && failure != silent) {
      const auto& outputs = relay.get_outputs();
      const bool is_switched_off =
          outputs[RelayInput::position] == 0 || outputs[RelayInput::loss_signal] != 0;
      const bool has_dropped_out = outputs[RelayInput::power_element] == 0;
      is_indicated |= is_switched_off || has_dropped_out;
      vote_count += is_switched_off && has_dropped_out ? 1 : 0;
      ++working_count;
    }
  }
  if (vote_count >= std::clamp(working_count, 1, 2)) {
    return Progress::voted;
  }
  return is_indicated ? Progress::indicated : Progress::none;
}

}  // namespace ras::sim
