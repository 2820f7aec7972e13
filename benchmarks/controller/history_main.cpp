// The longest steps of the replicated state, on a rated grid with over 100,000 stored trips.

#include <fmt/core.h>

#include "arming/calculation/compute_table.hpp"
#include "benchmarks/controller/step_timer.hpp"
#include "controller/state/replicated_state.hpp"
#include "controller/tracking/event_summary.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

void commit_episode(ReplicatedState& state, const CommitTable& table, StepTimer& timer) {
  const TableId& table_id = table.table.image.id;
  timer.measure_step("apply a table", [&] { state.apply_command(table); });
  timer.measure_step("decode a table", [&] { state.get_decoded_tables().get_table(table.table); });
  RecordTrips trips;
  for (ContingencyId contingency = 0; contingency < 3; ++contingency) {
    const EventRecord event{{contingency, static_cast<std::uint32_t>(table_id.version)},
                            table_id.snapshot_time + 2s + contingency * 50ms,
                            table_id};
    timer.measure_step("apply an event", [&] { state.apply_command(RecordTrips{{event}}); });
  }
  const EventPointer latest = state.get_history().events.back();
  for (const FeederId feeder : latest->entry.feeders) {
    trips.trips.push_back({{.actuator = feeder,
                            .event = latest->record.id,
                            .version = table_id.version,
                            .commanded_at = latest->record.detected_at}});
  }
  timer.measure_step("apply an episode's trips", [&] { state.apply_command(trips); });
  timer.measure_step("copy the history for a view",
                     [&] { return std::make_shared<const History>(state.get_history()); });
}

void measure_history() {
  const GridModel model = sim::generate_grid({}, 1);
  const Settings settings = make_default_settings(model);
  const ComputedTable computed = compute_table(model, make_nominal_snapshot(model), settings);
  StoredTable stored = make_stored_table(computed, {}, {}, 0);
  ReplicatedState state(model, settings, std::make_shared<const StoredTable>(stored));
  StepTimer timer;
  std::size_t trip_count = 0;
  for (Version version = 1; trip_count < 100'000; ++version) {
    stored.image.id = {TimePoint(version * 10s), version};
    commit_episode(state, {stored}, timer);
    trip_count += state.get_history().events.back()->trips.size();
  }
  Bytes snapshot;
  for (int repeat = 0; repeat < 5; ++repeat) {
    timer.measure_step("encode a snapshot",
                       [&] { snapshot = encode_snapshot(state.take_snapshot()); });
    timer.measure_step("install a snapshot",
                       [&] { state.install_snapshot(*decode_snapshot(snapshot)); });
  }
  fmt::print("{} trips, {} tables of {} bytes, a snapshot of {} bytes\n", trip_count,
             state.get_history().tables.size(), encode_log_command(CommitTable{stored}).size(),
             snapshot.size());
  timer.print_results();
}

}  // namespace
}  // namespace ras

int main() {
  ras::measure_history();
}
