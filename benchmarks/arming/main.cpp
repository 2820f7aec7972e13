// The figures of journal/table-time.md.

#include <benchmark/benchmark.h>

#include "arming/calculation/compute_table.hpp"
#include "arming/estimation/telemetry_store.hpp"
#include "arming/optimization/makeup.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/table/entry.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

constexpr sim::GridSize tiny_size = {12, 3, 48, 8};
constexpr sim::GridSize rated_size = {};
constexpr sim::GridSize growth_size = {2400, 80, 18000, 1000};

struct Inputs {
  explicit Inputs(const sim::GridSize& size = rated_size) : model(sim::generate_grid(size, 1)) {}
  ComputedTable compute(const ComputeOptions& options = {}) const {
    return compute_table(model, snapshot, settings, options);
  }

  GridModel model;
  Settings settings = make_default_settings(model);
  GridSnapshot snapshot = make_nominal_snapshot(model);
};

/// The argument is the thread count.
void measure_table(benchmark::State& state, const sim::GridSize& size, bool includes_combinations) {
  const Inputs inputs(size);
  TableImage image;
  for ([[maybe_unused]] auto iteration : state) {
    image = make_table_image(inputs
                                 .compute({.thread_count = static_cast<std::size_t>(state.range()),
                                           .includes_combinations = includes_combinations})
                                 .table);
  }
  std::size_t total_size = image.common.size();
  for (const Bytes& zone : image.zones) {
    total_size += zone.size();
  }
  state.counters["total_bytes"] = static_cast<double>(total_size);
  state.counters["substation_bytes"] = static_cast<double>(
      image.common.size() + std::ranges::max(image.zones, {}, &Bytes::size).size());
}

/// The arguments are the thread count and the multiple of the rated substations, zones and feeders.
void measure_scaled_table(benchmark::State& state) {
  const auto factor = static_cast<std::uint32_t>(state.range(1));
  sim::GridSize size = rated_size;
  size.substation_count *= factor;
  size.zone_count *= factor;
  size.feeder_count *= factor;
  measure_table(state, size, true);
}

/// Evaluates the zone with the most constraints. The argument is the number of events.
void measure_selection(benchmark::State& state) {
  const ArmingTable table = Inputs().compute().table;
  const ZoneSection& zone = *std::ranges::max_element(
      table.zones, {}, [](const ZoneSection& section) { return section.constraints.size(); });
  std::vector<ContingencyId> contingencies(state.range());
  std::ranges::generate(contingencies, [next = 0U]() mutable { return next++; });
  std::vector<FeederId> feeders;
  for ([[maybe_unused]] auto iteration : state) {
    select_feeders(table.common, zone, contingencies, feeders);
    benchmark::DoNotOptimize(feeders.data());
  }
}

void measure_sample(benchmark::State& state) {
  const Inputs inputs;
  TelemetryStore store(inputs.model);
  TimePoint now{1'800'000'000s};
  FeederId feeder = 0;
  for ([[maybe_unused]] auto iteration : state) {
    now += 1us;
    feeder = (feeder + 2377) % inputs.model.feeders.size();
    store.add_sample({.point = {PointKind::feeder, feeder},
                      .value = inputs.snapshot.feeders[feeder].mw,
                      .measured_at = now},
                     now);
  }
}

/// Replaces the first tenth of the largest entry.
void measure_makeup(benchmark::State& state) {
  const Inputs inputs;
  const ComputedTable computed = inputs.compute();
  const std::vector<ContingencyId> contingencies = {0};
  const std::vector<FeederId> entry = get_entry(computed.table, contingencies);
  OperatingPoint point = make_operating_point(inputs.model, inputs.snapshot);
  point.topology.set_in_service(inputs.model.contingencies.front(), false);
  GridSnapshot snapshot = inputs.snapshot;
  for (std::size_t index = 0; index < entry.size(); ++index) {
    snapshot.feeders[entry[index]].is_sheddable = false;
    point.feeder_mw[entry[index]] *= index < entry.size() / 10 ? 1 : 0;
  }
  const double missing_mw = get_total_mw(computed.details, entry) / 10;
  const MakeupTarget target{.planned_flows_mw = std::vector<double>(inputs.model.branches.size()),
                            .missing_mw = missing_mw,
                            .max_mw = missing_mw,
                            .has_lost_supply = true};
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(select_makeup(
        inputs.model, point,
        list_shed_candidates(inputs.model, computed.details, inputs.settings, snapshot), target));
  }
}

void configure_table(benchmark::internal::Benchmark* run) {
  run->Unit(benchmark::kMillisecond)->UseRealTime()->MeasureProcessCPUTime();
}

BENCHMARK_CAPTURE(measure_table, tiny, tiny_size, true)->Arg(1)->Apply(configure_table);
BENCHMARK_CAPTURE(measure_table, rated, rated_size, true)->Arg(1)->Arg(4)->Apply(configure_table);
BENCHMARK_CAPTURE(measure_table, rated_singles, rated_size, false)->Arg(1)->Apply(configure_table);
BENCHMARK_CAPTURE(measure_table, growth, growth_size, true)->Arg(4)->Apply(configure_table);
BENCHMARK(measure_scaled_table)->ArgsProduct({{4}, {1, 2, 4, 6, 10}})->Apply(configure_table);
BENCHMARK(measure_selection)->Arg(1)->Arg(10)->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_sample);
BENCHMARK(measure_makeup)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ras

BENCHMARK_MAIN();
