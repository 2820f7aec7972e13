// When one site's event reaches its substations without multicast: the product's scheduler on the
// emulator's delays, in virtual time. The three largest events of a generated grid need 39% of its
// substations, and the largest alone 19%.

#include <fmt/core.h>

#include <cmath>
#include <numeric>

#include "field/daemon/unicast_scheduler.hpp"
#include "sim/emulator/network_model.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t signed_size = 116;
constexpr std::size_t path_content_size = 52;
constexpr double loss_probability = 0.01;
/// From a copy's departure: the detector's link, one of 2 Mbit/s, and the processing.
constexpr Duration fixed_delay = 2ms;
constexpr int seed_count = 10;

struct Design {
  std::string_view name;
  bool knows_delays = false;
  bool has_path_keys = false;
};

/// Of some substations, over all seeds.
struct Outcome {
  Duration last_first_copy{};
  /// The expected number for each event that no copy reaches in time.
  double late_count = 0;

  void add_node(std::span<const Duration> arrivals) {
    last_first_copy = std::max(last_first_copy, std::ranges::min(arrivals));
    const auto is_on_time = [](Duration arrival) { return arrival <= timing::trip_deadline; };
    late_count +=
        std::pow(loss_probability, std::ranges::count_if(arrivals, is_on_time)) / seed_count;
  }
};

std::vector<FeederId> list_first_ids(std::uint32_t count) {
  std::vector<FeederId> ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

/// Adds the arrival of each of the detector's copies, by substation.
void send_event(const NetworkModel& model, std::uint32_t detector, const Design& design,
                const UnicastTargets& targets, double rate_mbit_s,
                std::vector<std::vector<Duration>>& arrivals) {
  const AddressPlan& plan = model.get_plan();
  NodeConfig config{{Role::detector, detector}, {plan.controller_count, plan.detector_count}};
  config.wan = plan.make_wan_config(config.node, false);
  config.wan.feeder_substations = list_first_ids(arrivals.size());
  config.wan.unicast_rate_mbit_s = rate_mbit_s;
  const auto get_delay = [&](NodeId node, std::size_t plane) {
    return model.get_delay({plan.get_node_number(config.node), plan.get_node_number(node), plane});
  };
  std::vector<PathState> paths(arrivals.size(), {.has_path_key = design.has_path_keys});
  for (NodeId node{Role::substation, 0}; design.knows_delays && node.index < paths.size();
       ++node.index) {
    paths[node.index].delays = {get_delay(node, 0), get_delay(node, 1)};
  }
  UnicastScheduler scheduler(config);
  for (int round = 0; round < 3; ++round) {
    scheduler.add_round({round, round != 1, targets}, Planes::both,
                        {Bytes(signed_size), Bytes(path_content_size)}, paths, 0us, 0us);
  }
  for (Duration now{}; now < timing::event_life; now += 100us) {
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      for (const UnicastScheduler::Copy& copy : scheduler.take_batch(plane, now)) {
        if (copy.node.role == Role::substation) {
          arrivals[copy.node.index].push_back(now + get_delay(copy.node, plane) + fixed_delay);
        }
      }
    }
  }
}

void print_row(std::uint32_t substation_count, double min_delay_ms, double rate_mbit_s,
               const Design& design) {
  const UnicastTargets targets{list_first_ids(substation_count * 19 / 100),
                               list_first_ids(substation_count * 39 / 100)};
  Outcome needed;
  Outcome others;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    const NetworkModel model(
        {{0, 5, substation_count * 73 / 200, std::vector<ZoneId>(substation_count)},
         {.min_delay_ms = min_delay_ms},
         seed});
    std::vector<std::vector<Duration>> arrivals(substation_count, {timing::event_life});
    send_event(model, 0, design, targets, rate_mbit_s, arrivals);
    send_event(model, 1, design, targets, rate_mbit_s, arrivals);
    for (std::size_t index = 0; index < arrivals.size(); ++index) {
      (index < targets.likely_feeders.size() ? needed : others).add_node(arrivals[index]);
    }
  }
  fmt::print("{:>5} {:>3}-80 {:>4} {:<16} {:>7.1f} {:>10.5f} {:>7.1f} {:>10.5f}\n",
             substation_count, min_delay_ms, rate_mbit_s, design.name,
             needed.last_first_copy / 1.0ms, needed.late_count, others.last_first_copy / 1.0ms,
             others.late_count);
}

}  // namespace
}  // namespace ras::sim

int main() {
  using ras::sim::Design;
  constexpr std::array designs = {Design{"neither"}, Design{"farthest first", true},
                                  Design{"path keys", false, true}, Design{"both", true, true}};
  fmt::print(
      "Substations, delay in ms, Mbit/s, design. Then, for the needed substations and for the\n"
      "others: the last first copy in ms, and the expected late ones at 1% loss.\n");
  for (const auto& [count, rate_mbit_s] : {std::pair(1200, 10), {2400, 10}, {7500, 100}}) {
    for (const Design& design : designs) {
      ras::sim::print_row(count, 5, rate_mbit_s, design);
    }
  }
  for (const auto& [count, rate_mbit_s] : {std::pair(400, 10),
                                           {600, 10},
                                           {800, 10},
                                           {1000, 10},
                                           {1200, 10},
                                           {1600, 10},
                                           {7500, 100}}) {
    for (const Design& design : {designs.front(), designs.back()}) {
      ras::sim::print_row(count, 80, rate_mbit_s, design);
    }
  }
}
