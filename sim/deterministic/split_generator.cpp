#include "sim/deterministic/split_generator.hpp"

#include <fmt/ranges.h>

#include <array>
#include <cmath>

namespace ras::sim::deterministic {
namespace {

constexpr Duration split_start = 3s;
constexpr Duration split_duration = 10min;
constexpr int split_group_count = 12;
constexpr double split_load_factor = 7.0 / 6;
/// After a group's last loss, until the grid is restored by hand.
constexpr Duration split_response_time = 8s;

class SplitGenerator {
 public:
  SplitGenerator(Random& random, const FaultGenerator::System& system, StepList& steps)
      : random_(random), system_(system), steps_(steps), zone_sides_(system.grid.zones.size()) {}

  Duration add_groups() {
    const bool has_partition = random_.draw_chance(0.8);
    if (has_partition) {
      add_partition();
    } else {
      for (std::uint32_t index = 0; 2 * index < system_.controller_count; ++index) {
        steps_.add_step(split_start, "kill", fmt::format(R"(nodes = "controller:{}")", index));
      }
    }
    add_losses(split_start + random_.draw_duration(0s, 12s));
    const Duration interval = split_duration / split_group_count;
    for (int group = 1; group < split_group_count; ++group) {
      const Duration start = split_start + group * interval;
      if (!has_partition) {
        const double factor = std::pow(split_load_factor, 1.0 / (split_group_count - 1));
        steps_.add_step(start - 10s, "step_load", fmt::format("percent = {}", 100 * (factor - 1)));
      }
      add_losses(start + random_.draw_duration(0s, 10s));
    }
    const Duration end = split_start + split_duration;
    steps_.add_step(end, has_partition ? "heal" : "restart",
                    has_partition ? "" : R"(nodes = "down")");
    return add_losses(end + random_.draw_duration(0s, 8s));
  }

 private:
  /// Side 0 has the quorum, and each side has at least one zone.
  void add_partition() {
    const std::size_t zone_count = zone_sides_.size();
    for (int& side : zone_sides_) {
      side = random_.draw_chance(0.5) ? 1 : 0;
    }
    const std::size_t first_zone = random_.draw_index(zone_count);
    zone_sides_[first_zone] = 0;
    zone_sides_[(first_zone + 1 + random_.draw_index(zone_count - 1)) % zone_count] = 1;
    std::array<std::vector<std::string>, 2> nodes;
    for (std::size_t zone = 0; zone < zone_count; ++zone) {
      nodes.at(zone_sides_[zone]).push_back(fmt::format(R"("zone:{}")", zone));
    }
    const std::uint32_t minority_count = random_.draw_index((system_.controller_count + 1) / 2);
    for (std::uint32_t index = 0; index < system_.controller_count; ++index) {
      nodes.at(index < minority_count ? 1 : 0).push_back(fmt::format(R"("controller:{}")", index));
    }
    const std::size_t source = random_.draw_index(2);
    const bool is_one_way = random_.draw_chance(0.6);
    steps_.add_step(
        split_start, "partition",
        fmt::format("nodes = [{}], from = [{}], one_way = {}", fmt::join(nodes.at(source), ", "),
                    fmt::join(nodes.at(1 - source), ", "), is_one_way));
  }

  int get_side(ContingencyId id) const {
    const GridModel& grid = system_.grid;
    const SubstationId site = grid.detector_sites[grid.contingencies[id].detector_site];
    return zone_sides_[grid.substations[site].zone];
  }

  /// One to three losses, on alternate sides where both have an element left.
  Duration add_losses(Duration time) {
    const auto max_gap = random_.draw_one_of<Duration>({100ms, 1s, 4s});
    int side = static_cast<int>(random_.draw_index(2));
    std::vector<ContingencyId> lost;
    for (int count = random_.draw_one_of({1, 1, 2, 2, 3}); count > 0; --count, side = 1 - side) {
      const bool is_line = random_.draw_chance(0.3);
      std::array<std::vector<ContingencyId>, 2> choices;
      for (ContingencyId id = 0; id < system_.grid.contingencies.size(); ++id) {
        if ((system_.grid.contingencies[id].kind == ContingencyKind::line) == is_line &&
            std::ranges::count(lost, id) == 0) {
          choices.at(get_side(id)).push_back(id);
        }
      }
      const std::vector<ContingencyId>& ids =
          choices.at(choices.at(side).empty() ? 1 - side : side);
      if (!ids.empty()) {
        time += lost.empty() ? 0s : random_.draw_duration(0s, max_gap);
        lost.push_back(ids[random_.draw_index(ids.size())]);
        steps_.add_step(time, "trip", fmt::format("contingencies = [{}]", lost.back()));
      }
    }
    steps_.add_step(time + split_response_time, "close_by_hand");
    return time + split_response_time;
  }

  Random& random_;
  const FaultGenerator::System& system_;
  StepList& steps_;
  std::vector<int> zone_sides_;
};

}  // namespace

Duration add_split(Random& random, const FaultGenerator::System& system, StepList& steps) {
  return SplitGenerator(random, system, steps).add_groups();
}

}  // namespace ras::sim::deterministic
