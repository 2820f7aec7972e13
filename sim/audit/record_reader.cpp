#include "base/errors.hpp"
#include "base/time_units.hpp"
#include "grid/trippable_units.hpp"
#include "sim/audit/early_commands.hpp"
#include "sim/audit/loss_index.hpp"
#include "sim/audit/unloaded_losses.hpp"

namespace ras::sim::audit {
namespace {

using nlohmann::json;

bool is_test_event(const std::string& id) {
  const std::optional<EventId> event = parse_event_id(id);
  return event && event->is_test;
}

class RecordReader {
 public:
  /// loss_order has indices into the time order of the losses. Without it they stay in that order.
  explicit RecordReader(std::vector<std::size_t> loss_order = {})
      : loss_order_(std::move(loss_order)) {}

  RunRecords read_records(GridModel grid, const RecordSource& source) {
    run_.grid = std::move(grid);
    run_.commands.resize(run_.grid.feeders.size());
    run_.reports.resize(run_.grid.feeders.size());
    run_.unit_reports.resize(run_.grid.generators.size());
    const auto read_kind = [&](const char* kind, void (RecordReader::*method)(const json&)) {
      source(kind, std::bind_front(method, this));
    };
    read_kind("run", &RecordReader::add_description);
    read_kind("steps", &RecordReader::add_step);
    read_kind("detections", &RecordReader::add_loss);
    source("actuators",
           [&](const json& record) { list_unloaded_lines(record, run_.grid, openings_); });
    index_losses();
    read_kind("paths", &RecordReader::add_path);
    read_kind("drops", &RecordReader::add_drops);
    read_kind("breakers", &RecordReader::add_command);
    read_kind("actuators", &RecordReader::add_unit_command);
    index_commands();
    mark_commanded_losses();
    read_tables(source, run_);
    read_kind("episodes", &RecordReader::add_history_episode);
    index_.assign_history(run_.history, run_.tables);
    assign_winning_versions(run_);
    read_kind("reports", &RecordReader::add_report);
    read_kind("acknowledgements", &RecordReader::add_acknowledgement);
    read_kind("physics", &RecordReader::add_outcome);
    read_kind("frequency", &RecordReader::add_sample);
    read_kind("alarms", &RecordReader::add_alarm);
    read_kind("stalls", &RecordReader::add_stall);
    read_kind("log", &RecordReader::add_log_line);
    run_.physical_outcome = read_physical_outcome(run_.grid.frequency, source);
    return std::move(run_);
  }

 private:
  FeederId read_feeder(const json& value) const {
    return read_index(value, "feeder", run_.grid.feeders.size());
  }

  UnitId read_unit(const json& value, const char* key = "unit") const {
    return UnitId{read_index(value, key, run_.grid.generators.size())};
  }

  /// nullopt if the record names neither a feeder nor a unit.
  std::optional<ActuatorId> read_actuator(const json& record) const {
    if (const auto unit = record.find("unit"); unit != record.end() && !unit->is_null()) {
      return read_unit(*unit);
    }
    const json& feeder = record.at("feeder");
    return feeder.is_null() ? std::nullopt : std::optional<ActuatorId>(read_feeder(feeder));
  }

  FeederSet read_feeders(const json& values) const {
    FeederSet feeders;
    for (const json& value : values) {
      feeders.insert(read_feeder(value));
    }
    return feeders;
  }

  NodeId read_controller(const json& record) const {
    return {Role::controller, read_index(record.at("controller"), "controller",
                                         run_.faults.get_controllers().size())};
  }

  void add_description(const json& record) {
    run_.description = record;
    run_.span = {read_time(record, "start_time_us"), read_time(record, "end_time_us")};
    run_.faults = FaultTimeline(read_index(record.at("controllers"), "controllers", 100));
    run_.faults.change_network(record.at("network"), TimePoint::min());
    const json limits = record.value("timing", json::object());
    for (const auto& [key, limit] : {std::pair{"max_delay_us", &run_.max_delay},
                                     {"trip_deadline_us", &run_.trip_deadline},
                                     {"table_period_us", &run_.table_period},
                                     {"table_life_us", &run_.table_life},
                                     {"telemetry_period_us", &run_.telemetry_period}}) {
      *limit = Duration(limits.value(key, static_cast<std::uint32_t>(limit->count())));
    }
    run_.report_deadline = run_.trip_deadline + 50ms;
    run_.stalls.set_emulator_lateness(
        Duration(record.value("/emulator/protection/lateness_max_us"_json_pointer, 0U)));
    const json cores = record.value("node_cores", json::object());
    for (const auto& [node, core] : cores.items()) {
      run_.stalls.pin_node(read_node(node), core);
    }
  }

  void add_step(const json& record) {
    run_.faults.add_step(record);
    list_openings(record, run_.grid, openings_);
    if (record.at("action") == "return_supply") {
      for (const json& id : record.at("contingencies")) {
        supply_returns_.emplace(read_index(id, "contingency", run_.grid.contingencies.size()),
                                read_time(record));
      }
    }
  }

  void add_loss(const json& record) {
    // The run has ended before this run-down got that far.
    if (record.contains("run_down") && read_time(record) > run_.span.to &&
        !record.contains("loss_id")) {
      return;
    }
    Loss& loss = run_.losses.emplace_back(Loss{
        .event_id = record.at("event_id"),
        .time = read_time(record),
        .contingency =
            read_index(record.at("contingency"), "contingency", run_.grid.contingencies.size()),
        .voted_at = read_time(record, record.contains("vote_time_us") ? "vote_time_us" : "time_us"),
        .power_kw = static_cast<std::int32_t>(
            1000 * std::clamp(record.value("power_mw", 0.0), -1e6, 1e6))});
    if (record.contains("remaining_mw")) {
      loss.remaining_kw = std::lround(1000 * record.at("remaining_mw").get<double>());
    }
    if (const auto course = record.find("run_down"); course != record.end()) {
      loss.run_down = {
          read_time(*course, "start_us"), Duration(course->at("duration_us").get<std::int64_t>()),
          1000 * course->at("power_mw").get<double>(),
          course->contains("returned_us") ? read_time(*course, "returned_us") : TimePoint::max()};
    }
    loss.event_ids = record.value("reported_ids", std::set<std::string>());
    loss.is_reported = !loss.event_ids.empty();
    loss.event_ids.insert(loss.event_id);
    const std::uint32_t own_site = run_.grid.contingencies[loss.contingency].detector_site;
    for (const std::uint32_t site : record.value("detector_sites", std::vector{own_site})) {
      loss.detectors.insert(loss.detectors.end(),
                            {{Role::detector, 2 * site}, {Role::detector, 2 * site + 1}});
    }
  }

  void index_losses() {
    list_separations(run_.grid, run_.losses, openings_);
    add_unloaded_losses(openings_, run_.losses);
    std::ranges::stable_sort(run_.losses, {}, &Loss::time);
    std::ranges::transform(loss_order_, run_.losses.begin(),
                           [losses = run_.losses](std::size_t index) { return losses[index]; });
    const std::vector<TimePoint> returns =
        run_.faults.list_step_times({"restore", "close_by_hand"});
    for (std::size_t index = 0; Loss & loss : run_.losses) {
      loss.index = index++;
      loss.name =
          fmt::format("{} at {:.3f} s", loss.event_id, to_seconds(loss.time - run_.span.from));
      const auto next_return = std::ranges::upper_bound(returns, loss.time);
      loss.restored_at = next_return == returns.end() ? TimePoint::max() : *next_return;
      const auto own_return = supply_returns_.upper_bound({loss.contingency, loss.time});
      loss.returned_at =
          own_return != supply_returns_.end() && own_return->first == loss.contingency
              ? std::min(own_return->second, loss.restored_at)
              : loss.restored_at;
      index_.add_loss(loss);
    }
  }

  void add_path(const json& record) {
    const TimePoint time =
        record.contains("detected_us") ? read_time(record, "detected_us") : TimePoint::max();
    if (Loss* const loss = index_.find_loss(record.at("event_id"), time)) {
      const auto floor = read_optional<std::int64_t>(record, "floor_us");
      const SubstationId id =
          read_index(record.at("substation"), "substation", run_.grid.substations.size());
      loss->floors[id] = floor ? std::optional(Duration(*floor)) : std::nullopt;
      if (const auto delays =
              read_optional<std::array<std::uint32_t, 2>>(record, "clock_delays_us")) {
        loss->clock_delays[{Role::substation, id}] = {Duration(delays->front()),
                                                      Duration(delays->back())};
      }
    }
  }

  void add_drops(const json& record) {
    if (Loss* const loss = index_.find_loss(record.at("event_id"), read_time(record))) {
      DroppedCopies& drops = loss->drops[read_node(record.at("node"))].emplace_back(
          DroppedCopies{read_node(record.at("source")), record.value("lists_targets", false)});
      for (const std::int64_t time_us : record.at("dropped_us")) {
        drops.due_times.emplace_back(Duration(time_us));
      }
      if (!record.at("arrived_us").is_null()) {
        drops.arrived_at = std::min(drops.arrived_at, read_time(record, "arrived_us"));
      }
    }
  }

  Command read_command(const json& record) {
    Command command{
        .time = read_time(record),
        .is_trip = record.at("command") == "trip",
        .has_operated = record.at("operated"),
        .is_test = record.value("test", false),
        .is_expired = record.value("expired", false),
        .moved_at = read_time(record, record.contains("moved_us") ? "moved_us" : "time_us")};
    if (command.is_trip) {
      command.event_id = read_optional<std::string>(record, "event_id").value_or("");
      command.loss = index_.name_loss(command.event_id, command.time);
      command.version = record.at("version");
      command.alternative_versions = record.value("alternative_versions", std::vector<Version>());
      command.cause = record.at("cause");
    }
    return command;
  }

  void add_command(const json& record) {
    Command command = read_command(record);
    command.feeder = read_feeder(record.at("feeder"));
    command.load_mw = record.at("load_mw");
    run_.commands[command.feeder].push_back(std::move(command));
  }

  void add_unit_command(const json& record) {
    if (record.at("kind") != "unit_trip") {
      throw InputError("kind is {}, but must be \"unit_trip\"", record.at("kind").dump());
    }
    UnitCommand command{read_command(record), read_unit(record.at("actuator"), "actuator")};
    command.load_mw = -record.at("step_mw").get<double>();
    auto& commands = run_.unit_commands;
    commands.insert(std::ranges::upper_bound(commands, command.time, {}, &Command::time), command);
  }

  void index_commands() {
    const std::vector<TimePoint> manual_closes = run_.faults.list_step_times({"close_by_hand"});
    run_.trips.resize(run_.losses.size());
    for (FeederId feeder = 0; feeder < run_.commands.size(); ++feeder) {
      std::vector<Command>& commands = run_.commands[feeder];
      std::ranges::stable_sort(commands, {}, &Command::time);
      for (const TimePoint time : manual_closes) {
        if (run_.is_open(feeder, time) &&
            run_.find_last_operation(feeder, time)->moved_at <= time) {
          commands.insert(std::ranges::upper_bound(commands, time, {}, &Command::time),
                          {.time = time, .feeder = feeder, .is_trip = false, .has_operated = true});
        }
      }
      for (const Command& command : commands) {
        if (command.loss != nullptr && !command.is_test) {
          run_.trips[command.loss->index].push_back(&command);
        }
      }
    }
  }

  void mark_commanded_losses() {
    for (const UnitCommand& command : run_.unit_commands) {
      const auto own = find_monitoring_contingency(run_.grid, command.unit);
      const Interval opening{command.time, command.moved_at + 2 * max_relay_delay};
      for (Loss& loss : run_.losses) {
        if (command.has_operated && loss.contingency == own && opening.contains(loss.time)) {
          loss.is_commanded = loss.history_step.is_commanded = true;
        }
      }
    }
  }

  void add_report(const json& record) {
    if (const std::string id = record.at("event_id"); !is_test_event(id)) {
      const TimePoint time = read_time(record);
      const auto actuator = read_actuator(record);
      if (!actuator) {
        throw InputError("a report must have a feeder or a unit");
      }
      std::vector<Report>& reports =
          (actuator->is_unit() ? run_.unit_reports : run_.reports)[actuator->index];
      reports.insert(std::ranges::upper_bound(reports, time, {}, &Report::time),
                     {time, read_controller(record), record.at("status"),
                      index_.name_loss(id, time), index_.find_history_loss(id)});
    }
  }

  void add_acknowledgement(const json& record) {
    const auto id = read_optional<std::string>(record, "event_id");
    if (id && !is_test_event(*id)) {
      if (!run_.acknowledgements.contains(*id)) {
        index_.name_loss(*id, read_time(record));
      }
      run_.acknowledgements[*id].insert(read_actuator(record));
    }
  }

  void add_history_episode(const json& record) {
    HistoryEpisode episode{
        .event_ids = record.at("event_ids").get<std::vector<std::string>>(),
        .carried_count = record.value("carried_event_count", 0U),
        .detected_at = TimePoint(Duration(record.value("detected_at_us", std::int64_t{0}))),
        .tripped_feeders = read_feeders(record.at("tripped_feeders"))};
    for (const json& unit : record.value("tripped_units", json::array())) {
      episode.tripped_units.insert(read_unit(unit));
    }
    if (record.contains("mixed_feeders")) {
      episode.mixed_feeders = read_feeders(record.at("mixed_feeders"));
      episode.mixed_units = record.at("mixed_units").get<std::set<std::uint32_t>>();
    }
    const std::size_t event_count = episode.event_ids.size();
    episode.prefix_versions = record.value(
        "prefix_versions", std::vector<Version>(event_count, record.at("version").get<Version>()));
    for (const json& power_kw : record.value("event_powers_kw", json::array())) {
      episode.powers_kw.push_back(power_kw.is_null() ? 0 : power_kw.get<std::int32_t>());
    }
    episode.powers_kw.resize(event_count);
    for (std::size_t index = 0; index < event_count; ++index) {
      const auto read_power_kw = [&](const char* key) {
        return record.contains(key) && !record.at(key).at(index).is_null()
                   ? std::optional(record.at(key).at(index).get<std::int32_t>())
                   : std::nullopt;
      };
      episode.steps.push_back(
          {read_power_kw("event_remaining_kw"), read_power_kw("event_witness_kw").value_or(0),
           read_power_kw("event_manual_shed_kw").value_or(0),
           record.contains("event_commanded_by") &&
               !record.at("event_commanded_by").at(index).is_null(),
           record.contains("event_has_roster") && record.at("event_has_roster").at(index) == true,
           read_power_kw("event_lost_supply_kw")});
    }
    for (const json& feeders : record.at("prefix_feeders")) {
      episode.prefix_feeders.push_back(read_feeders(feeders));
    }
    if (event_count <= episode.carried_count || episode.prefix_feeders.size() != event_count ||
        episode.prefix_versions.size() != event_count) {
      throw InputError("event_ids must not be empty, and each event must have one prefix");
    }
    if (!is_test_event(episode.event_ids.front())) {
      run_.history.push_back(std::move(episode));
    }
  }

  void add_outcome(const json& record) {
    Outcome outcome{.min_frequency_hz = record.at("min_frequency_hz"),
                    .max_frequency_hz = record.value("max_frequency_hz", 0.0),
                    .max_loading_percent = record.at("max_loading_percent")};
    for (const json& overload : record.value("overloads", json::array())) {
      outcome.overloads_mw[overload.at("branch")] = overload.at("flow_mw");
    }
    for (const json& island : record.value("islands", json::array())) {
      outcome.islands.push_back({island.at("is_new"), island.at("is_energized"),
                                 island.at("min_frequency_hz"), island.at("max_frequency_hz")});
    }
    auto run_down_ids = record.value("run_down_event_ids", std::multiset<std::string>());
    const Interval span = run_down_ids.empty() ? Interval{}
                                               : Interval{read_time(record, "start_time_us"),
                                                          read_time(record, "end_time_us")};
    for (const Loss& step : run_.losses) {
      if (step.run_down && !step.is_recovery() && span.contains(step.run_down->started_at) &&
          solved_losses_.insert(&step).second) {
        outcome.losses.push_back(&step);
      }
    }
    for (const std::string id : record.at("event_ids")) {
      if (run_down_ids.extract(id)) {
        continue;
      }
      const auto loss = std::ranges::find_if(run_.losses, [&](const Loss& candidate) {
        return candidate.event_id == id && !candidate.run_down && !candidate.is_recovery() &&
               solved_losses_.insert(&candidate).second;
      });
      if (loss != run_.losses.end()) {
        outcome.losses.push_back(&*loss);
      } else {
        run_.undetected_event_ids.push_back(id);
      }
    }
    if (!outcome.losses.empty()) {
      std::ranges::sort(outcome.losses, {}, &Loss::index);
      run_.outcomes.push_back(std::move(outcome));
    }
  }

  void add_sample(const json& record) {
    GridSample& sample = run_.samples[read_time(record)] = {record.at("frequency_hz"),
                                                            record.at("max_loading_percent")};
    for (const json& island : record.value("islands", json::array())) {
      for (const SubstationId substation : island.at("substations")) {
        sample.island_frequencies_hz[substation] = island.at("frequency_hz");
      }
    }
  }

  void add_alarm(const json& record) {
    // A controller begins the detail of an alarm about one thing with "SUBJECT: ".
    const std::string detail = record.value("detail", "");
    const std::string word = detail.substr(0, detail.find(' '));
    run_.alarms[record.at("alarm")][read_node(record.at("node"))][word.ends_with(':') ? word : ""]
        .set_value(read_time(record), record.at("active"));
  }

  void add_stall(const json& record) {
    const TimePoint time = read_time(record);
    const Duration duration(record.at("duration_us").get<std::uint32_t>());
    if (record.value("external", false)) {
      run_.stalls.add_stall(record.at("core"), {time, time + duration});
    }
  }

  void add_log_line(const json& record) {
    const std::string kind = record.value("event", "");
    if (kind == "trip_wait") {
      run_.logged_waits.push_back({read_time(record), read_node(record.at("node")),
                                   record.at("cause"),
                                   Duration(record.at("wait_us").get<std::int64_t>())});
    } else if (kind == "loss") {
      if (const auto id = parse_event_id(record.value("event_id", ""))) {
        run_.logged_reports.push_back({read_time(record), id->contingency});
      }
    }
  }

  std::vector<std::size_t> loss_order_;
  RunRecords run_;
  LossIndex index_;
  std::vector<Opening> openings_;
  std::set<std::pair<ContingencyId, TimePoint>> supply_returns_;
  std::set<const Loss*> solved_losses_;
};

/// The relays cannot order losses that are closer than their own delays, and the order decides the
/// version and the targets. Returns the indices of the losses, with such pairs in history order.
std::vector<std::size_t> compute_detection_order(const std::vector<Loss>& losses) {
  const auto is_detected_first = [](const Loss& loss, const Loss& earlier) {
    return loss.history != nullptr && earlier.history != nullptr &&
           loss.time - earlier.time <= max_relay_delay &&
           loss.history_index < earlier.history_index;
  };
  std::vector<std::size_t> order;
  for (const Loss& loss : losses) {
    auto position = order.end();
    while (position != order.begin() && is_detected_first(loss, losses[position[-1]])) {
      --position;
    }
    order.insert(position, loss.index);
  }
  return order;
}

}  // namespace

RunRecords read_run_records(GridModel grid, const RecordSource& source) {
  RunRecords run = RecordReader().read_records(std::move(grid), source);
  // The other records point into the losses, so they are read again for another order.
  if (auto order = compute_detection_order(run.losses); !std::ranges::is_sorted(order)) {
    return RecordReader(std::move(order)).read_records(std::move(run.grid), source);
  }
  return run;
}

}  // namespace ras::sim::audit
