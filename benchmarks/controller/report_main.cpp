// The cost of a large episode on a leader's main thread, on virtual time and without a network.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>

#include "arming/calculation/compute_table.hpp"
#include "base/errors.hpp"
#include "benchmarks/controller/step_timer.hpp"
#include "benchmarks/scaled_grid.hpp"
#include "controller/controller.hpp"
#include "grid/measurement_points.hpp"
#include "scheme/table/entry.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras {
namespace {

/// One controller that leads itself. Each substation sends all its points every 100 ms.
class Leader {
 public:
  explicit Leader(const sim::GridSize& size)
      : model_(std::make_shared<const GridModel>(sim::generate_grid(size, 1))),
        points_(list_substation_points(*model_)),
        grid_(*model_, {}, start_time),
        controller_(make_setup(model_), {}, monotonic_, start_time) {}

  void measure_episode() {
    while (!controller_.take_view(monotonic_)->status.is_armed) {
      RAS_CHECK(monotonic_ < 30s, "no version is active after {} s", monotonic_ / 1s);
      run_for(50ms, "start");
    }
    run_for(2s, "idle");
    trip_contingencies();
    run_for(150ms, "0 to 150 ms");
    run_for(1850ms, "150 ms to 2 s");
    controller_.submit_request({"restore", {"benchmark"}, RestoreFeeders{}}, monotonic_);
    run_for(4s, "restoration");
    timer_.print_results();
  }

 private:
  static constexpr TimePoint start_time{1'800'000'000s};
  static constexpr std::size_t telemetry_period_ms = 100;

  static ControllerSetup make_setup(const std::shared_ptr<const GridModel>& model) {
    const Settings settings = make_default_settings(*model);
    const ComputedTable table = compute_table(*model, make_nominal_snapshot(*model), settings,
                                              {.includes_combinations = false});
    return {{},
            model,
            settings,
            std::make_shared<const StoredTable>(make_stored_table(table, {}, {}, 0)),
            [](std::span<TableFragment> /*fragments*/) {}};
  }

  /// The first three at once. Each substation confirms after 15 to 140 ms.
  void trip_contingencies() {
    const TimePoint now = start_time + monotonic_;
    const TablePointer table = controller_.get_state().get_history().find_active_table(now);
    const std::array<ContingencyId, 3> contingencies = {0, 1, 2};
    EventRecord event{{}, now, table->image.id};
    for (const ContingencyId contingency : contingencies) {
      grid_.trip_element(contingency);
      event.id = {contingency, 1};
      const NodeId detector{Role::detector, 2 * model_->contingencies[contingency].detector_site};
      inputs_.emplace(monotonic_ + 10ms, ReceivedMessage{detector, EventNotice{event}});
    }
    const auto targets = get_entry(decode_stored_table(*table).table, contingencies);
    std::map<SubstationId, Confirmation> confirmations;
    for (const FeederId feeder : targets) {
      Confirmation& confirmation = confirmations[model_->get_feeder_substation(feeder)];
      confirmation.events = {event};
      confirmation.trips.push_back({feeder, event.id, event.table.version, TripCause::table});
    }
    std::mt19937 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is the same.
    for (const auto& [substation, confirmation] : confirmations) {
      inputs_.emplace(monotonic_ + 15ms + Duration(generator() % 125'000),
                      ReceivedMessage{{Role::substation, substation}, confirmation});
    }
    fmt::print("{} targets at {} substations\n", targets.size(), confirmations.size());
  }

  void run_for(Duration duration, const std::string& phase) {
    for (const Duration end = monotonic_ + duration; monotonic_ < end; monotonic_ += 1ms) {
      const auto telemetry = measure_points();
      const auto inputs = take_inputs();
      ControllerOutput output;
      timer_.measure_step(phase, [&] {
        for (const auto& [substation, samples] : telemetry) {
          controller_.handle_samples({Role::substation, substation}, samples, monotonic_);
        }
        for (const ReceivedMessage& input : inputs) {
          controller_.handle_message(input, 0, monotonic_);
        }
        output = controller_.take_output(monotonic_);
        if (monotonic_ % 50ms == 0ms) {
          controller_.take_view(monotonic_);
        }
      });
      if (output.write) {
        controller_.handle_write_result(true, monotonic_);
      }
      for (const Computation& computation : output.computations) {
        controller_.handle_computation_result(computation.run(4), monotonic_);
      }
    }
  }

  std::map<SubstationId, std::vector<PointSample>> measure_points() {
    if (monotonic_ % 100ms == 0ms) {
      grid_.advance_to(start_time + monotonic_);
    }
    std::map<SubstationId, std::vector<PointSample>> samples;
    for (SubstationId substation = monotonic_ / 1ms % telemetry_period_ms;
         substation < points_.size(); substation += telemetry_period_ms) {
      for (const PointId point : points_[substation]) {
        samples[substation].push_back(grid_.measure_point(point));
      }
    }
    return samples;
  }

  /// Opens the breakers of the confirmations that are due.
  std::vector<ReceivedMessage> take_inputs() {
    std::vector<ReceivedMessage> due;
    while (!inputs_.empty() && inputs_.begin()->first <= monotonic_) {
      due.push_back(std::move(inputs_.extract(inputs_.begin()).mapped()));
      if (auto* const confirmation = std::get_if<Confirmation>(&due.back().message)) {
        confirmation->sent_at = confirmation->events.front().detected_at;
        for (TripRecord& trip : confirmation->trips) {
          trip.commanded_at = confirmation->events.front().detected_at;
          grid_.set_feeder_closed(trip.actuator.get_feeder(), false);
        }
      }
    }
    return due;
  }

  const std::shared_ptr<const GridModel> model_;
  const std::vector<std::vector<PointId>> points_;
  Duration monotonic_{};
  sim::GridSimulation grid_;
  Controller controller_;
  std::multimap<Duration, ReceivedMessage> inputs_;
  StepTimer timer_;
};

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  CLI::App app("Times each millisecond of a leader's main thread through a large episode.");
  std::uint32_t scale = 1;
  app.add_option("--scale", scale, "Multiple of the rated substations, zones and feeders")
      ->check(CLI::Range(1, 10));
  CLI11_PARSE(app, argument_count, arguments);
  ras::Leader(ras::scale_rated_size(scale)).measure_episode();
}
