#include "arming/import_limit/voltage_floor.hpp"

#include <cmath>

#include "arming/network/ac_study.hpp"
#include "arming/types/alarm_text.hpp"

namespace ras {

VoltageFloor::VoltageFloor(const GridModel& model, const ImportDispatch& dispatch)
    : model_(&model) {
  for (const double fraction : {0.0, 0.5, 1.0}) {
    const GridSnapshot snapshot = dispatch.make_snapshot(
        std::lerp(dispatch.get_present_mw(), dispatch.get_min_mw(), fraction));
    const AcStudy study(model, make_operating_point(model, snapshot));
    if (!study.get_intact()) {
      continue;
    }
    limits_pu_.resize(model.buses.size());
    for (BusIndex bus = 0; bus < model.buses.size(); ++bus) {
      limits_pu_[bus] = std::max(limits_pu_[bus], study.get_limit_pu(bus));
    }
  }
}

std::optional<ImportConstraint> VoltageFloor::find_violation(const GridSnapshot& snapshot) const {
  if (limits_pu_.empty()) {
    return std::nullopt;
  }
  const AcStudy study(*model_, make_operating_point(*model_, snapshot));
  ImportConstraint constraint{.kind = ImportConstraintKind::base_case};
  if (!study.get_intact()) {
    constraint.description = "there would be no AC solution with no contingency";
    return constraint;
  }
  for (BusIndex bus = 0; bus < model_->buses.size(); ++bus) {
    if (const double voltage_pu = study.get_intact()->get_voltage_pu(bus);
        voltage_pu < limits_pu_[bus]) {
      constraint.description = "a voltage would be low with no contingency: " +
                               describe_voltage(*model_, bus, voltage_pu);
      return constraint;
    }
  }
  return std::nullopt;
}

}  // namespace ras
