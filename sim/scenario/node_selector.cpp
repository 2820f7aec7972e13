#include "sim/scenario/node_selector.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <random>

#include "grid/retirement.hpp"

namespace ras::sim {
namespace {

using Kind = NodeSelector::Kind;

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

std::optional<double> parse_percent(std::string_view text) {
  if (!text.ends_with('%')) {
    return std::nullopt;
  }
  const auto percent = parse_number<double>(text.substr(0, text.size() - 1));
  return percent && *percent >= 0 && *percent <= 100 ? percent : std::nullopt;
}

const std::map<std::string_view, NodeSelector> named_selectors = {
    {"all", {Kind::all}},
    {"controllers", {Kind::role_share, Role::controller}},
    {"detectors", {Kind::role_share, Role::detector}},
    {"substations", {Kind::role_share, Role::substation}},
    {"detectors:A", {Kind::detector_side, Role::detector, 0}},
    {"detectors:B", {Kind::detector_side, Role::detector, 1}},
    {"leader", {Kind::leader}},
    {"followers", {Kind::followers}},
    {"targets", {Kind::targets}},
    {"down", {Kind::down}},
};

}  // namespace

std::optional<NodeSelector> parse_node_selector(std::string_view text) {
  if (const auto named = named_selectors.find(text); named != named_selectors.end()) {
    return named->second;
  }
  if (const auto node = parse_node_id(text)) {
    return NodeSelector{Kind::node, node->role, node->index};
  }
  const std::size_t colon = text.find(':');
  if (colon == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view name = text.substr(0, colon);
  const std::string_view argument = text.substr(colon + 1);
  if (const auto zone = parse_number<ZoneId>(argument); zone && name == "zone") {
    return NodeSelector{.kind = Kind::zone, .index = *zone};
  }
  const auto named = named_selectors.find(name);
  const auto percent = parse_percent(argument);
  if (named == named_selectors.end() || !percent ||
      (named->second.kind != Kind::role_share && named->second.kind != Kind::targets)) {
    return std::nullopt;
  }
  NodeSelector selector = named->second;
  selector.percent = *percent;
  return selector;
}

std::vector<std::string> list_node_names(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), [](NodeId node) { return to_string(node); });
  return names;
}

std::vector<std::uint32_t> choose_share(std::size_t count, double percent, std::uint64_t seed) {
  std::vector<std::uint32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::shuffle(indices, std::mt19937_64(seed));
  const auto share =
      static_cast<std::size_t>(std::llround(static_cast<double>(count) * percent / 100));
  indices.resize(std::min(count, std::max<std::size_t>(share, percent > 0 ? 1 : 0)));
  std::ranges::sort(indices);
  return indices;
}

std::uint32_t NodeResolver::get_count(Role role) const {
  if (role == Role::controller) {
    return controller_count_;
  }
  return role == Role::detector ? 2 * grid_.detector_sites.size() : grid_.substations.size();
}

bool NodeResolver::is_selected(const NodeSelector& selector, NodeId node,
                               const SelectorState& state) const {
  switch (selector.kind) {
    case Kind::node:
      return node == NodeId{selector.role, selector.index};
    case Kind::detector_side:
      return node.role == Role::detector && node.index % 2 == selector.index;
    case Kind::zone: {
      if (node.role == Role::controller) {
        return false;
      }
      const SubstationId site =
          node.role == Role::detector ? grid_.detector_sites[node.index / 2] : node.index;
      return grid_.substations[site].zone == selector.index;
    }
    case Kind::leader:
      return node.role == Role::controller && node.index == state.leader;
    case Kind::followers:
      return node.role == Role::controller && node.index != state.leader;
    case Kind::down:
      return state.down_nodes.contains(node);
    default:
      return selector.kind == Kind::all;
  }
}

void NodeResolver::add_nodes(const NodeSelector& selector, const SelectorState& state,
                             std::set<NodeId>& nodes) const {
  if (selector.kind == Kind::role_share) {
    const std::uint64_t seed = seed_ + static_cast<std::uint64_t>(selector.role);
    for (const auto index : choose_share(get_count(selector.role), selector.percent, seed)) {
      nodes.insert({selector.role, index});
    }
  } else if (selector.kind == Kind::targets) {
    const std::vector targets(state.target_substations.begin(), state.target_substations.end());
    for (const auto index : choose_share(targets.size(), selector.percent, seed_)) {
      nodes.insert({Role::substation, targets[index]});
    }
  } else {
    for (const Role role : {Role::controller, Role::detector, Role::substation}) {
      for (NodeId node{role, 0}; node.index < get_count(role); ++node.index) {
        if (is_selected(selector, node, state)) {
          nodes.insert(node);
        }
      }
    }
  }
}

std::vector<NodeId> NodeResolver::resolve_nodes(const NodeSelectors& selectors,
                                                const SelectorState& state) const {
  std::set<NodeId> nodes;
  for (const NodeSelector& selector : selectors) {
    add_nodes(selector, state, nodes);
  }
  std::erase_if(nodes, [&](NodeId node) { return is_retired(grid_, node); });
  return {nodes.begin(), nodes.end()};
}

}  // namespace ras::sim
