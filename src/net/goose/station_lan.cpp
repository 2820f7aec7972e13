#include "net/goose/station_lan.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "base/codec.hpp"
#include "base/file_descriptor.hpp"
#include "net/goose/command_publisher.hpp"
#include "net/goose/goose_parameters.hpp"
#include "net/goose/port.hpp"
#include "net/goose/subscriber.hpp"

namespace ras {
namespace {

/// A subscriber may discard a lower stNum until the last time-to-live has ended. This number rises
/// faster than states follow each other, and takes 13 years to roll over.
std::uint32_t derive_state_number(TimePoint now) {
  constexpr std::chrono::sys_days origin = std::chrono::year(2026) / 1 / 1;
  return static_cast<std::uint32_t>((now - origin) / 100ms);
}

/// The default buffer would drop positions of a large substation during a stall. The kernel charges
/// only what is queued, and without CAP_NET_ADMIN caps the size at net.core.rmem_max.
void enlarge_receive_buffer(int descriptor) {
  constexpr int size_bytes = 4 << 20;
  if (setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &size_bytes, sizeof size_bytes) != 0) {
    check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &size_bytes, sizeof size_bytes),
                      "station LAN: set the receive buffer size");
  }
}

/// What each wake-up reads of every subscription. A node that has just been woken has cold caches,
/// and these take one line for every few subscriptions.
struct SubscriberSummary {
  SubscriberSummary(const goose::Subscriber& subscriber, std::size_t hash)
      : reference_hash(hash),
        deadline(subscriber.get_deadline()),
        is_expired(subscriber.is_expired()),
        has_lasting_rejection(subscriber.has_lasting_rejection()) {}

  std::size_t reference_hash;
  TimePoint deadline;
  bool is_expired;
  bool has_lasting_rejection;
};

}  // namespace

struct StationLan::State {
  State(const StationLanConfig& config, TimePoint now, bool is_restart)
      : port(config.link, drop_counts), last_time(now) {
    enlarge_receive_buffer(port.get_descriptor());
    std::size_t max_point_count = 0;
    std::size_t max_mapping_count = 0;
    subscribers.reserve(config.subscriptions.size());
    for (const Subscription& subscription : config.subscriptions) {
      summaries.emplace_back(subscribers.emplace_back(subscription, now),
                             std::hash<std::string_view>()(subscription.block.reference));
      max_point_count = std::max(max_point_count, subscription.points.size());
      max_mapping_count = std::max(max_mapping_count, subscription.relays.size());
    }
    for (const Publication& publication : config.publications) {
      publishers.emplace_back(publication, config.min_interval, config.max_interval, now,
                              is_restart ? derive_state_number(now) : 0);
    }
    members.reserve(goose::max_member_count);
    samples.reserve(goose::Port::max_received_pdus * max_point_count);
    readings.reserve(goose::Port::max_received_pdus * max_mapping_count * all_relay_inputs.size());
    messages.reserve(std::max(goose::Port::max_received_pdus, subscribers.size()));
  }

  std::optional<std::size_t> find_subscriber(std::string_view reference) const {
    const std::size_t hash = std::hash<std::string_view>()(reference);
    for (std::size_t index = 0; index < summaries.size(); ++index) {
      if (summaries[index].reference_hash == hash &&
          subscribers[index].get_reference() == reference) {
        return index;
      }
    }
    return std::nullopt;
  }

  /// Call it after each change of the subscriber.
  void update_summary(std::size_t index) {
    summaries[index] = {subscribers[index], summaries[index].reference_hash};
  }

  /// Keeps a backward step of the node's clock from postponing the timers.
  void observe_time(TimePoint now) {
    const Duration step = now - std::exchange(last_time, now);
    if (step > -GooseParameters::min_clock_step) {
      return;
    }
    if (failing_since) {
      *failing_since += step;
    }
    for (std::size_t index = 0; index < subscribers.size(); ++index) {
      subscribers[index].shift_deadline(step);
      update_summary(index);
    }
    for (goose::CommandPublisher& publisher : publishers) {
      publisher.shift_deadlines(step);
    }
  }

  void observe_positions(std::span<const PointSample> positions, TimePoint now) {
    for (goose::CommandPublisher& publisher : publishers) {
      for (const PointSample& sample : positions) {
        publisher.observe_position(sample, now);
      }
    }
  }

  void handle_message(const goose::ReceivedPdu& received, Duration age, TimePoint now) {
    const goose::Pdu& pdu = received.pdu;
    const auto index = find_subscriber(pdu.reference);
    if (!index) {
      count_drop(drop_counts, StationDrop::not_subscribed);
      return;
    }
    const auto result = subscribers[*index].handle_message(pdu, now - age, members);
    update_summary(*index);
    if (result.drop) {
      count_drop(drop_counts, *result.drop);
    } else {
      port.add_tag_size(received.tag_size);
    }
    observe_positions(result.samples, now);
    if (RelayMessage relay_message = result.relay_message;
        !result.samples.empty() || !relay_message.readings.empty()) {
      // Copied, because the batch can hold a later message of the same subscription.
      samples.insert(samples.end(), result.samples.begin(), result.samples.end());
      readings.insert(readings.end(), relay_message.readings.begin(), relay_message.readings.end());
      relay_message.readings = std::span(readings).last(relay_message.readings.size());
      messages.push_back({std::span(samples).last(result.samples.size()), age, relay_message,
                          result.has_missed_state});
    }
  }

  /// Whether the publisher has a command for a bay whose tag size is not known yet.
  bool has_unheard_bay(const goose::CommandPublisher& publisher) const {
    return std::ranges::any_of(subscribers, [&](const goose::Subscriber& subscriber) {
      return !subscriber.has_message() &&
             std::ranges::any_of(subscriber.get_samples(), [&](const PointSample& sample) {
               return publisher.has_command_for(sample.point);
             });
    });
  }

  void send_due_messages(TimePoint now) {
    bool is_due = false;
    for (goose::CommandPublisher& publisher : publishers) {
      if (const auto pdu = publisher.poll_message(now)) {
        port.set_all_tag_sizes_sent(has_unheard_bay(publisher));
        port.queue_message(*pdu);
        is_due = true;
      }
    }
    if (is_due) {
      failing_since =
          port.flush_messages() ? std::nullopt : std::optional(failing_since.value_or(now));
    }
  }

  StationDropCounts drop_counts{};
  goose::Port port;
  TimePoint last_time;
  /// Present if the last transmission failed.
  std::optional<TimePoint> failing_since;
  std::vector<goose::Subscriber> subscribers;
  /// Parallel to subscribers.
  std::vector<SubscriberSummary> summaries;
  std::vector<goose::CommandPublisher> publishers;
  std::vector<goose::Member> members;
  /// Reserved for the largest batch, so that the spans in messages stay valid.
  std::vector<PointSample> samples;
  std::vector<RelayReading> readings;
  std::vector<StationMessage> messages;
};

StationLan::StationLan(const StationLanConfig& config, TimePoint now, bool is_restart)
    : state_(std::make_unique<State>(config, now, is_restart)) {}

StationLan::~StationLan() = default;

int StationLan::get_descriptor() const {
  return state_->port.get_descriptor();
}

int StationLan::get_change_descriptor() const {
  return state_->port.get_change_descriptor();
}

void StationLan::handle_network_changes() {
  state_->port.handle_network_changes();
}

std::span<const StationMessage> StationLan::receive(TimePoint now) {
  state_->observe_time(now);
  state_->samples.clear();
  state_->readings.clear();
  state_->messages.clear();
  const auto batch = state_->port.receive_messages();
  const TimePoint wall_time = read_wall_clock();
  for (const goose::ReceivedPdu& received : batch) {
    state_->handle_message(received, std::max(wall_time - received.received_at, 0us), now);
  }
  if (std::ranges::any_of(state_->publishers, &goose::CommandPublisher::has_changed)) {
    state_->send_due_messages(now);
  }
  return state_->messages;
}

void StationLan::publish(std::span<const BreakerCommand> commands, TimePoint now) {
  state_->observe_time(now);
  for (const BreakerCommand& command : commands) {
    if (std::ranges::none_of(state_->publishers, [&](goose::CommandPublisher& publisher) {
          return publisher.set_command(command);
        })) {
      count_drop(state_->drop_counts, StationDrop::unmapped_command);
    }
  }
  state_->send_due_messages(now);
}

bool StationLan::is_delivered(const BreakerCommand& command) const {
  const auto is_mapped = [&](const auto& publisher) { return publisher.accepts_command(command); };
  const auto is_unconfirmed = [&](const goose::Subscriber& subscriber) {
    return subscriber.has_point(get_point(command.actuator)) &&
           (!subscriber.has_message() || subscriber.is_expired() ||
            subscriber.is_rejecting_commands());
  };
  return !state_->failing_since && std::ranges::any_of(state_->publishers, is_mapped) &&
         std::ranges::none_of(state_->subscribers, is_unconfirmed);
}

bool StationLan::has_command() const {
  return std::ranges::any_of(state_->publishers, &goose::CommandPublisher::has_command);
}

TimePoint StationLan::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const SubscriberSummary& summary : state_->summaries) {
    deadline = std::min(deadline, summary.deadline);
  }
  for (const goose::CommandPublisher& publisher : state_->publishers) {
    deadline = std::min(deadline, publisher.get_deadline());
  }
  return deadline;
}

std::span<const StationMessage> StationLan::handle_timers(TimePoint now) {
  state_->observe_time(now);
  state_->send_due_messages(now);
  state_->messages.clear();
  for (std::size_t index = 0; index < state_->subscribers.size(); ++index) {
    const auto samples = state_->subscribers[index].handle_timer(now);
    state_->update_summary(index);
    if (!samples.empty()) {
      state_->observe_positions(samples, now);
      state_->messages.push_back({samples});
    }
  }
  return state_->messages;
}

bool StationLan::has_expired_subscription() const {
  return std::ranges::any_of(state_->summaries, &SubscriberSummary::is_expired);
}

bool StationLan::has_rejecting_bay() const {
  return std::ranges::any_of(state_->summaries, &SubscriberSummary::has_lasting_rejection);
}

bool StationLan::has_send_failure() const {
  return state_->last_time - state_->failing_since.value_or(state_->last_time) >
         GooseParameters::send_failure_delay;
}

Bytes StationLan::encode_replay_windows() const {
  std::map<std::string, goose::ReplayWindow> windows;
  for (goose::Subscriber& subscriber : state_->subscribers) {
    windows.emplace(subscriber.get_reference(), subscriber.get_replay_window());
  }
  return encode(windows);
}

bool StationLan::restore_replay_windows(ByteView encoded) {
  const auto windows = decode<std::map<std::string, goose::ReplayWindow>>(encoded);
  if (!windows) {
    return false;
  }
  for (const auto& [reference, window] : *windows) {
    if (const auto index = state_->find_subscriber(reference)) {
      state_->subscribers[*index].get_replay_window().restore_ranges(window);
    }
  }
  return true;
}

const StationDropCounts& StationLan::get_drop_counts() const {
  return state_->drop_counts;
}

}  // namespace ras
