#pragma once

#include "arming/estimation/telemetry_store.hpp"
#include "grid/measurement_points.hpp"
#include "sim/physics/grid_simulation.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {

/// A simulated grid behind a TelemetryStore.
class TelemetryFixture : public ArmingTest {
 protected:
  /// Changes a sample, or returns false to lose it.
  using Fault = std::function<bool(PointSample&)>;

  /// Reports every point four times a second, and then takes a snapshot.
  void run_for(Duration duration, const Fault& fault = {}) {
    for (const TimePoint end = now + duration; now < end;) {
      now += 250ms;
      simulation.advance_to(now);
      auto lists = list_substation_points(model);
      for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
        lists.push_back({{PointKind::contingency, id}});
      }
      for (const PointId point : lists | std::views::join) {
        if (PointSample sample = simulation.measure_point(point); !fault || fault(sample)) {
          store.add_sample(sample, now);
        }
      }
      store.infer_open_branches(now);
    }
    snapshot = store.take_snapshot(now);
  }

  Fault silence(SubstationId substation) const {
    return [this, substation](PointSample& sample) {
      return sample.point.kind == PointKind::contingency ||
             find_point_substation(model, sample.point) != substation;
    };
  }

  TimePoint now{1'800'000'000s};
  sim::GridSimulation simulation{model, {}, now};
  TelemetryStore store{model};
};

}  // namespace ras
