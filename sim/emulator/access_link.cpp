#include "sim/emulator/access_link.hpp"

#include <algorithm>

namespace ras::sim {
namespace {

/// Appends work that can begin at earliest_start to a queue, and returns when it ends.
LinkTime append_work(std::atomic<LinkTime>& busy_until, LinkTime earliest_start, LinkTime work) {
  LinkTime previous = busy_until.load(std::memory_order_relaxed);
  while (!busy_until.compare_exchange_weak(previous, std::max(previous, earliest_start) + work,
                                           std::memory_order_relaxed)) {
  }
  return std::max(previous, earliest_start) + work;
}

}  // namespace

LinkTime AccessLink::get_transmission_time(std::size_t payload_size, double rate_mbit_s) {
  const auto bit_count = static_cast<double>((payload_size + header_size) * 8);
  return LinkTime(1 + static_cast<LinkTime::rep>(bit_count * 1000 / rate_mbit_s));
}

LinkTime AccessLink::get_blocking_time(std::size_t class_index, LinkTime time) const {
  // The highest class with a backlog is the one in transmission.
  for (std::size_t index = class_index; index < traffic_class_count; ++index) {
    const LinkTime backlog = busy_until_[index].load(std::memory_order_relaxed) - time;
    if (backlog > 0ns) {
      const LinkTime packet_time = last_transmission_time_[index].load(std::memory_order_relaxed);
      return index == class_index || packet_time == 0ns ? 0ns : backlog % packet_time;
    }
  }
  return 0ns;
}

std::optional<LinkTime> AccessLink::transmit(TrafficClass traffic_class, LinkTime arrival,
                                             std::size_t payload_size, double rate_mbit_s) {
  const auto class_index = static_cast<std::size_t>(traffic_class);
  // A class whose thread is behind on an overloaded host sees the link as a higher class left it
  // at a later time. That gap is no backlog, and must not be reported as the network's drops.
  // The same holds for a packet that the real network between two hosts has delayed.
  LinkTime latest_arrival =
      std::max(arrival, last_arrival_[class_index].load(std::memory_order_relaxed));
  last_arrival_[class_index].store(latest_arrival, std::memory_order_relaxed);
  for (std::size_t higher = 0; higher < class_index; ++higher) {
    latest_arrival =
        std::max(latest_arrival, last_arrival_[higher].load(std::memory_order_relaxed));
  }
  const LinkTime backlog =
      busy_until_[class_index].load(std::memory_order_relaxed) - latest_arrival;
  if (backlog > queue_time && backlog > get_transmission_time(queue_size_bytes, rate_mbit_s)) {
    return std::nullopt;
  }
  byte_counts_[class_index].fetch_add(payload_size + header_size, std::memory_order_relaxed);
  const LinkTime work = get_transmission_time(payload_size, rate_mbit_s);
  const LinkTime earliest_start = arrival + get_blocking_time(class_index, arrival);
  last_transmission_time_[class_index].store(work, std::memory_order_relaxed);
  for (std::size_t lower = class_index + 1; lower < traffic_class_count; ++lower) {
    append_work(busy_until_[lower], arrival, work);
  }
  return append_work(busy_until_[class_index], earliest_start, work);
}

}  // namespace ras::sim
