#pragma once

#include "controller/alarms/alarm.hpp"
#include "controller/context.hpp"
#include "controller/controller_view.hpp"

namespace ras {

/// Compares the local default of each substation that is heard with the committed one.
class DefaultMonitor {
 public:
  /// Adds default_outdated. Call at least once a second.
  void add_alarms(const ControllerContext& context, const FieldHealth& health, Duration monotonic,
                  std::vector<Alarm>& alarms);

 private:
  struct Difference {
    TableId held;
    Duration since{};
  };

  std::map<SubstationId, Difference> differences_;
};

}  // namespace ras
