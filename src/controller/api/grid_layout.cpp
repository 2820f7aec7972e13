// Sparse stress minimization by stochastic gradient descent. It minimizes the sum of
// (distance on the map - hops)^2 / hops^2 over each substation's nearest ones and a few pivots,
// each of which stands for the substations around it.

#include "controller/api/grid_layout.hpp"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

namespace ras::api {
namespace {

constexpr std::size_t max_pivot_count = 40;
constexpr std::size_t nearest_count = 24;
constexpr int iteration_count = 20;
constexpr double final_step_size = 0.05;
constexpr std::uint32_t unreached = UINT32_MAX;

using Adjacency = std::vector<std::vector<SubstationId>>;

/// Moves one substation towards its distance from another.
struct StressTerm {
  SubstationId moved = 0;
  SubstationId other = 0;
  float hop_count = 0;
  float weight = 0;
};

/// Breadth first, from source and without it. hop_counts must be unreached throughout, and is set
/// for source and the result.
std::vector<SubstationId> visit_nearest(const Adjacency& adjacency, SubstationId source,
                                        std::size_t max_count,
                                        std::vector<std::uint32_t>& hop_counts) {
  std::vector<SubstationId> visited{source};
  hop_counts[source] = 0;
  for (std::size_t next = 0; next < visited.size() && visited.size() <= max_count; ++next) {
    for (const SubstationId neighbour : adjacency[visited[next]]) {
      if (hop_counts[neighbour] == unreached && visited.size() <= max_count) {
        hop_counts[neighbour] = hop_counts[visited[next]] + 1;
        visited.push_back(neighbour);
      }
    }
  }
  visited.erase(visited.begin());
  return visited;
}

/// Joins each separate part to the largest, so that it is drawn beside that.
Adjacency list_neighbours(const GridModel& model) {
  Adjacency adjacency(model.substations.size());
  const auto connect = [&](SubstationId first, SubstationId second) {
    if (first != second) {
      adjacency[first].push_back(second);
      adjacency[second].push_back(first);
    }
  };
  for (const Branch& branch : model.branches) {
    connect(model.buses[branch.from_bus].substation, model.buses[branch.to_bus].substation);
  }
  std::vector<std::uint32_t> hop_counts(adjacency.size(), unreached);
  std::vector<SubstationId> roots;
  std::vector<SubstationId> largest;
  for (SubstationId id = 0; id < adjacency.size(); ++id) {
    if (hop_counts[id] == unreached) {
      roots.push_back(id);
      std::vector<SubstationId> part = visit_nearest(adjacency, id, SIZE_MAX, hop_counts);
      part.insert(part.begin(), id);
      if (part.size() > largest.size()) {
        largest = std::move(part);
      }
    }
  }
  for (const SubstationId root : roots) {
    if (root != largest.front()) {
      connect(root, largest.back());
    }
  }
  return adjacency;
}

void add_near_terms(const Adjacency& adjacency, std::vector<StressTerm>& terms) {
  std::vector<std::uint32_t> hop_counts(adjacency.size(), unreached);
  for (SubstationId id = 0; id < adjacency.size(); ++id) {
    for (const SubstationId other : visit_nearest(adjacency, id, nearest_count, hop_counts)) {
      const auto hop_count = static_cast<float>(std::exchange(hop_counts[other], unreached));
      terms.push_back({id, other, hop_count, 1 / (hop_count * hop_count)});
    }
    hop_counts[id] = unreached;
  }
}

/// Each pivot is the furthest substation from the earlier ones. Returns the hops from each.
std::vector<std::vector<std::uint32_t>> add_pivot_terms(const Adjacency& adjacency,
                                                        std::vector<StressTerm>& terms) {
  const std::size_t pivot_count = std::min(max_pivot_count, adjacency.size());
  const auto region_size = static_cast<float>(adjacency.size()) / static_cast<float>(pivot_count);
  std::vector<std::vector<std::uint32_t>> pivot_hops;
  std::vector<std::uint32_t> nearest_hops(adjacency.size(), unreached);
  while (pivot_hops.size() < pivot_count) {
    const auto pivot =
        static_cast<SubstationId>(std::ranges::max_element(nearest_hops) - nearest_hops.begin());
    std::vector<std::uint32_t>& hop_counts = pivot_hops.emplace_back(adjacency.size(), unreached);
    for (const SubstationId id : visit_nearest(adjacency, pivot, SIZE_MAX, hop_counts)) {
      const auto hop_count = static_cast<float>(hop_counts[id]);
      // A near pivot stands for fewer substations than its region has.
      const float count = std::min(region_size, hop_count * hop_count);
      terms.push_back({id, pivot, hop_count, count / (hop_count * hop_count)});
    }
    std::ranges::transform(nearest_hops, hop_counts, nearest_hops.begin(),
                           [](auto first, auto second) { return std::min(first, second); });
  }
  return pivot_hops;
}

}  // namespace

std::vector<MapPosition> compute_grid_layout(const GridModel& model) {
  std::vector<MapPosition> positions(model.substations.size());
  if (positions.size() < 2) {
    return positions;
  }
  const Adjacency adjacency = list_neighbours(model);
  std::vector<StressTerm> terms;
  add_near_terms(adjacency, terms);
  const auto pivot_hops = add_pivot_terms(adjacency, terms);

  // The seed is fixed, so that every controller draws the same map.
  std::minstd_rand random(1);  // NOLINT(bugprone-random-generator-seed)
  std::uniform_real_distribution<double> draw_offset(0, 1);
  for (std::size_t id = 0; id < positions.size(); ++id) {
    const auto get_hops = [&](std::size_t pivot) {
      return static_cast<double>(pivot_hops[(pivot + 1) % pivot_hops.size()][id]);
    };
    positions[id] = {(get_hops(0) - get_hops(1)) / 2 + draw_offset(random),
                     (get_hops(2) - get_hops(3)) / 2 + draw_offset(random)};
  }
  std::ranges::shuffle(terms, random);
  const double first_step_size = 1 / std::ranges::min(terms, {}, &StressTerm::weight).weight;
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    const double step_size = first_step_size * std::pow(final_step_size / first_step_size,
                                                        iteration / (iteration_count - 1.0));
    for (const StressTerm& term : terms) {
      MapPosition& moved = positions[term.moved];
      const double x = moved.x - positions[term.other].x;
      const double y = moved.y - positions[term.other].y;
      const double distance = std::max(std::sqrt(x * x + y * y), 1e-9);
      const double share =
          std::min(1.0, step_size * term.weight) * (distance - term.hop_count) / (2 * distance);
      moved = {moved.x - share * x, moved.y - share * y};
    }
  }
  return positions;
}

}  // namespace ras::api
