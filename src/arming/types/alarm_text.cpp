#include "arming/types/alarm_text.hpp"

#include <fmt/core.h>

#include "grid/element_names.hpp"

namespace ras {

std::string describe_branch(const GridModel& model, std::uint32_t branch) {
  return get_element_name(model, {ElementKind::branch, branch});
}

std::string describe_voltage(const GridModel& model, BusIndex bus, double voltage_pu) {
  return fmt::format("{:.3f} pu at {}", voltage_pu,
                     model.substations[model.buses[bus].substation].name);
}

}  // namespace ras
