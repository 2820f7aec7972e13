// Each branch outside a spanning tree gets a random label, and each tree branch the exclusive or of
// the labels of the cycles through it. A cut crosses every cycle an even number of times, so its
// labels cancel. Those of any other set do so with a probability of 2^-64. One side of a cut is
// the set of buses that are below an odd number of its tree branches.

#include "arming/network/load_cuts.hpp"

#include <random>
#include <ranges>
#include <unordered_map>

namespace ras {
namespace {

class SpanningTree {
 public:
  SpanningTree(const GridModel& model, const PowerFlow& power_flow)
      : nodes_(model.buses.size()),
        labels_(model.branches.size()),
        lower_buses_(model.branches.size()) {
    for (std::uint32_t index = 0; index < labels_.size(); ++index) {
      const Branch& branch = model.branches[index];
      if (power_flow.get_topology().branches[index] &&
          power_flow.get_island(branch.from_bus) == 0) {
        nodes_[branch.from_bus].edges.emplace_back(index, branch.to_bus);
        nodes_[branch.to_bus].edges.emplace_back(index, branch.from_bus);
        root_ = branch.from_bus;
      }
    }
    grow_tree();
    label_tree_branches();
  }

  /// Absent for a branch that is open or in another island.
  std::optional<std::uint64_t> get_label(std::uint32_t branch) const { return labels_[branch]; }

  /// The area is the side with fewer buses.
  LoadCut describe_cut(const GridModel& model, const ContingencySet& lines) const {
    LoadCut cut{lines, 0, std::vector<bool>(nodes_.size())};
    for (const ContingencyId id : lines) {
      if (const auto bus = lower_buses_[model.contingencies[id].element]) {
        cut.is_inside[*bus].flip();
      }
    }
    std::size_t bus_count = 0;
    for (const BusIndex bus : buses_ | std::views::drop(1)) {
      cut.is_inside[bus] = cut.is_inside[bus] != cut.is_inside[nodes_[bus].parent];
      bus_count += cut.is_inside[bus] ? 1 : 0;
    }
    if (2 * bus_count > buses_.size()) {
      cut.is_inside.flip();
    }
    return cut;
  }

 private:
  struct Node {
    /// Pairs of a branch and the bus at its other end.
    std::vector<std::pair<std::uint32_t, BusIndex>> edges;
    BusIndex parent = 0;
    std::uint32_t parent_branch = 0;
  };

  void grow_tree() {
    std::mt19937_64 random(nodes_.size());
    buses_ = {root_};
    std::vector<bool> is_reached(nodes_.size());
    is_reached[root_] = true;
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      for (const auto& [branch, other] : nodes_[buses_[index]].edges) {
        labels_[branch] = random();
        if (!is_reached[other]) {
          is_reached[other] = true;
          nodes_[other].parent = buses_[index];
          nodes_[other].parent_branch = branch;
          lower_buses_[branch] = other;
          buses_.push_back(other);
        }
      }
    }
  }

  void label_tree_branches() {
    for (const BusIndex bus : buses_ | std::views::drop(1) | std::views::reverse) {
      const Node& node = nodes_[bus];
      std::uint64_t label = 0;
      for (const auto& [branch, other] : node.edges) {
        label ^= branch == node.parent_branch ? 0 : labels_[branch].value_or(0);
      }
      labels_[node.parent_branch] = label;
    }
  }

  std::vector<Node> nodes_;
  BusIndex root_ = 0;
  /// Each comes after its parent.
  std::vector<BusIndex> buses_;
  /// By branch. Only a tree branch has a lower bus.
  std::vector<std::optional<std::uint64_t>> labels_;
  std::vector<std::optional<BusIndex>> lower_buses_;
};

}  // namespace

std::vector<LoadCut> list_cuts(const GridModel& model, const PowerFlow& power_flow) {
  const SpanningTree tree(model, power_flow);
  std::vector<LoadCut> cuts;
  const auto add_cut = [&](const ContingencySet& lines) {
    cuts.push_back(tree.describe_cut(model, lines));
  };
  // The earlier lines that are no cut by themselves.
  std::unordered_multimap<std::uint64_t, ContingencyId> lines;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    const auto label = contingency.kind == ContingencyKind::line
                           ? tree.get_label(contingency.element)
                           : std::nullopt;
    if (!label) {
      continue;
    }
    if (*label == 0) {
      add_cut({id});
      continue;
    }
    for (const auto& [second_label, second] : lines) {
      if (second_label == *label) {
        add_cut({id, second});
      }
      for (auto [third, end] = lines.equal_range(*label ^ second_label); third != end; ++third) {
        if (third->second < second) {
          add_cut({id, second, third->second});
        }
      }
    }
    lines.emplace(*label, id);
  }
  return cuts;
}

std::vector<LoadCut> list_load_cuts(const GridModel& model, std::span<const LoadCut> cuts,
                                    const FlowSolution& solution) {
  std::vector<LoadCut> load_cuts;
  for (const LoadCut& cut : cuts) {
    double import_mw = 0;
    for (const ContingencyId id : cut.lines) {
      const std::uint32_t branch = model.contingencies[id].element;
      import_mw +=
          (cut.is_inside[model.branches[branch].to_bus] ? 1 : -1) * solution.branch_flow_mw[branch];
    }
    if (import_mw > 0) {
      load_cuts.push_back({cut.lines, import_mw, cut.is_inside});
    }
  }
  return load_cuts;
}

}  // namespace ras
