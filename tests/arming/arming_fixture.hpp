#pragma once

#include <gmock/gmock.h>

#include <ranges>

#include "arming/calculation/compute_table.hpp"
#include "arming/reporting/explain.hpp"
#include "scheme/table/entry.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {

using Contingencies = std::vector<ContingencyId>;

inline testing::Matcher<const std::vector<ArmingAlarm>&> has_alarm(ArmingAlarmKind kind) {
  return testing::Contains(testing::Field(&ArmingAlarm::kind, kind));
}

/// A generated grid. Contingency 0 is its largest interconnector, and the first four are all
/// interconnectors.
class ArmingTest : public testing::Test {
 protected:
  ComputedTable compute(const ComputeOptions& options = {}) const {
    return compute_table(model, snapshot, settings, options);
  }

  static std::vector<FeederId> list_entry(const ComputedTable& computed, const Contingencies& ids) {
    return get_entry(computed.table, ids);
  }

  static double get_entry_mw(const ComputedTable& computed, const Contingencies& ids) {
    return get_total_mw(computed.details, list_entry(computed, ids));
  }

  /// Multiplies the safe surplus by 5 and keeps the headroom, so that the frequency trims no entry.
  void strengthen_frequency_response() {
    model.frequency.droop_pu /= 5;
    model.frequency.load_damping_pu *= 5;
    for (Generator& unit : model.generators) {
      unit.inertia_mw_s *= 5;
    }
    settings.balance_margin_percent = 80;
  }

  /// The line contingency with the largest entry.
  ContingencyId find_largest_line(const ComputedTable& computed) const {
    const auto get_size = [&](ContingencyId id) {
      return model.contingencies[id].kind == ContingencyKind::line
                 ? computed.details.contingencies[id].feeder_count
                 : 0;
    };
    return std::ranges::max(std::views::iota(0U, ContingencyId(model.contingencies.size())), {},
                            get_size);
  }

  /// Every single, pair and triple.
  std::vector<Contingencies> list_all_cases() const {
    std::vector<Contingencies> cases;
    for (ContingencyId first = 0; first < model.contingencies.size(); ++first) {
      cases.push_back({first});
      for (ContingencyId second = 0; second < first; ++second) {
        cases.push_back({first, second});
        for (ContingencyId third = 0; third < second; ++third) {
          cases.push_back({first, second, third});
        }
      }
    }
    return cases;
  }

  GridModel model = sim::generate_grid({48, 4, 480, 24}, 1);
  Settings settings = make_default_settings(model);
  GridSnapshot snapshot = make_nominal_snapshot(model);
};

}  // namespace ras
