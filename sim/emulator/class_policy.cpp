#include "sim/emulator/class_policy.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "base/scheduling.hpp"

namespace ras::sim {

std::size_t ClassPolicy::get_shard_index(const AddressPlan& plan, std::uint32_t node_number,
                                         std::size_t plane) const {
  const std::size_t unpinned_count = shard_count - pinned_shard_count;
  if (unpinned_count == 0 || (pinned_shard_count > 0 && node_number >= plan.controller_count)) {
    return node_number % pinned_shard_count;
  }
  // The planes are split, since all the telemetry goes to a few nodes.
  return pinned_shard_count + (node_number * plane_count + plane) % unpinned_count;
}

ClassPolicy choose_policy(TrafficClass traffic_class, std::size_t core_count) {
  const auto scale_threads = [&](std::size_t cores_per_thread, std::size_t max_count) {
    return std::clamp<std::size_t>(core_count / cores_per_thread, 1, max_count);
  };
  const std::size_t field_core_count = count_field_cores(core_count);
  if (traffic_class == TrafficClass::protection) {
    return {.traffic_class = traffic_class,
            .shard_count = field_core_count,
            .ingress_priority = protection_ingress_priority,
            .shard_priority = protection_shard_priority,
            .pinned_shard_count = field_core_count};
  }
  // Every detector receives every fragment of a table, and waking it from another core is costly.
  // Without multicast, each of those copies also passes through the ingress.
  if (traffic_class == TrafficClass::control) {
    return {.traffic_class = traffic_class,
            .ingress_count = scale_threads(8, 4),
            .shard_count = field_core_count + 1,
            .batch_period = 1ms,
            .ingress_priority = control_network_priority,
            .shard_priority = control_network_priority,
            .pinned_shard_count = field_core_count};
  }
  return {traffic_class,
          scale_threads(16, 4),
          scale_threads(4, 5),
          1ms,
          telemetry_network_priority,
          telemetry_network_priority,
          2ms};
}

ThreadClass configure_thread(const ClassPolicy& policy, const AddressPlan& plan,
                             std::string_view job, int priority) {
  const std::string name = fmt::format("{}-{}", job, static_cast<int>(policy.traffic_class));
  pthread_setname_np(pthread_self(), name.c_str());
  minimize_timer_slack();
  return request_test_bed_priority(priority, plan.get_count(Role::substation));
}

}  // namespace ras::sim
