#include "base/actuator.hpp"

#include "base/errors.hpp"

namespace ras {

void ActuatorId::abort_for_kind(ActuatorKind expected) const {
  fmt::print(stderr, "invariant broken: {} is used as a {}\n", to_string(*this),
             to_string(expected));
  std::abort();
}

std::string_view to_string(ActuatorKind kind) {
  switch (kind) {
    case ActuatorKind::feeder:
      return "feeder";
    case ActuatorKind::unit:
      return "unit";
  }
  return "unknown";
}

std::string to_string(ActuatorId actuator) {
  return fmt::format("{} {}", to_string(actuator.kind), actuator.index);
}

}  // namespace ras
