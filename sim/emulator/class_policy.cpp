#include "sim/emulator/class_policy.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "transport/scheduling.hpp"

namespace ras::sim {

ClassPolicy choose_policy(TrafficClass traffic_class, std::size_t core_count) {
  const auto scale_threads = [&](std::size_t cores_per_thread, std::size_t max_count) {
    return std::clamp<std::size_t>(core_count / cores_per_thread, 1, max_count);
  };
  if (traffic_class == TrafficClass::protection) {
    return {traffic_class,
            1,
            count_field_cores(core_count),
            0us,
            protection_ingress_priority,
            protection_shard_priority};
  }
  if (traffic_class == TrafficClass::control) {
    return {traffic_class,           1, scale_threads(4, 16), 1ms, control_network_priority,
            control_network_priority};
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
