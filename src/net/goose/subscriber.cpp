#include "net/goose/subscriber.hpp"

#include <algorithm>

#include "base/doubtful_position.hpp"
#include "net/goose/goose_parameters.hpp"
#include "net/goose/relay_mapping.hpp"

namespace ras::goose {
namespace {

bool has_mapped_types(const PointMapping& mapping, std::span<const Member> members) {
  return get_number(members[mapping.value]) &&
         (!mapping.position || get_position(members[*mapping.position])) &&
         (!mapping.operation_count || get_number(members[*mapping.operation_count])) &&
         (!mapping.time || std::holds_alternative<TimePoint>(members[*mapping.time])) &&
         are_qualities_usable(mapping.qualities, members).has_value();
}

/// If the member after the counter is one of the mapping's qualities, it decides the validity.
std::optional<std::uint32_t> read_operation_count(const PointMapping& mapping,
                                                  std::span<const Member> members) {
  if (!mapping.operation_count) {
    return std::nullopt;
  }
  const std::uint32_t own_quality = *mapping.operation_count + 1;
  const double count = *get_number(members[*mapping.operation_count]);
  const bool is_usable = std::ranges::count(mapping.qualities, own_quality) == 0 ||
                         *are_qualities_usable({&own_quality, 1}, members);
  return is_usable && count >= 0 && count <= UINT32_MAX
             ? std::optional(static_cast<std::uint32_t>(count))
             : std::nullopt;
}

/// Requires has_mapped_types. A NaN is passed on, since the breaker's position is still usable.
PointSample read_sample(const PointMapping& mapping, std::span<const Member> members,
                        TimePoint changed_at) {
  PointSample sample{.point = mapping.point,
                     .operation_count = read_operation_count(mapping, members)};
  sample.value = static_cast<float>(*get_number(members[mapping.value]) * mapping.scale);
  sample.measured_at = mapping.time ? std::get<TimePoint>(members[*mapping.time]) : changed_at;
  sample.is_valid = *are_qualities_usable(mapping.qualities, members);
  if (mapping.position) {
    const BitString position = *get_position(members[*mapping.position]);
    sample.is_closed = position != position_open;
    sample.is_valid &= position == position_open || position == position_closed;
    // Many meters mark the power of a dead feeder as invalid, which does not concern the position.
    // Nor does a failed meter stop a closed feeder from tripping.
    const bool is_closed_feeder =
        position == position_closed && mapping.point.kind == PointKind::feeder;
    if (const std::uint32_t own_quality = *mapping.position + 1;
        !sample.is_valid && (position == position_open || is_closed_feeder) &&
        std::ranges::count(mapping.qualities, own_quality) > 0) {
      sample.is_valid = *are_qualities_usable({&own_quality, 1}, members);
      sample.value = is_closed_feeder ? std::numeric_limits<float>::quiet_NaN() : 0;
    }
    const auto is_out_of_service = [&](std::uint32_t index) {
      return is_test_or_blocked(std::get<BitString>(members[index]));
    };
    if (!sample.is_valid && is_closed_feeder) {
      sample.value =
          std::ranges::none_of(mapping.qualities, is_out_of_service) ? doubtfully_closed_value : 0;
    }
  }
  return sample;
}

}  // namespace

Subscriber::Subscriber(Subscription subscription, TimePoint now)
    : subscription_(std::move(subscription)),
      expires_at_(now + GooseParameters::first_message_timeout) {
  for (const PointMapping& mapping : subscription_.points) {
    samples_.push_back({.point = mapping.point, .is_valid = false});
  }
  readings_.reserve(subscription_.relays.size() * all_relay_inputs.size());
}

Subscriber::Result Subscriber::handle_message(const Pdu& pdu, TimePoint received_at,
                                              std::vector<Member>& members) {
  if (pdu.app_id != subscription_.block.app_id) {
    return {.drop = StationDrop::not_subscribed};
  }
  // A test set publishes beside the real device, so its messages must not touch the order.
  if (pdu.is_simulated) {
    return {.drop = StationDrop::simulated};
  }
  if (!order_.is_newer(pdu, received_at)) {
    return {.drop = StationDrop::out_of_order};
  }
  if (decode_members(pdu.data, members) != pdu.entry_count) {
    return {.drop = StationDrop::malformed};
  }
  if (!matches_layout(pdu, members) || !read_relays(members)) {
    return {.samples = invalidate_samples(),
            .drop = StationDrop::wrong_configuration,
            .relay_message = invalidate_readings(pdu.time_to_live)};
  }
  const bool has_missed_state = order_.has_missed_state(pdu);
  const Duration max_change_age = order_.get_max_change_age(pdu, received_at);
  const Duration change_age = order_.estimate_change_age(
      pdu, received_at, find_opening_time(subscription_.relays, members));
  order_.accept(pdu, received_at);
  const Duration time_to_live = extend_time_to_live(*order_.get_expiry() - received_at);
  expires_at_ = received_at + time_to_live + GooseParameters::time_to_live_margin;
  is_expired_ = false;
  read_command_statuses(members, received_at);
  // Retransmissions are decoded too, so a change whose first message was lost is still seen.
  std::ranges::transform(subscription_.points, samples_.begin(), [&](const PointMapping& mapping) {
    return read_sample(mapping, members, pdu.changed_at);
  });
  return {.samples = samples_,
          .relay_message = {readings_, time_to_live, max_change_age, change_age},
          .has_missed_state = has_missed_state};
}

Duration Subscriber::extend_time_to_live(Duration time_to_live) {
  longest_time_to_live_ =
      std::max(is_expired_ ? 0us : longest_time_to_live_,
               std::min(time_to_live, GooseParameters::max_extended_time_to_live));
  return std::max(time_to_live, longest_time_to_live_);
}

void Subscriber::read_command_statuses(std::span<const Member> members, TimePoint received_at) {
  const bool is_accepting =
      std::ranges::all_of(subscription_.command_statuses,
                          [&](MemberIndex index) { return std::get<bool>(members[index]); });
  rejecting_since_ =
      is_accepting ? std::nullopt : std::optional(rejecting_since_.value_or(received_at));
  has_lasting_rejection_ =
      rejecting_since_ && received_at - *rejecting_since_ >= GooseParameters::rejection_persistence;
}

bool Subscriber::has_point(PointId point) const {
  return std::ranges::count(samples_, point, &PointSample::point) > 0;
}

TimePoint Subscriber::get_deadline() const {
  return is_expired_ ? no_deadline : expires_at_;
}

std::span<const PointSample> Subscriber::handle_timer(TimePoint now) {
  return now >= get_deadline() ? invalidate_samples() : std::span<const PointSample>();
}

void Subscriber::shift_deadline(Duration step) {
  order_.shift_expiry(step);
  expires_at_ += step;
  if (rejecting_since_) {
    *rejecting_since_ += step;
  }
}

bool Subscriber::matches_layout(const Pdu& pdu, std::span<const Member> members) const {
  return pdu.revision == subscription_.block.revision &&
         pdu.data_set == subscription_.block.data_set && !pdu.needs_commissioning &&
         members.size() == subscription_.member_count &&
         std::ranges::all_of(
             subscription_.command_statuses,
             [&](MemberIndex index) { return std::holds_alternative<bool>(members[index]); }) &&
         std::ranges::all_of(subscription_.points, [&](const PointMapping& mapping) {
           return has_mapped_types(mapping, members);
         });
}

bool Subscriber::read_relays(std::span<const Member> members) {
  readings_.clear();
  return std::ranges::all_of(subscription_.relays, [&](const RelayMapping& mapping) {
    return read_relay_inputs(mapping, members, readings_);
  });
}

RelayMessage Subscriber::invalidate_readings(Duration time_to_live) {
  readings_.clear();
  for (const RelayMapping& mapping : subscription_.relays) {
    for (const RelayInput input : all_relay_inputs) {
      if (mapping.members[input]) {
        readings_.push_back({mapping.contingency, mapping.relay, input});
      }
    }
  }
  return {readings_, time_to_live};
}

std::span<const PointSample> Subscriber::invalidate_samples() {
  if (is_expired_) {
    return {};
  }
  is_expired_ = true;
  for (PointSample& sample : samples_) {
    sample.value = is_doubtfully_closed(sample) ? 0 : sample.value;
    sample.is_valid = false;
  }
  return samples_;
}

}  // namespace ras::goose
