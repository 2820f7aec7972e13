#include "sim/deterministic/virtual_player.hpp"

#include <ranges>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "sim/deterministic/controller_process.hpp"

namespace ras::sim::deterministic {
namespace {

using nlohmann::json;

constexpr Duration request_interval = 300ms;
/// Covers an event's final statuses, its make-up and its frequency nadir.
constexpr Duration trip_settling_time = 3s;

ControllerProcess& select_controller(World& world) {
  return get_controller_process(world, world.random.draw_index(world.plan.controller_count));
}

bool has_restoration_since(World& world, TimePoint time) {
  for (std::uint32_t index = 0; index < world.plan.controller_count; ++index) {
    if (ControllerProcess& process = get_controller_process(world, index); process.is_active()) {
      for (const auto& [zone, ordered_at] :
           process.get_controller()->get_state().get_orders().restorations) {
        if (ordered_at >= time) {
          return true;
        }
      }
    }
  }
  return false;
}

bool ends_episode(const sim::Action& action) {
  return std::holds_alternative<action::Restore>(action) ||
         std::holds_alternative<action::CloseByHand>(action) ||
         std::holds_alternative<action::StepLoad>(action);
}

}  // namespace

VirtualPlayer::VirtualPlayer(World& world)
    : world_(world),
      resolver_(world.model, world.plan.controller_count, world.scenario.seed),
      trip_planner_(
          world.model, world.scenario.seed,
          {std::bind_front(&VirtualPlayer::get_active_table, this),
           std::bind_front(&VirtualPlayer::get_table, this,
                           *world.committed_tables.begin()->second),
           std::bind_front(&GridSimulation::is_element_in_service, &world.plant.get_grid())}),
      settings_(world.initial_settings) {}

std::vector<std::string> VirtualPlayer::play_steps() {
  StepSchedule& steps = world_.steps;
  for (const Step& step : world_.scenario.steps) {
    steps.add_step(step, world_.start_time + step.time);
  }
  const bool has_aligned_step = std::ranges::any_of(
      world_.scenario.steps, [](const Step& step) { return step.alignment != Alignment::none; });
  std::vector<std::string> failures;
  while (!steps.is_empty()) {
    // A push can make an aligned step due at any time.
    const TimePoint now = world_.get_time();
    world_.scheduler.run_until(
        std::clamp(steps.get_deadline(), now, has_aligned_step ? now + 200us : no_deadline));
    while (const auto step = steps.take_due_step(world_.get_time())) {
      // The record would otherwise hold a prediction, in place of what the scheme makes of it.
      while (ends_episode(step->action) && world_.plant.is_overfrequency_pending()) {
        steps.postpone_steps(timing::table_period);
        world_.scheduler.run_until(world_.get_time() + timing::table_period);
      }
      execute_step(*step);
    }
    if (const auto step = steps.take_expired_step(world_.get_time())) {
      failures.push_back(describe_expired_step(*step));
    }
  }
  world_.scheduler.run_until(
      std::max({world_.get_time(), world_.start_time + world_.scenario.duration,
                last_trip_time_ + trip_settling_time, starved_until_}));
  return failures;
}

void VirtualPlayer::end_faults() {
  const auto execute = [&](sim::Action action, json keys, NodeSelectors nodes) {
    keys["automatic"] = true;
    execute_step({.action = std::move(action), .nodes = std::move(nodes), .keys = std::move(keys)});
  };
  const NodeSelectors controllers{{NodeSelector::Kind::role_share, Role::controller}};
  execute(action::Heal{}, {{"action", "heal"}}, {});
  execute(action::SetNetwork{{{&NetworkSettings::loss_percent, 0}}},
          {{"action", "set_network"}, {"loss_percent", 0}}, {});
  execute(action::Restart{}, {{"action", "restart"}}, controllers);
}

const FetchedTable& VirtualPlayer::get_table(const StoredTable& stored) {
  const Version version = stored.image.id.version;
  if (!tables_.contains(version)) {
    tables_.emplace(version, decode_stored_table(stored).table);
  }
  return tables_.at(version);
}

const FetchedTable& VirtualPlayer::get_active_table() {
  const StoredTable* active = world_.committed_tables.begin()->second.get();
  for (const TablePointer& table : world_.committed_tables | std::views::values) {
    active = table->image.header.activation_time <= world_.get_time() ? table.get() : active;
  }
  return get_table(*active);
}

void VirtualPlayer::apply(const auto& node_action, json& record) {
  if constexpr (requires(Process & process) { process.apply(node_action); }) {
    for (const NodeId node : nodes_) {
      world_.get_process(node).apply(node_action);
    }
  } else {
    throw InputError("{}: the action {} needs real processes: use ras-sim run",
                     world_.scenario.path.string(), record.at("action").dump());
  }
}

void VirtualPlayer::execute_step(const Step& step) {
  selector_state_ = {world_.leader};
  for (const auto& process : world_.processes) {
    if (!process->is_active()) {
      selector_state_.down_nodes.insert(process->get_id());
    }
  }
  if (step.has_selector(NodeSelector::Kind::targets)) {
    selector_state_.target_substations =
        trip_planner_.find_target_substations(world_.steps.get_upcoming_steps());
  }
  nodes_ = resolver_.resolve_nodes(step.nodes, selector_state_);
  json record = step.keys;
  record["nodes"] = list_node_names(nodes_);
  std::visit([&](const auto& action) { apply(action, record); }, step.action);
  world_.add_record("steps", std::move(record));
}

void VirtualPlayer::apply(const action::Trip& trip, json& record) {
  ++trip_count_;
  const std::vector<ContingencyId> contingencies = trip_planner_.take_contingencies(trip);
  record["contingencies"] = contingencies;
  record["near_pickup"] = trip_planner_.describe_near_pickup(contingencies, [&](ContingencyId id) {
    return world_.plant.get_grid().measure_point({PointKind::contingency, id}).value;
  });
  for (std::size_t index = 0; index < contingencies.size(); ++index) {
    const TimePoint time =
        world_.get_time() + (index < trip.offsets.size() ? trip.offsets[index] : 0s);
    world_.scheduler.schedule_at(time, [this, id = contingencies[index], mode = trip.mode,
                                        run_down_time = trip.run_down_time] {
      world_.plant.trip_element(id, mode, run_down_time);
    });
    last_trip_time_ = std::max(last_trip_time_, time);
  }
}

void VirtualPlayer::apply(const action::ReturnSupply& supply, json& /*record*/) {
  for (const ContingencyId contingency : supply.contingencies) {
    world_.plant.return_supply(contingency, supply.ramp_time);
  }
}

void VirtualPlayer::apply(const action::ChangeMeters& meters, json& /*record*/) {
  world_.plant.change_meters(meters.change);
}

void VirtualPlayer::request_restoration(std::uint64_t trip_count,
                                        std::optional<TimePoint> once_since) {
  if (trip_count == trip_count_ && world_.plant.has_open_feeder() &&
      !(once_since && has_restoration_since(world_, *once_since))) {
    ControllerProcess& process = select_controller(world_);
    if (!once_since) {
      process.confirm_openings();
    }
    process.submit_command(RestoreFeeders{});
    world_.scheduler.schedule_after(request_interval,
                                    [=, this] { request_restoration(trip_count, once_since); });
  }
}

void VirtualPlayer::apply(const action::Restore& restore, json& /*record*/) {
  world_.plant.restore_elements();
  request_restoration(trip_count_,
                      restore.repeats ? std::nullopt : std::optional(world_.get_time()));
}

void VirtualPlayer::apply(const action::CloseByHand& /*close*/, json& /*record*/) {
  world_.plant.restore_elements();
  world_.plant.close_feeders();
}

void VirtualPlayer::request_settings() {
  ControllerProcess& process = select_controller(world_);
  if (process.is_active()) {
    const SettingsRevision& current =
        *process.get_controller()->get_state().get_history().settings.back();
    if (encode(current.settings) == encode(settings_)) {
      return;
    }
    process.submit_command(ChangeSettings{current.revision, settings_});
  }
  world_.scheduler.schedule_after(request_interval, [this] { request_settings(); });
}

void VirtualPlayer::apply(const action::SetSettings& change, json& /*record*/) {
  settings_.gain_scale = change.gain_scale.value_or(settings_.gain_scale);
  std::mt19937_64 engine(world_.random.draw_bits());
  change.reorder_priorities(settings_.zone_priorities, engine);
  std::set<FeederId> feeders(settings_.protected_feeders.begin(),
                             settings_.protected_feeders.end());
  feeders.insert(change.protected_feeders.begin(), change.protected_feeders.end());
  settings_.protected_feeders = {feeders.begin(), feeders.end()};
  request_settings();
}

void VirtualPlayer::apply(const action::StepLoad& load, json& /*record*/) {
  world_.plant.step_load(load.percent);
}

void VirtualPlayer::stall_nodes(const std::vector<NodeId>& nodes, Duration max_stall,
                                TimePoint end) {
  const auto draw_time = [=, this] {
    return std::min(world_.random.draw_duration(1ms, max_stall), end - world_.get_time());
  };
  const auto apply_to_nodes = [this](const auto& action, const char* name,
                                     const std::vector<NodeId>& targets) {
    world_.add_record("steps",
                      {{"action", name}, {"automatic", true}, {"nodes", list_node_names(targets)}});
    for (const NodeId node : targets) {
      world_.get_process(node).apply(action);
    }
  };
  if (world_.get_time() >= end) {
    return;
  }
  std::vector<NodeId> active_nodes = nodes;
  std::erase_if(active_nodes, [&](NodeId node) { return !world_.get_process(node).is_active(); });
  apply_to_nodes(action::Pause{}, "pause", active_nodes);
  world_.scheduler.schedule_after(draw_time(), [=, this] {
    apply_to_nodes(action::Resume{}, "resume", active_nodes);
    world_.scheduler.schedule_after(draw_time(), [=, this] { stall_nodes(nodes, max_stall, end); });
  });
}

void VirtualPlayer::apply(const action::Starve& starve, json& /*record*/) {
  for (const NodeId node : nodes_) {
    world_.get_process(node).apply(starve);
  }
  const TimePoint end = world_.get_time() + starve.duration;
  starved_until_ = std::max(starved_until_, end);
  stall_nodes(nodes_, starve.max_stall, end);
}

void VirtualPlayer::apply(const action::Partition& partition, json& record) {
  const std::vector<NodeId> others = resolver_.resolve_nodes(partition.from, selector_state_);
  record["from"] = list_node_names(others);
  world_.network.change_model([&](NetworkModel& model) {
    model.add_partition({nodes_, others, partition.planes, partition.is_one_way});
  });
}

void VirtualPlayer::apply(const action::Heal& heal, json& /*record*/) {
  world_.network.change_model(&NetworkModel::remove_partitions);
  world_.plant.get_relays().heal_relays();
  for (const auto& process : world_.processes) {
    process->apply(heal);
  }
}

void VirtualPlayer::apply(const action::SetNetwork& change, json& /*record*/) {
  world_.network.change_model([&](NetworkModel& model) {
    NetworkSettings settings = model.get_settings();
    change.apply_to(settings);
    model.set_settings(settings);
  });
}

void VirtualPlayer::apply(const action::JamBreakers& jam, json& record) {
  const std::vector<FeederId> feeders =
      jam.percent
          ? choose_share(world_.model.feeders.size(), *jam.percent, world_.random.draw_bits())
          : jam.feeders;
  record["feeders"] = feeders;
  world_.plant.set_jammed_feeders({feeders.begin(), feeders.end()});
  world_.plant.set_jammed_units(jam.units);
}

void VirtualPlayer::apply(const action::FalseSignal& signal, json& /*record*/) {
  for (const ContingencyId contingency : signal.contingencies) {
    ElementCondition& condition = world_.plant.get_relays().edit_condition(contingency);
    condition.false_signal = signal.kind;
    condition.false_signal_ends_at = world_.get_time() + false_signal_duration;
  }
}

void VirtualPlayer::apply(const action::FailRelay& failure, json& /*record*/) {
  for (const ContingencyId contingency : failure.contingencies) {
    world_.plant.get_relays().edit_condition(contingency).failures.at(failure.relay) = failure.kind;
  }
}

void VirtualPlayer::apply(const action::TestBreaker& test, json& /*record*/) {
  for (const ContingencyId contingency : test.contingencies) {
    world_.plant.get_relays().edit_condition(contingency).tested_at = world_.get_time();
  }
}

void VirtualPlayer::apply(const action::ReplayPackets& replay, json& /*record*/) {
  world_.network.replay_messages(replay.age);
}

}  // namespace ras::sim::deterministic
