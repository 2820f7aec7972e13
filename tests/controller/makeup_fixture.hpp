#pragma once

#include <cmath>

#include "tests/controller/shed_fixture.hpp"

namespace ras {

/// The largest contingency is a loss of supply.
class Makeup : public ShedFixture {
 protected:
  void SetUp() override {
    ShedFixture::SetUp();
    run_for(2s);
    largest = find_large_contingency();
    entry = list_targets(largest);
    first_zone = list_zone_substations(model.get_feeder_zone(entry.front()));
  }

  void jam_targets(std::ptrdiff_t count) {
    jammed_feeders = {entry.begin(), entry.begin() + count};
  }
  void jam_two_largest_targets(ContingencyId contingency) {
    std::vector<FeederId> feeders = list_targets(contingency);
    std::ranges::sort(feeders, std::greater{},
                      [&](FeederId feeder) { return model.feeders[feeder].load_mw; });
    jammed_feeders = {feeders.at(0), feeders.at(1)};
  }
  void cut_off_first_zone() { silent_substations = unreachable_substations = first_zone; }
  void split_controllers() { cut_links = {{0, 1}, {0, 2}, {1, 2}}; }
  void expect_entry_shed() const { EXPECT_NEAR(shed_mw, entry_mw, 0.05 * entry_mw); }

  void close_feeders(std::span<const FeederId> feeders) {
    for (const FeederId feeder : feeders) {
      grid.set_feeder_closed(feeder, true);
      send_telemetry(get_substation(feeder).index);
    }
  }

  /// Gives every MW meter a first-order filter.
  void filter_meters(double time_constant_s) {
    edit_sample = [this, time_constant_s](PointSample& sample) {
      if (sample.point.kind == PointKind::frequency) {
        return;
      }
      PointSample& previous =
          samples_.try_emplace({sample.point.kind, sample.point.index}, sample).first->second;
      const std::chrono::duration<double> elapsed = sample.measured_at - previous.measured_at;
      sample.value += (previous.value - sample.value) *
                      static_cast<float>(std::exp(-elapsed.count() / time_constant_s));
      previous = sample;
    };
    run_for(1s);
  }

  /// The lines that have an entry, the largest first.
  std::vector<ContingencyId> list_armed_lines() const {
    std::vector<ContingencyId> lines;
    for (std::size_t rank = 0; rank < model.contingencies.size(); ++rank) {
      const ContingencyId id = find_large_contingency(rank);
      if (model.contingencies[id].kind == ContingencyKind::line && !list_targets(id).empty()) {
        lines.push_back(id);
      }
    }
    return lines;
  }

  /// Cuts off the site of the supply with the largest share of its targets there. Returns that
  /// supply.
  ContingencyId cut_off_site_with_targets() {
    ContingencyId supply = largest;
    double max_share = 0;
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      const std::vector<FeederId> feeders = list_targets(id);
      if (model.contingencies[id].kind == ContingencyKind::line || feeders.empty()) {
        continue;
      }
      const SubstationId site =
          model.buses[model.generators[model.contingencies[id].element].bus].substation;
      const double share =
          static_cast<double>(std::ranges::count_if(
              feeders,
              [&](FeederId feeder) { return model.get_feeder_substation(feeder) == site; })) /
          static_cast<double>(feeders.size());
      if (share > max_share) {
        max_share = share;
        supply = id;
        silent_substations = unreachable_substations = {site};
      }
    }
    return supply;
  }

  ContingencyId largest = 0;
  std::vector<FeederId> entry;
  std::set<SubstationId> first_zone;

 private:
  std::map<std::pair<PointKind, std::uint32_t>, PointSample> samples_;
};

}  // namespace ras
