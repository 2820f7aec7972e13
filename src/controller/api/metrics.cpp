#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <bit>

#include "base/time_units.hpp"
#include "controller/alarms/armed_load.hpp"
#include "controller/alarms/switch_status.hpp"
#include "controller/api/event_report.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

/// Metrics are read from a view at each scrape, so the controller updates no registry.
class MetricList {
 public:
  /// A name that ends in _total is a counter, and any other a gauge.
  void add_family(const std::string& name, const std::string& help) {
    using prometheus::MetricType;
    families_.push_back(
        {"ras_" + name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge});
  }
  /// Adds to the latest family.
  void add_sample(auto value, Labels labels = {}) {
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }
  void add_metric(const std::string& name, const std::string& help, auto value) {
    add_family(name, help);
    add_sample(value);
  }

  std::string serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_controller_metrics(const ControllerStatus& status, MetricList& metrics) {
  const raft::Status& consensus = status.consensus;
  metrics.add_metric("armed", "1 if caught up, with an active table within its life.",
                     status.is_armed);
  metrics.add_metric("leader", "1 if this controller leads.",
                     consensus.role == raft::NodeRole::leader);
  metrics.add_metric("caught_up", "1 if this controller has recovered and has a leader.",
                     consensus.is_caught_up && consensus.leader);
  metrics.add_metric("term", "The consensus term.", consensus.term);
  metrics.add_metric("reachable_controllers", "Controllers heard recently, this one included.",
                     std::popcount(consensus.reachable_mask));
  metrics.add_metric("table_computation_seconds", "Duration of the latest table computation.",
                     to_seconds(status.table_computation_time));
  metrics.add_metric("telemetry_datagrams_total", "Telemetry datagrams received.",
                     status.telemetry_datagram_count);
  metrics.add_metric("wan_send_failures_total", "Datagrams that this controller could not send.",
                     status.send_failure_count);
  metrics.add_family("dropped_datagrams_total", "Datagrams that this controller has dropped.");
  for (std::size_t cause = 0; cause < drop_cause_names.size(); ++cause) {
    metrics.add_sample(status.drop_counts[cause],
                       {{"cause", std::string(drop_cause_names[cause])}});
  }
}

void add_field_metrics(const ControllerView& view, MetricList& metrics) {
  metrics.add_family("nodes", "Substations and detectors by state.");
  for (const auto& [role, nodes] : {std::pair("substation", &view.field->substations),
                                    std::pair("detector", &view.field->detectors)}) {
    const NodeStateCounts counts = count_node_states(*nodes, get_active_version(view));
    for (std::size_t state = 0; state < counts.size(); ++state) {
      metrics.add_sample(counts[state],
                         {{"role", role}, {"state", std::string(node_state_names[state])}});
    }
  }
  std::map<std::pair<std::string, bool>, std::uint32_t> alarm_counts;
  for (const Alarm& alarm : *view.alarms) {
    ++alarm_counts[{alarm.name, alarm.acknowledgement.has_value()}];
  }
  metrics.add_family("alarms", "Active alarms.");
  for (const auto& [key, count] : alarm_counts) {
    metrics.add_sample(count,
                       {{"name", key.first}, {"acknowledged", key.second ? "true" : "false"}});
  }
  metrics.add_metric("shed_feeders", "Feeders that the scheme has opened and not reclosed.",
                     view.shed_feeders->size());
  metrics.add_metric("tripped_units", "Units that the scheme has tripped, and that are still open.",
                     view.tripped_units.size());
}

void add_table_metrics(Context& context, const ControllerView& view, MetricList& metrics) {
  const TablePointer stored = view.history->find_active_table(view.status.time);
  if (!stored) {
    return;
  }
  const auto table = context.tables.get_table(*view.history, stored);
  const TableDetails& details = table->get_computed().details;
  const ArmingMatrix& matrix = table->get_matrix();
  metrics.add_metric("table_version", "The active version.", stored->image.id.version);
  metrics.add_metric("table_age_seconds", "Time since the active table's grid snapshot.",
                     to_seconds(view.status.time - stored->image.id.snapshot_time));
  metrics.add_metric("import_megawatts", "Total import.", round_mw(details.import_mw));
  metrics.add_metric("shortfall_contingencies", "Contingencies whose entry is insecure.",
                     std::ranges::count_if(details.contingencies, [](const auto& contingency) {
                       return !contingency.is_secure();
                     }));
  if (view.status.is_field_unknown) {
    return;
  }
  if (const ImportLimit limit = assess_import_limit(*table->grid, *view.field, details, matrix.rows,
                                                    view.history->is_monitor_only());
      !limit.is_unknown()) {
    metrics.add_metric("safe_import_limit_megawatts",
                       "The highest import at which the base case and every single are secure.",
                       round_mw(limit.limit_mw));
    metrics.add_metric("safe_import_limit_age_seconds",
                       "Time since the grid snapshot of that limit.",
                       to_seconds(view.status.time - limit.snapshot_time));
    metrics.add_family("safe_import_limit_constraint", "1 for what forbids a higher import.");
    for (std::size_t kind = 0; kind < import_constraint_names.size(); ++kind) {
      metrics.add_sample(kind == static_cast<std::size_t>(limit.constraint.kind) ? 1 : 0,
                         {{"constraint", std::string(import_constraint_names[kind])}});
    }
  }
  metrics.add_family("contingencies", "Contingencies by the state of their protection.");
  const auto counts =
      count_protection_states(assess_protection(*table->grid, view, table->get_computed(), matrix));
  for (std::size_t state = 0; state < counts.size(); ++state) {
    metrics.add_sample(counts[state], {{"protection", std::string(protection_state_names[state])}});
  }
  metrics.add_family("zone_armed_megawatts", "Load in the entry of some armed contingency.");
  const ComputedTable& computed = table->get_computed();
  const ArmedLoad armed =
      compute_armed_load(*table->grid, computed, matrix,
                         list_inactive_contingencies(*table->grid, computed, *view.field));
  for (ZoneId zone = 0; zone < armed.zone_mw.size(); ++zone) {
    metrics.add_sample(round_mw(armed.zone_mw[zone]), {{"zone", std::to_string(zone)}});
  }
  metrics.add_metric("armed_unit_megawatts",
                     "Output of the units in the entry of some armed contingency.",
                     round_mw(sum_outputs_mw(armed.units)));
}

void add_event_metrics(const ControllerView& view, MetricList& metrics) {
  const auto& events = view.history->events;
  const auto latest = std::find_if(events.rbegin(), events.rend(), [](const EventPointer& event) {
    return !event->record.id.is_test;
  });
  if (latest == events.rend()) {
    return;
  }
  std::size_t untripped_count = 0;
  std::optional<Duration> latency;
  for (const EventPointer& member : view.history->find_episode((*latest)->record.id)) {
    const EventSummary event = summarize_event(view, member->record.id).value();
    for (const auto* const targets : {&event.targets, &event.unit_targets}) {
      untripped_count += std::ranges::count_if(*targets, [&](const TargetTimeline& target) {
        return target.status <
               (event.is_monitor_only ? TargetStatus::blocked : TargetStatus::tripped);
      });
    }
    latency = std::max(latency, find_event_latency(event));
  }
  metrics.add_metric("last_event_timestamp_seconds", "Detection time of the latest real event.",
                     to_seconds((*latest)->record.detected_at.time_since_epoch()));
  metrics.add_metric("last_event_untripped_targets",
                     "The targets of its episode that did not trip.", untripped_count);
  if (latency) {
    metrics.add_metric("last_event_latency_seconds",
                       "Its episode's longest time from a detection to a command.",
                       to_seconds(*latency));
  }
}

}  // namespace

Reply get_metrics(Context& context, const Request& request) {
  const ControllerView& view = *request.view;
  MetricList metrics;
  add_controller_metrics(view.status, metrics);
  add_field_metrics(view, metrics);
  if (view.status.consensus.is_caught_up) {
    metrics.add_metric("settings_revision", "The latest committed revision of the settings.",
                       view.history->settings.back()->revision);
    metrics.add_metric("monitor_only", "1 while the switch blocks every output.",
                       view.history->is_monitor_only() ? 1 : 0);
    metrics.add_metric("monitor_only_unconfirmed_substations",
                       "Substations that have not confirmed the position of that switch.",
                       list_unconfirmed_substations(*view.history, *view.field).size());
    add_table_metrics(context, view, metrics);
    add_event_metrics(view, metrics);
  }
  return {"text/plain; version=0.0.4; charset=utf-8", metrics.serialize()};
}

}  // namespace ras::api
