#include "tests/estimation/trace_player.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/errors.hpp"

namespace ras {
namespace {

constexpr TimePoint start_time{1'800'000'000s};
constexpr Duration step_time = 10ms;
constexpr std::array<std::string_view, 6> point_kind_names = {"feeder", "generator", "from",
                                                              "to",     "frequency", "relays"};
constexpr std::array<std::string_view, 5> cause_names = {"table", "local_default", "makeup",
                                                         "underfrequency", "manual"};

GridModel make_model() {
  GridModel model;
  model.zones = {{"Z0"}};
  model.substations = {{"S0"}, {"S1"}};
  model.buses = {{0}, {1}};
  model.branches = {{.from_bus = 1, .to_bus = 0, .reactance_pu = 0.1, .emergency_rating_mw = 200}};
  model.generators = {
      {.bus = 1, .output_mw = 100, .capacity_mw = 120, .participation = 1, .inertia_mw_s = 500}};
  model.feeders = {{.name = "F0", .load_mw = 10},
                   {.name = "F1", .load_mw = 90, .underfrequency_stage = 0}};
  model.contingencies = {{"G0", ContingencyKind::generator}, {"L0", ContingencyKind::line}};
  model.detector_sites = {1};
  return model;
}

std::string describe_opening(std::span<const Opening> openings, FeederId feeder) {
  const auto opening = std::ranges::find(openings, feeder, &Opening::feeder);
  if (opening == openings.end()) {
    return "closed";
  }
  std::string text =
      fmt::format("{} {:.0f}..{:.0f} MW", opening_state_names.at(std::size_t(opening->state)),
                  opening->removed.lower_mw, opening->removed.upper_mw);
  if (opening->cause) {
    text += fmt::format(", cause {}", cause_names.at(std::size_t(*opening->cause)));
  }
  return text;
}

}  // namespace

TracePlayer::TracePlayer()
    : model_(make_model()), now_(start_time - 3s), points_{{{PointKind::feeder, 0}, 10},
                                                           {{PointKind::feeder, 1}, 90},
                                                           {{PointKind::generator, 0}, 100},
                                                           {{PointKind::branch_from, 0}, 100},
                                                           {{PointKind::branch_to, 0}, 100},
                                                           {{PointKind::frequency, 0}, 50},
                                                           {{PointKind::frequency, 1}, 50}} {}

std::string TracePlayer::play_trace(const std::string& trace) {
  std::istringstream lines(trace);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(' ')) {
      continue;
    }
    std::istringstream words(line);
    int time_ms = 0;
    const bool is_command = static_cast<bool>(words >> time_ms);
    if (is_command) {
      run_until(start_time + time_ms * 1ms);
    }
    output_ += line + '\n';
    if (is_command) {
      execute_command(words);
      write_changes();
    }
  }
  return output_;
}

void TracePlayer::run_until(TimePoint time) {
  while (now_ < time) {
    now_ += step_time;
    for (PointSample& point : points_) {
      const bool is_slow = links_[telemetry_.find_point(point.point)->substation] == "slow";
      if (now_.time_since_epoch() % (is_slow ? 1000ms : 250ms) == 0s) {
        send_sample(point);
      }
    }
    write_changes();
  }
}

void TracePlayer::send_sample(PointSample& sample) {
  const SubstationId substation = telemetry_.find_point(sample.point)->substation;
  if (sample.point.kind == PointKind::contingency) {
    return telemetry_.add_sample(sample, now_);
  }
  if (links_[substation] == "down") {
    return;
  }
  if (links_[substation] != "replay") {
    sample.measured_at = now_;
  }
  // A live meter's reading changes with every scan.
  PointSample noisy = sample;
  noisy.value *= 1 + 1e-6F * float(sample.measured_at.time_since_epoch() / step_time % 7);
  estimator_.nodes.record_report(substation, now_);
  telemetry_.add_sample(noisy, now_);
}

void TracePlayer::edit_state(const std::function<void(SnapshotContent&)>& edit) {
  SnapshotContent content = state_.take_snapshot();
  edit(content);
  state_.install_snapshot(std::move(content));
}

void TracePlayer::execute_command(std::istringstream& line) {
  std::string command;
  std::string word;
  std::uint32_t index = 0;
  float value = 0;
  line >> command;
  if (command == "set") {
    std::string position;
    line >> word >> index >> position >> value;
    const PointId id{
        PointKind(std::ranges::find(point_kind_names, word) - point_kind_names.begin()), index};
    auto point = std::ranges::find_if(points_, [&](const PointSample& known) {
      return known.point.kind == id.kind && known.point.index == id.index;
    });
    point = point != points_.end() ? point : points_.insert(point, PointSample{id});
    *point = {id, value, position == "closed", position != "invalid", now_};
    send_sample(*point);
  } else if (command == "link") {
    line >> index >> links_.at(index);
  } else if (command == "loss" || command == "step") {
    line >> index >> value;
    EventRecord event{.id = {index, std::uint32_t(state_.get_history().events.size() + 1)},
                      .detected_at = now_,
                      .power_kw = std::int32_t(1000 * value)};
    if (command == "step" && line >> value) {
      event.remaining_kw = std::int32_t(1000 * value);
    }
    losses_.try_emplace(index, event);
    edit_state([&](SnapshotContent& content) {
      content.history.insert_event(std::make_shared<const StoredEvent>(StoredEvent{event}));
    });
  } else if (command == "command") {
    line >> index;
    shed_.commands[index] = {now_, now_ + timing::event_life};
  } else if (command == "confirm") {
    std::string cause;
    line >> index >> word >> value >> cause;
    const auto commanded = shed_.commands.find(index);
    trips_[index] = {
        .actuator = index,
        .cause = cause == "stage" ? TripCause::underfrequency : TripCause::table,
        .outcome = word == "tripped" ? TripOutcome::tripped : TripOutcome::breaker_failed,
        .commanded_at = commanded == shed_.commands.end() ? now_ : commanded->second.issued_at,
        .load_mw = value};
    estimator_.openings.record_trip(trips_[index], false, now_);
    if (commanded != shed_.commands.end()) {
      commanded->second.confirmation = trips_[index];
    }
  } else if (command == "commit") {
    line >> index;
    edit_state([&](SnapshotContent& content) { content.ledger.record_trip(trips_.at(index)); });
    estimator_.openings.record_trip(trips_.at(index), true, now_);
  } else if (command == "record_close") {
    line >> index;
    edit_state([&](SnapshotContent& content) { content.ledger.record_closed(index, now_); });
  } else if (command == "watch") {
    line >> word >> index;
    watches_.push_back({word, index});
  } else if (command != "end") {
    throw InputError("the trace has the unknown command {}", command);
  }
}

std::string TracePlayer::describe_answer(const Watch& watch) {
  const TableDetails details{.feeder_kw = {10'000, 90'000}};
  const std::array<const CommandedShed*, 1> sheds{&shed_};
  if (watch.kind == "node") {
    return std::string(
        liveness_names.at(std::size_t(estimator_.nodes.get_state(watch.index, now_))));
  }
  if (watch.kind == "element") {
    const auto states = estimator_.elements.list_states(estimator_.take_snapshot(now_));
    return std::string(element_state_names.at(std::size_t(states.at(watch.index))));
  }
  if (watch.kind == "loss") {
    const ElementState state = estimator_.elements.estimate_loss(losses_.at(watch.index), now_);
    return std::string(element_state_names.at(std::size_t(state)));
  }
  if (watch.kind == "opening") {
    return describe_opening(estimator_.openings.list_openings(now_), watch.index);
  }
  if (watch.kind == "uncommanded") {
    return describe_opening(
        estimator_.openings.list_uncommanded_openings(sheds, details, start_time, now_),
        watch.index);
  }
  return describe_opening(estimator_.openings.estimate_shed(shed_, sheds, details, now_),
                          watch.index);
}

void TracePlayer::write_changes() {
  for (Watch& watch : watches_) {
    if (const std::string answer = describe_answer(watch);
        std::exchange(watch.answer, answer) != answer) {
      output_ += fmt::format("    {} {} {}: {}\n", (now_ - start_time) / 1ms, watch.kind,
                             watch.index, answer);
    }
  }
}

}  // namespace ras
