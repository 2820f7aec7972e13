#include "sim/runner/load_meter.hpp"

#include "sim/runner/console_output.hpp"

namespace ras::sim {
namespace {

constexpr double min_delivered_share = 0.95;
/// All that a 100 ms deadline leaves on an 80 ms path.
constexpr Duration max_lateness = 20ms;
/// A controller's rate covers the last second, and what was queued for it just before.
constexpr Duration sample_span = 2s;

const ClassStatistics& get_class(const EmulatorStatistics& statistics, TrafficClass traffic_class) {
  return statistics.at(static_cast<std::size_t>(traffic_class));
}

/// The datagrams that the network model has decided on, counted for each controller. Those that
/// wait in a saturated link's queue are among them.
double count_modelled(const ClassStatistics& statistics) {
  return static_cast<double>(statistics.delivered_count + statistics.lost_count +
                             statistics.partitioned_count + statistics.link_queue_drop_count +
                             statistics.in_flight_count);
}

}  // namespace

std::optional<std::string> describe_shortfall(std::string_view subject, double actual,
                                              double expected) {
  if (actual >= min_delivered_share * expected) {
    return std::nullopt;
  }
  return fmt::format("{} {:.0f}% of the telemetry: this host is overloaded", subject,
                     100 * actual / expected);
}

std::optional<std::string> describe_lateness(Duration lateness) {
  if (lateness <= max_lateness) {
    return std::nullopt;
  }
  return fmt::format(
      "the emulator delivered a protection datagram {} ms late: this host is overloaded",
      lateness / 1ms);
}

LoadMeter::LoadMeter(Cluster& cluster)
    : cluster_(cluster),
      start_time_(read_wall_clock()),
      initial_sent_count_(cluster.get_equipment().count_sent_messages()),
      initial_statistics_(cluster.get_emulator().get_statistics()),
      rate_changed_at_(start_time_),
      telemetry_per_s_(cluster.get_deployment().get_scenario().telemetry_per_s) {}

void LoadMeter::set_telemetry_rate(double telemetry_per_s) {
  const TimePoint now = read_wall_clock();
  expected_count_ += std::exchange(telemetry_per_s_, telemetry_per_s) *
                     to_seconds(now - std::exchange(rate_changed_at_, now));
}

double LoadMeter::collect_samples() {
  std::optional<double> lowest_rate;
  for (const auto& sample : cluster_.get_monitor().take_telemetry_samples()) {
    if (sample.time >= start_time_ &&
        cluster_.get_availability().is_up_throughout(sample.controller, sample.time - sample_span,
                                                     sample.time)) {
      received_rates_[sample.controller].sum += sample.received_per_s;
      ++received_rates_[sample.controller].count;
      lowest_rate = std::min(sample.received_per_s, lowest_rate.value_or(sample.received_per_s));
    }
  }
  return lowest_rate.value_or(0);
}

std::vector<std::string> LoadMeter::find_shortfalls(const ClassStatistics& telemetry) const {
  std::vector<std::string> shortfalls;
  const auto check_share = [&](std::string_view subject, double actual, double expected) {
    if (auto shortfall = describe_shortfall(subject, actual, expected)) {
      shortfalls.push_back(std::move(*shortfall));
    }
  };
  const auto sent_count =
      static_cast<double>(cluster_.get_equipment().count_sent_messages() - initial_sent_count_);
  check_share("the feeder processes sent", sent_count, expected_count_);

  const AddressPlan& plan = cluster_.get_deployment().get_plan();
  bool were_substations_up = true;
  for (NodeId node{Role::substation, 0}; node.index < plan.get_count(node.role); ++node.index) {
    were_substations_up &=
        is_retired(cluster_.get_deployment().get_grid(), node) ||
        cluster_.get_availability().is_up_throughout(node, start_time_, rate_changed_at_);
  }
  const ClassStatistics& initial = get_class(initial_statistics_, TrafficClass::telemetry);
  const double carried_count =
      (count_modelled(telemetry) - count_modelled(initial)) / plan.controller_count;
  const auto dropped_count =
      static_cast<double>(telemetry.overload_drop_count - initial.overload_drop_count);
  // What a stopped substation would have forwarded is not known.
  check_share(
      "the emulator carried", carried_count,
      were_substations_up ? std::min(sent_count, expected_count_) : carried_count + dropped_count);
  return shortfalls;
}

LinkUse LoadMeter::compute_link_use(Role role, const EmulatorStatistics& statistics) const {
  const auto link_count =
      static_cast<double>(plane_count * cluster_.get_deployment().count_local_nodes(role));
  const double kbit_s_per_byte = 8e-3 / link_count / to_seconds(rate_changed_at_ - start_time_);
  const auto index = static_cast<std::size_t>(role);
  LinkUse use;
  for (std::size_t class_index = 0; class_index < traffic_class_count; ++class_index) {
    const ClassStatistics& last = statistics.at(class_index);
    const ClassStatistics& first = initial_statistics_.at(class_index);
    use.sent_kbit_s += kbit_s_per_byte * static_cast<double>(last.sent_byte_counts.at(index) -
                                                             first.sent_byte_counts.at(index));
    use.received_kbit_s +=
        kbit_s_per_byte * static_cast<double>(last.received_byte_counts.at(index) -
                                              first.received_byte_counts.at(index));
  }
  return use;
}

LoadReport LoadMeter::make_report() {
  collect_samples();
  set_telemetry_rate(telemetry_per_s_);
  LoadReport report{.emulator = cluster_.get_emulator().get_statistics()};
  report.shortfalls = find_shortfalls(get_class(report.emulator, TrafficClass::telemetry));
  for (const Role role : {Role::controller, Role::detector, Role::substation}) {
    if (cluster_.get_deployment().count_local_nodes(role) > 0) {
      report.link_use[role] = compute_link_use(role, report.emulator);
    }
  }

  std::vector<double> means;
  means.reserve(received_rates_.size());
  for (const auto& [controller, rate] : received_rates_) {
    means.push_back(rate.sum / static_cast<double>(rate.count));
  }
  report.telemetry_received_per_s = means.empty() ? 0 : std::ranges::min(means);

  report.lateness =
      describe_lateness(get_class(report.emulator, TrafficClass::protection).lateness_max);
  return report;
}

}  // namespace ras::sim
