#include "sim/emulator/class_policy.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "sim/emulator/placement.hpp"
#include "transport/scheduling.hpp"

namespace ras::sim {

ClassPolicy choose_policy(TrafficClass traffic_class, std::size_t core_count) {
  const auto scale_threads = [&](std::size_t cores_per_thread, std::size_t max_count) {
    return std::clamp<std::size_t>(core_count / cores_per_thread, 1, max_count);
  };
  if (traffic_class == TrafficClass::protection) {
    return {traffic_class, 1, core_count, 0us};
  }
  const std::size_t ingress_count =
      traffic_class == TrafficClass::telemetry ? scale_threads(16, 4) : 1;
  return {traffic_class, ingress_count, scale_threads(6, 5), 1ms};
}

void configure_thread(const ClassPolicy& policy, std::string_view job) {
  const std::string name = fmt::format("{}-{}", job, static_cast<int>(policy.traffic_class));
  pthread_setname_np(pthread_self(), name.c_str());
  minimize_timer_slack();
  if (!policy.is_batched()) {
    request_realtime_priority(network_priority);
  }
}

}  // namespace ras::sim
