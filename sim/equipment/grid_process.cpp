// Runs the physical simulation on the wall clock, between the shared memory's inputs (trips,
// breakers, load steps) and its readings.

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/background_worker.hpp"
#include "base/errors.hpp"
#include "grid/grid_file.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/equipment/equipment.hpp"
#include "sim/equipment/equipment_config.hpp"
#include "sim/equipment/outcome_recorder.hpp"
#include "sim/equipment/process_control.hpp"
#include "sim/equipment/record_file.hpp"

namespace ras::sim {
namespace {

constexpr Duration step_interval = 10ms;
/// Without a change of topology, flows are published, and a time series line written, this often.
constexpr Duration flow_interval = 100ms;
constexpr std::size_t max_queued_line_count = 10'000;

class GridProcess {
 public:
  explicit GridProcess(const EquipmentConfig& config)
      : model_(load_grid(config.grid_file)),
        shared_(config.shared_memory_path),
        simulation_(model_,
                    {.seed = config.seed,
                     .load_drift_percent_per_s = config.load_drift_percent_per_s,
                     .is_pickup_dispatched = config.is_pickup_dispatched},
                    config.started_at.value_or(read_wall_clock())),
        is_pickup_dispatched_(config.is_pickup_dispatched),
        meters_(model_, simulation_, config.seed),
        episodes_(config.record_directory, record_names::physics),
        time_series_(config.record_directory, record_names::frequency),
        outcomes_(model_, simulation_, [this](const nlohmann::json& record) {
          episodes_.add_record(record);
          episodes_.flush_records();
        }) {}

  void run_step(TimePoint now) {
    const std::vector<Change> changes = collect_changes(now);
    for (const Change& change : changes) {
      simulation_.advance_to(change.time);
      apply_change(change);
    }
    simulation_.advance_to(now);
    const bool has_load_stepped = apply_load_step(now);
    outcomes_.close_episode(now);
    update_meters();
    publish_points(PointKind::frequency);
    const bool is_flow_due = now >= next_flows_at_;
    if (is_flow_due || has_load_stepped || !changes.empty() || meters_.has_filter()) {
      for (const PointKind kind : {PointKind::feeder, PointKind::generator, PointKind::branch_from,
                                   PointKind::branch_to, PointKind::contingency}) {
        publish_points(kind);
      }
    }
    if (is_flow_due) {
      next_flows_at_ = now - now.time_since_epoch() % flow_interval + flow_interval;
      record_time_series(now);
    }
    shared_.get_header().stepped_at = now;
    ++shared_.get_header().step_count;
  }

  void close_episode() { outcomes_.close_episode(); }

 private:
  struct Change {
    TimePoint time;
    PointId point;
    bool is_closed = false;
  };

  /// In time order, so that the frequency sees each breaker at its own instant.
  std::vector<Change> collect_changes(TimePoint now) const {
    std::vector<Change> changes;
    for (ContingencyId index = 0; index < model_.contingencies.size(); ++index) {
      const TimePoint trips_at = shared_.get_elements()[index].trips_at;
      const bool is_closed = now < trips_at;
      const bool is_restored_after_return = is_closed && simulation_.has_returned(index) &&
                                            !shared_.get_elements()[index].has_returned;
      if (is_closed != simulation_.is_element_in_service(index) || is_restored_after_return) {
        changes.push_back({std::min(trips_at, now), {PointKind::contingency, index}, is_closed});
      }
    }
    for (FeederId index = 0; index < model_.feeders.size(); ++index) {
      const SharedFeeder& feeder = shared_.get_feeders()[index];
      if (const bool is_closed = feeder.is_closed;
          is_closed != simulation_.is_feeder_closed(index)) {
        changes.push_back({feeder.moved_at, {PointKind::feeder, index}, is_closed});
      }
    }
    for (const TrippableUnit& unit : model_.trippable_units) {
      const std::uint32_t index = get_generator_index(unit.generator);
      const TimePoint opens_at = shared_.get_units()[index].opens_at;
      if (const bool is_closed = now < opens_at;
          is_closed == simulation_.get_tripped_units().contains(unit.generator)) {
        changes.push_back({std::min(opens_at, now), {PointKind::generator, index}, is_closed});
      }
    }
    std::ranges::stable_sort(changes, {}, &Change::time);
    return changes;
  }

  void move_breaker(FeederId feeder, const Change& change) {
    if (!change.is_closed) {
      outcomes_.add_feeder_opening(feeder);
    }
    // Crews close one feeder at a time, while generation control follows.
    simulation_.set_pickup_dispatched(is_pickup_dispatched_ ||
                                      shared_.get_feeders()[feeder].closed_by_hand_at.load() ==
                                          change.time);
    simulation_.set_feeder_closed(feeder, change.is_closed);
  }

  void move_unit_breaker(UnitId unit, const Change& change) {
    if (change.is_closed) {
      outcomes_.interrupt_episode(change.time);
      simulation_.restore_unit(unit);
    } else {
      simulation_.trip_unit(unit);
    }
  }

  void apply_change(const Change& change) {
    const std::uint32_t index = change.point.index;
    if (change.point.kind == PointKind::feeder) {
      return move_breaker(index, change);
    }
    if (change.point.kind == PointKind::generator) {
      return move_unit_breaker(UnitId{index}, change);
    }
    const SharedElement& element = shared_.get_elements()[index];
    if (change.is_closed && element.has_returned) {
      outcomes_.add_return(change.time, element.return_ramp_time);
      simulation_.return_supply(index, element.return_ramp_time);
    } else if (change.is_closed) {
      outcomes_.interrupt_episode(change.time);
      simulation_.restore_element(index);
    } else {
      const Duration run_down_time = element.run_down_time;
      outcomes_.add_loss(to_string(EventId{index, element.trip_count}), change.time, run_down_time);
      simulation_.trip_element(index, run_down_time);
    }
  }

  void update_meters() {
    const SharedHeader& header = shared_.get_header();
    for (; meter_change_count_ < header.meter_change_count; ++meter_change_count_) {
      meters_.apply_change(
          header.meter_changes.at(meter_change_count_ % header.meter_changes.size()));
    }
    meters_.advance_filters();
  }

  bool apply_load_step(TimePoint now) {
    const double load_scale = shared_.get_header().load_scale;
    if (load_scale == load_scale_) {
      return false;
    }
    outcomes_.interrupt_episode(now);
    simulation_.step_load(100 * (load_scale / load_scale_ - 1));
    load_scale_ = load_scale;
    return true;
  }

  void publish_points(PointKind kind) {
    const std::span<SharedPoint> points = shared_.get_points(kind);
    for (std::uint32_t index = 0; index < points.size(); ++index) {
      const PointSample sample = meters_.measure_point({kind, index});
      points[index].value.store(sample.value, std::memory_order_relaxed);
      points[index].is_closed.store(sample.is_closed, std::memory_order_relaxed);
    }
  }

  void record_time_series(TimePoint now) {
    const nlohmann::json record = outcomes_.make_sample(now);
    // A write that waits for the disk must not freeze the flows. A failure ends the process.
    RAS_CHECK(time_series_writer_.try_submit([this, record] {
      time_series_.add_record(record);
      time_series_.flush_records();
    }),
              "{} lines of the time series are waiting for the disk", max_queued_line_count);
  }

  GridModel model_;
  SharedGrid shared_;
  GridSimulation simulation_;
  bool is_pickup_dispatched_;
  MeterModel meters_;
  std::uint64_t meter_change_count_ = 0;
  RecordFile episodes_;
  RecordFile time_series_;
  OutcomeRecorder outcomes_;
  double load_scale_ = 1;
  TimePoint next_flows_at_{};
  BackgroundWorker time_series_writer_{max_queued_line_count};
};

}  // namespace

int run_grid(const std::filesystem::path& config_file) {
  install_stop_handler();
  GridProcess process(load_equipment_config(config_file));
  request_realtime_priority(grid_priority);
  while (!is_stop_requested()) {
    process.run_step(read_wall_clock());
    std::this_thread::sleep_for(step_interval);
  }
  process.run_step(read_wall_clock());
  process.close_episode();
  return 0;
}

}  // namespace ras::sim
