#pragma once

#include <set>
#include <vector>

#include "grid/grid_model.hpp"

namespace ras::sim {

/// One element of a step's `nodes` or `from`.
struct NodeSelector {
  enum class Kind : std::uint8_t {
    all,
    node,           ///< "controller:2": role and index.
    role_share,     ///< "controllers", "substations:30%": role and percent.
    detector_side,  ///< "detectors:A": index is 0 for A and 1 for B.
    zone,           ///< "zone:3": index.
    leader,
    followers,
    targets,  ///< "targets:10%": percent.
    down,
  };

  Kind kind = Kind::all;
  Role role = Role::controller;
  std::uint32_t index = 0;
  double percent = 100;

  bool operator==(const NodeSelector&) const = default;
};

using NodeSelectors = std::vector<NodeSelector>;

std::optional<NodeSelector> parse_node_selector(std::string_view text);

/// The part of a running cluster's state that selectors depend on.
struct SelectorState {
  std::uint32_t leader = 0;
  std::set<NodeId> down_nodes;
  /// The substations that are armed for the next trip.
  std::set<SubstationId> target_substations;
};

/// Turns selectors into nodes. The grid must outlive it.
class NodeResolver {
 public:
  NodeResolver(const GridModel& grid, std::uint32_t controller_count, std::uint64_t seed)
      : grid_(grid), controller_count_(controller_count), seed_(seed) {}

  std::uint32_t get_count(Role role) const;
  /// The union of the selectors, sorted.
  std::vector<NodeId> resolve_nodes(const NodeSelectors& selectors,
                                    const SelectorState& state) const;

 private:
  bool is_selected(const NodeSelector& selector, NodeId node, const SelectorState& state) const;
  void add_nodes(const NodeSelector& selector, const SelectorState& state,
                 std::set<NodeId>& nodes) const;

  const GridModel& grid_;
  std::uint32_t controller_count_;
  std::uint64_t seed_;
};

/// The value of `nodes` in steps.jsonl.
std::vector<std::string> list_node_names(const std::vector<NodeId>& nodes);

/// A seeded choice of `percent` of the indices below `count`, sorted; at least one unless percent
/// or count is 0. With the same seed and count, a larger share contains every smaller one.
std::vector<std::uint32_t> choose_share(std::size_t count, double percent, std::uint64_t seed);

}  // namespace ras::sim
