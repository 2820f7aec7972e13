#include "arming/analysis/coupled_triples.hpp"

#include <Eigen/SparseCore>

#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// For each measure.
constexpr std::ptrdiff_t neighbor_count = 11;
constexpr std::size_t supply_contingency_count = 24;
/// Smaller flow changes are ignored. As a fraction of the contingency's largest.
constexpr float min_influence = 0.002F;
constexpr float min_cosine = 0.01F;
/// Elements that are further apart count as this far.
constexpr int max_hop_count = 12;

/// Column c has the magnitudes of the flow changes of contingency c, scaled to unit length.
Eigen::SparseMatrix<float> compute_influences(const OutageModel& outages,
                                              Eigen::Index contingency_count) {
  const FlowVector no_shed = outages.make_zero_vector();
  Eigen::SparseMatrix<float> influences(outages.get_base_flows().size(), contingency_count);
  FlowVector flows;
  for (ContingencyId id = 0; id < contingency_count; ++id) {
    Outage(outages, {id}).compute_flows(no_shed, flows);
    flows = (flows - outages.get_base_flows()).cwiseAbs();
    flows = (flows.array() > min_influence * flows.lpNorm<Eigen::Infinity>()).select(flows, 0);
    influences.col(id) = flows.normalized().sparseView();
  }
  return influences;
}

std::array<BusIndex, 2> get_ends(const GridModel& model, ContingencyId id) {
  const std::uint32_t element = model.contingencies[id].element;
  return model.contingencies[id].kind == ContingencyKind::line
             ? std::array{model.branches[element].from_bus, model.branches[element].to_bus}
             : std::array{model.generators[element].bus, model.generators[element].bus};
}

/// By bus: the number of branches to the nearer of the origins.
std::vector<int> count_hops(const std::vector<std::vector<BusIndex>>& adjacent_buses,
                            const std::array<BusIndex, 2>& origins) {
  std::vector<int> hop_counts(adjacent_buses.size(), max_hop_count);
  std::vector<BusIndex> queue(origins.begin(), origins.end());
  hop_counts[origins[0]] = hop_counts[origins[1]] = 0;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const int hop_count = hop_counts[queue[index]] + 1;
    for (const BusIndex bus : adjacent_buses[queue[index]]) {
      if (hop_counts[bus] > hop_count) {
        hop_counts[bus] = hop_count;
        queue.push_back(bus);
      }
    }
  }
  return hop_counts;
}

/// get_distance returns nullopt for a contingency that is no neighbor.
void add_nearest_triples(ContingencyId center, const std::vector<ContingencyId>& participants,
                         const auto& get_distance, std::vector<ContingencySet>& triples) {
  std::vector<std::pair<float, ContingencyId>> neighbors;
  neighbors.reserve(participants.size());
  for (const ContingencyId other : participants) {
    if (const auto distance = other == center ? std::nullopt : get_distance(other)) {
      neighbors.emplace_back(*distance, other);
    }
  }
  const auto end = neighbors.begin() + std::min(std::ssize(neighbors), neighbor_count);
  std::ranges::partial_sort(neighbors, end);
  for (auto first = neighbors.begin(); first != end; ++first) {
    for (auto second = first + 1; second != end; ++second) {
      triples.push_back({center, first->second, second->second});
    }
  }
}

}  // namespace

std::vector<ContingencySet> list_close_triples(const GridModel& model, const OutageModel& outages,
                                               const std::vector<ContingencyId>& participants,
                                               std::size_t thread_count) {
  const Eigen::SparseMatrix<float> influences =
      compute_influences(outages, std::ssize(model.contingencies));
  std::vector<std::vector<BusIndex>> adjacent_buses(model.buses.size());
  for (const Branch& branch : model.branches) {
    adjacent_buses[branch.from_bus].push_back(branch.to_bus);
    adjacent_buses[branch.to_bus].push_back(branch.from_bus);
  }
  std::vector<std::vector<ContingencySet>> center_triples(participants.size());
  run_parallel_for(participants.size(), thread_count, [&](std::size_t index) {
    const ContingencyId center = participants[index];
    const FlowVector influence = influences.col(center);
    const auto get_dissimilarity = [&](ContingencyId id) {
      const float cosine = influences.col(id).dot(influence);
      return cosine < min_cosine ? std::nullopt : std::optional(-cosine);
    };
    add_nearest_triples(center, participants, get_dissimilarity, center_triples[index]);

    const std::vector<int> hop_counts = count_hops(adjacent_buses, get_ends(model, center));
    const auto get_hop_distance = [&](ContingencyId id) {
      const auto [from_bus, to_bus] = get_ends(model, id);
      return std::optional<float>(hop_counts[from_bus] + hop_counts[to_bus]);
    };
    add_nearest_triples(center, participants, get_hop_distance, center_triples[index]);
  });
  return merge_unique(center_triples);
}

std::vector<ContingencySet> list_supply_triples(const CommonSection& common,
                                                std::vector<ContingencyId> participants) {
  const auto get_loss = [&](ContingencyId id) -> std::uint64_t {
    return common.contingencies[id].loss;
  };
  std::erase_if(participants, [&](ContingencyId id) { return get_loss(id) == 0; });
  std::ranges::stable_sort(participants, std::greater{}, get_loss);
  participants.resize(std::min(participants.size(), supply_contingency_count));
  std::vector<ContingencySet> triples;
  for (auto first = participants.begin(); first != participants.end(); ++first) {
    for (auto second = first + 1; second != participants.end(); ++second) {
      for (auto third = second + 1; third != participants.end(); ++third) {
        if (get_loss(*first) + get_loss(*second) + get_loss(*third) > common.balance_headroom) {
          triples.push_back({*first, *second, *third});
        }
      }
    }
  }
  return triples;
}

std::vector<ContingencySet> list_named_triples(const GridModel& model) {
  std::vector<ContingencySet> triples;
  for (const auto& [name, members] : model.groups) {
    for (std::size_t first = 0; first < members.size(); ++first) {
      for (std::size_t second = 0; second < first; ++second) {
        for (std::size_t third = 0; third < second; ++third) {
          triples.push_back({members[first], members[second], members[third]});
        }
      }
    }
  }
  sort_unique(triples);
  return triples;
}

}  // namespace ras
