#pragma once

#include "sim/runner/cluster.hpp"

namespace ras::sim {

/// The mean of a role's nodes on this host, on one plane.
struct LinkUse {
  double sent_kbit_s = 0;
  double received_kbit_s = 0;
};

struct LoadReport {
  /// The mean rate of the controller that received least, over the seconds in which it ran.
  double telemetry_received_per_s = 0;
  /// Sentences on telemetry that the host failed to generate or carry.
  std::vector<std::string> shortfalls;
  /// Set if the emulator was so late with a protection datagram that no software could have met
  /// its deadline.
  std::optional<std::string> lateness;
  EmulatorStatistics emulator{};
  std::map<Role, LinkUse> link_use;
};

/// A sentence for LoadReport::shortfalls if actual is over 5% below expected. The subject says who
/// did what, as in "the emulator carried".
std::optional<std::string> describe_shortfall(std::string_view subject, double actual,
                                              double expected);
/// The value of LoadReport::lateness for the latest delivery of a protection datagram.
std::optional<std::string> describe_lateness(Duration lateness);

/// Measures, from its construction on, whether the host delivers the scenario's load.
class LoadMeter {
 public:
  explicit LoadMeter(Cluster& cluster);

  void set_telemetry_rate(double telemetry_per_s);
  /// Call it about once a second. Returns the lowest of the new rates, or 0.
  double collect_samples();
  LoadReport make_report();

 private:
  struct Mean {
    double sum = 0;
    std::size_t count = 0;
  };

  std::vector<std::string> find_shortfalls(const ClassStatistics& telemetry) const;
  LinkUse compute_link_use(Role role, const EmulatorStatistics& statistics) const;

  Cluster& cluster_;
  const TimePoint start_time_;
  const std::uint64_t initial_sent_count_;
  const EmulatorStatistics initial_statistics_;
  TimePoint rate_changed_at_;
  double telemetry_per_s_ = 0;
  /// The messages that were due until rate_changed_at_.
  double expected_count_ = 0;
  std::map<NodeId, Mean> received_rates_;
};

}  // namespace ras::sim
