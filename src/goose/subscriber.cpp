#include "goose/subscriber.hpp"

#include <algorithm>

namespace ras::goose {
namespace {

std::optional<double> get_number(const Member& member) {
  if (const auto* real = std::get_if<double>(&member)) {
    return *real;
  }
  if (const auto* integer = std::get_if<std::int64_t>(&member)) {
    return static_cast<double>(*integer);
  }
  if (const auto* natural = std::get_if<std::uint64_t>(&member)) {
    return static_cast<double>(*natural);
  }
  return std::nullopt;
}

std::optional<BitString> get_position(const Member& member) {
  if (const auto* is_closed = std::get_if<bool>(&member)) {
    return *is_closed ? position_closed : position_open;
  }
  const auto* bits = std::get_if<BitString>(&member);
  return bits != nullptr && bits->bit_count == position_open.bit_count ? std::optional(*bits)
                                                                       : std::nullopt;
}

bool is_quality(const Member& member) {
  const auto* bits = std::get_if<BitString>(&member);
  return bits != nullptr && bits->bit_count >= quality_good.bit_count;
}

bool has_mapped_types(const PointMapping& mapping, std::span<const Member> members) {
  return get_number(members[mapping.value]) &&
         (!mapping.position || get_position(members[*mapping.position])) &&
         (!mapping.time || std::holds_alternative<TimePoint>(members[*mapping.time])) &&
         (!mapping.operation_count || get_number(members[*mapping.operation_count])) &&
         std::ranges::all_of(mapping.qualities,
                             [&](MemberIndex index) { return is_quality(members[index]); });
}

/// Requires has_mapped_types. A NaN is passed on, since the breaker's position is still usable.
PointSample read_sample(const PointMapping& mapping, std::span<const Member> members,
                        TimePoint changed_at) {
  PointSample sample{.point = mapping.point};
  sample.value = static_cast<float>(*get_number(members[mapping.value]) * mapping.scale);
  sample.measured_at = mapping.time ? std::get<TimePoint>(members[*mapping.time]) : changed_at;
  sample.is_valid = std::ranges::all_of(mapping.qualities, [&](MemberIndex index) {
    return is_usable_quality(std::get<BitString>(members[index]));
  });
  if (mapping.position) {
    const BitString position = *get_position(members[*mapping.position]);
    sample.is_closed = position != position_open;
    sample.is_valid &= position == position_open || position == position_closed;
  }
  if (mapping.operation_count) {
    const double count = *get_number(members[*mapping.operation_count]);
    const bool is_in_range = count >= 0 && count <= UINT32_MAX;
    sample.operation_count = is_in_range ? static_cast<std::uint32_t>(count) : 0;
    sample.is_valid &= is_in_range;
  }
  return sample;
}

}  // namespace

Subscriber::Subscriber(Subscription subscription, TimePoint now)
    : subscription_(std::move(subscription)), first_message_deadline_(now + first_message_timeout) {
  for (const PointMapping& mapping : subscription_.points) {
    samples_.push_back({.point = mapping.point, .is_valid = false});
  }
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
  if (!matches_layout(pdu, members)) {
    return {.samples = invalidate_samples(), .drop = StationDrop::wrong_configuration};
  }
  order_.accept(pdu, received_at);
  is_expired_ = false;
  // Retransmissions are decoded too, so a change whose first message was lost is still seen.
  std::ranges::transform(subscription_.points, samples_.begin(), [&](const PointMapping& mapping) {
    return read_sample(mapping, members, pdu.changed_at);
  });
  return {.samples = samples_};
}

TimePoint Subscriber::get_deadline() const {
  return is_expired_ ? no_deadline : order_.get_expiry().value_or(first_message_deadline_);
}

std::span<const PointSample> Subscriber::handle_timer(TimePoint now) {
  return now >= get_deadline() ? invalidate_samples() : std::span<const PointSample>();
}

void Subscriber::shift_deadline(Duration step) {
  order_.shift_expiry(step);
  first_message_deadline_ += step;
}

bool Subscriber::matches_layout(const Pdu& pdu, std::span<const Member> members) const {
  return pdu.revision == subscription_.block.revision &&
         pdu.data_set == subscription_.block.data_set && !pdu.needs_commissioning &&
         members.size() == subscription_.member_count &&
         std::ranges::all_of(subscription_.points, [&](const PointMapping& mapping) {
           return has_mapped_types(mapping, members);
         });
}

std::span<const PointSample> Subscriber::invalidate_samples() {
  if (is_expired_) {
    return {};
  }
  is_expired_ = true;
  for (PointSample& sample : samples_) {
    sample.is_valid = false;
  }
  return samples_;
}

}  // namespace ras::goose
