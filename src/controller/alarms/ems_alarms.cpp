#include "controller/alarms/ems_alarms.hpp"

#include <fmt/format.h>

#include "controller/alarms/alarm_conditions.hpp"
#include "grid/retirement.hpp"

namespace ras {

void add_ems_alarms(const GridModel& model, const EmsStatus& status, std::vector<Alarm>& alarms) {
  if (status.servers.empty()) {
    if (has_ems_only_substation(model)) {
      add_alarm(alarms, alarm_names::ems_lost, "",
                "some substations have no node, and this controller has no ems.toml");
    }
    return;
  }
  std::vector<std::string> faults;
  for (const EmsServerStatus& server : status.servers) {
    if (!server.fault.empty()) {
      faults.push_back(fmt::format("{}: {}", server.address, server.fault));
    }
  }
  if (status.received_count < status.point_count && (status.received_count > 0 || faults.empty())) {
    faults.push_back(fmt::format("{} of {} mapped points have not been received",
                                 status.point_count - status.received_count, status.point_count));
  } else if (status.received_count > 0 && status.good_count == 0) {
    faults.emplace_back("every value has a bad quality, or a time tag that is late or early");
  }
  if (status.unknown_count > 0) {
    faults.push_back(fmt::format("{} mapped points are not in the model", status.unknown_count));
  }
  if (!faults.empty()) {
    add_alarm(alarms, status.good_count == 0 ? alarm_names::ems_lost : alarm_names::ems_degraded,
              "", fmt::format("{}", fmt::join(faults, "; ")));
  }
}

}  // namespace ras
