#include "sim/deterministic/world.hpp"

#include "arming/local_default/compute_default.hpp"
#include "base/time_units.hpp"
#include "sim/deterministic/controller_process.hpp"
#include "sim/deterministic/field_process.hpp"
#include "sim/runner/deployment.hpp"

namespace ras::sim::deterministic {
namespace {

TablePointer provision_default(const GridModel& model, const Settings& settings,
                               bool is_monitor_only) {
  const ComputedTable computed = compute_default_table(model, settings);
  return std::make_shared<const StoredTable>(
      make_provisioned_table(make_default_image(computed, {.is_monitor_only = is_monitor_only}),
                             encode_table_details(computed.details)));
}

}  // namespace

World::World(const Scenario& played_scenario, bool prints_steps)
    : scenario(played_scenario),
      is_verbose(prints_steps),
      random(scenario.seed),
      shared_model(std::make_shared<const GridModel>(build_grid(scenario))),
      model(*shared_model),
      plan(make_address_plan(model, scenario.controller_count)),
      layout(make_scheme_layout(model, scenario.controller_count)),
      initial_settings(make_initial_settings(scenario, model)),
      provisioned_default(provision_default(model, initial_settings, scenario.is_monitor_only)),
      network(*this),
      plant(*this) {
  for (std::uint32_t index = 0; index < plan.get_node_count(); ++index) {
    const NodeId node = plan.get_node(index);
    if (node.role == Role::controller) {
      processes.push_back(std::make_unique<ControllerProcess>(*this, node));
    } else {
      processes.push_back(std::make_unique<FieldProcess>(*this, node));
    }
    if (!is_retired(model, node)) {
      scheduler.schedule_after(random.draw_duration(0ms, 300ms),
                               [this, index] { processes[index]->start(); });
    }
  }
}

void World::add_record(const std::string& kind, nlohmann::json record) {
  if (is_verbose && kind != "frequency") {
    log("{} {}", kind, record.dump());
  }
  record.emplace("time_us", to_microseconds(get_time()));
  records[kind].push_back(std::move(record));
}

void World::record_acknowledgement(const EventId& event, std::optional<ActuatorId> actuator) {
  if (acknowledged_items_.emplace(event, actuator).second) {
    nlohmann::json record{{"event_id", to_string(event)}, {"feeder", nullptr}};
    if (actuator) {
      record[std::string(to_string(actuator->kind))] = actuator->index;
    }
    add_record("acknowledgements", std::move(record));
  }
}

void World::print_log_line(std::string_view text) const {
  fmt::print("{:11.6f} {}\n", to_seconds(get_time() - start_time), text);
}

}  // namespace ras::sim::deterministic
