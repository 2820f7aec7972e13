#pragma once

// DC power flow with a distributed slack.
//
//   flow(branch) = base_mva * (angle(from) - angle(to) - phase_shift) / reactance
//
// Each island's imbalance is shared among its generators in service, in proportion to their
// participation. An island with no participating generator is de-energized and carries no flow.
// That is linear. solve_disturbed also stops each unit at its capacity.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "grid/grid_model.hpp"

namespace ras {

class NetworkFactors;

/// Which elements are in service.
struct Topology {
  std::vector<bool> branches;
  std::vector<bool> generators;

  /// The model's own statuses.
  explicit Topology(const GridModel& model);

  /// False for a retired contingency, whatever the state of its element.
  bool is_in_service(const Contingency& contingency) const;
  void set_in_service(const Contingency& contingency, bool is_in_service);

  bool operator==(const Topology&) const = default;
};

struct FlowSolution {
  /// From -> to.
  std::vector<double> branch_flow_mw;
  /// The setpoint plus the unit's share of the imbalance; 0 when out of service or de-energized.
  std::vector<double> generator_output_mw;
};

/// One factored topology. The model must outlive it. Copies share the factors, and const methods
/// may be called from several threads.
class PowerFlow {
 public:
  /// Throws InputError if negative reactances make the network equations singular.
  PowerFlow(const GridModel& model, Topology topology);

  /// The same grid in another topology. Reuses the factors if only generators differ.
  PowerFlow with_topology(Topology topology) const;
  const Topology& get_topology() const { return topology_; }

  /// feeder_load_mw is 0 for an open feeder.
  FlowSolution solve(std::span<const double> feeder_load_mw,
                     std::span<const double> generator_setpoint_mw) const;

  /// The same after a loss or a shed, from the balanced dispatch before it. No governor takes its
  /// unit above its capacity.
  FlowSolution solve_disturbed(std::span<const double> feeder_load_mw,
                               std::span<const double> dispatch_mw) const;
  /// Moves the output above each unit's capacity, or above its dispatch if that is higher, to the
  /// other units of its island. What none can supply comes off the island's loads in proportion, as
  /// the frequency falls. Returns whether anything has changed.
  bool limit_governors(std::span<const double> dispatch_mw, std::vector<double>& output_mw,
                       std::vector<double>& feeder_load_mw) const;

  /// The change of each branch's flow when each bus's injection changes, the slack included.
  std::vector<double> compute_flow_changes(std::span<const double> bus_injection_mw) const;
  /// For each branch, the change of flow for 1 MW injected (or shed) at the bus.
  std::vector<double> compute_ptdf_column(BusIndex bus) const;
  /// For each bus, the change of the branch's flow for 1 MW injected (or shed) there.
  std::vector<double> compute_ptdf_row(std::uint32_t branch) const;
  /// For each branch, the change of flow for 1 MW moved from the given branch's from bus to its to
  /// bus. Several simultaneous outages are solved exactly from these columns.
  std::vector<double> compute_transfer_column(std::uint32_t branch) const;
  /// For each branch, the share of the given branch's flow that it gains when that one opens; -1
  /// for the branch itself. Returns nullopt if the outage splits an island.
  std::optional<std::vector<double>> compute_lodf_column(std::uint32_t branch) const;

  /// Islands are numbered from 0 in descending order of bus count.
  std::uint32_t get_island(BusIndex bus) const;
  std::uint32_t get_island_count() const;
  bool is_energized(BusIndex bus) const;
  /// The generator's share of its island's imbalance.
  double get_slack_share(std::size_t generator) const;
  const NetworkFactors& get_factors() const { return *network_; }

 private:
  PowerFlow(const GridModel& model, Topology topology,
            std::shared_ptr<const NetworkFactors> network);
  /// Adds the slack's response to the injections and returns each generator's share of it.
  std::vector<double> balance_injections(std::vector<double>& bus_injection_mw) const;
  void reduce_loads(const std::vector<double>& island_deficit_mw,
                    std::vector<double>& feeder_load_mw) const;
  std::vector<double> compute_flows(const std::vector<double>& balanced_injection_mw) const;

  const GridModel* model_;
  Topology topology_;
  std::shared_ptr<const NetworkFactors> network_;
  std::vector<double> island_participation_;
};

std::vector<double> get_nominal_loads(const GridModel& model);
std::vector<double> get_nominal_setpoints(const GridModel& model);

/// The highest flow of a rated branch, in percent of its emergency rating.
double compute_max_loading_percent(const GridModel& model, std::span<const double> branch_flow_mw);

}  // namespace ras
