#pragma once

#include "controller/types/alarm.hpp"
#include "controller/types/context.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// Compares the local default of each substation that is heard with the committed one.
class DefaultMonitor {
 public:
  /// Adds default_outdated. Call at least once a second.
  void add_alarms(const StateContext& context, const FieldHealth& health, Duration monotonic,
                  std::vector<Alarm>& alarms);

 private:
  struct Difference {
    TableId held;
    Duration since{};
  };

  std::map<SubstationId, Difference> differences_;
};

}  // namespace ras
