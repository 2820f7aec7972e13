#include "sim/deterministic/network.hpp"

#include "base/time_units.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

bool is_for_certificate(const Message& message) {
  const auto* const fragment = std::get_if<TableFragment>(&message);
  return std::holds_alternative<Endorsement>(message) || (fragment && fragment->is_certificate());
}

}  // namespace

Network::Network(World& world)
    : world_(world),
      model_({world.plan, world.scenario.network, world.scenario.seed}),
      delivers_slower_copies_(world.random.draw_chance(0.1)),
      reading_random_(world.scenario.seed),
      certificate_random_(~world.scenario.seed) {
  world.availability.record_network(model_, world.get_time());
  for (std::uint32_t number = 0; number < world.plan.get_node_count(); ++number) {
    const NodeId node = world.plan.get_node(number);
    members_[Destination::to_node(node)] = {number};
    for (const Destination& group : world.plan.list_node_groups(node)) {
      members_[group].push_back(number);
    }
  }
}

void Network::change_model(const std::function<void(NetworkModel&)>& change) {
  change(model_);
  world_.availability.record_network(model_, world_.get_time());
}

void Network::record_message(const ReceivedMessage& message) {
  if (const auto* const notice = std::get_if<EventNotice>(&message.message)) {
    world_.plant.name_loss(notice->event);
  } else if (const auto* const confirmation = std::get_if<Confirmation>(&message.message)) {
    for (const EventRecord& event : confirmation->events) {
      world_.log("{} confirms {} of {:.3f} s, on version {}, at its time {:.3f} s",
                 to_string(message.sender), to_string(event.id),
                 to_seconds(event.detected_at - world_.start_time), event.table.version,
                 to_seconds(confirmation->sent_at - world_.start_time));
      world_.plant.name_loss(event);
    }
  } else if (const auto* const acknowledgement = std::get_if<Acknowledgement>(&message.message)) {
    for (const TripRecord& trip : acknowledgement->trips) {
      if (trip.event && trip.outcome == TripOutcome::tripped) {
        world_.record_acknowledgement(*trip.event, trip.actuator);
      }
    }
  }
}

void Network::send_message(NodeId sender, OutgoingMessage message) {
  SentMessage sent{world_.get_time(),
                   std::make_shared<const ReceivedMessage>(sender, std::move(message.message)),
                   message.destination, message.planes, std::move(message.recipients)};
  record_message(*sent.message);
  if (observe_message) {
    observe_message(*sent.message);
  }
  transmit_message(sent);
  if (get_traffic_class(sent.message->message) == TrafficClass::protection) {
    protection_messages_.push_back(std::move(sent));
  }
}

void Network::transmit_message(const SentMessage& sent) {
  const std::uint32_t source = world_.plan.get_node_number(sent.message->sender);
  const bool needs_both_copies = delivers_slower_copies_ ||
                                 std::holds_alternative<EventNotice>(sent.message->message) ||
                                 std::holds_alternative<Heartbeat>(sent.message->message);
  std::vector<std::uint32_t> listed(sent.recipients.size());
  std::ranges::transform(sent.recipients, listed.begin(),
                         [&](NodeId node) { return world_.plan.get_node_number(node); });
  for (const std::uint32_t destination : listed.empty() ? members_[sent.destination] : listed) {
    const std::size_t fast_plane =
        model_.get_delay({source, destination, 1}) < model_.get_delay({source, destination, 0}) ? 1
                                                                                                : 0;
    for (const std::size_t plane : {fast_plane, 1 - fast_plane}) {
      if (destination != source && has_plane(sent.planes, plane) &&
          transmit_copy(sent.message, {source, destination, plane}) && !needs_both_copies) {
        break;
      }
    }
  }
}

bool Network::transmit_copy(const SharedMessage& message, const Path& path) {
  if (model_.is_partitioned(path)) {
    return false;
  }
  Random& random = std::holds_alternative<PowerReadings>(message->message) ? reading_random_
                   : is_for_certificate(message->message)                  ? certificate_random_
                                                                           : world_.random;
  const TimePoint now = world_.get_time();
  const bool is_lost = model_.is_lost(path, now - simulation_start, random.draw_fraction());
  const int copy_count = random.draw_chance(model_.get_settings().duplicate_percent / 100) ? 2 : 1;
  for (int copy = 0; copy < copy_count; ++copy) {
    const TimePoint due_at = now + model_.get_packet_delay(path, random.draw_fraction());
    if (const auto* const notice = std::get_if<EventNotice>(&message->message)) {
      drops_.add_copy(notice->event.id, notice->targets.version != default_version, path, due_at,
                      is_lost);
    }
    if (is_lost) {
      return false;
    }
    schedule_delivery(due_at, {message, path});
  }
  return true;
}

void Network::schedule_delivery(TimePoint due_at, Delivery delivery) {
  if (free_delivery_indices_.empty()) {
    free_delivery_indices_.push_back(deliveries_.size());
    deliveries_.emplace_back();
  }
  const std::size_t index = free_delivery_indices_.back();
  free_delivery_indices_.pop_back();
  deliveries_[index] = std::move(delivery);
  world_.scheduler.schedule_at(due_at, [this, index] {
    const auto [message, path] = std::move(deliveries_[index]);
    free_delivery_indices_.push_back(index);
    world_.processes[path.destination]->receive_message(message, path.plane);
  });
}

void Network::replay_messages(Duration age) {
  for (const SentMessage& sent : protection_messages_) {
    if (sent.time >= world_.get_time() - age) {
      transmit_message(sent);
    }
  }
}

}  // namespace ras::sim::deterministic
