#include "arming/combinations.hpp"

#include <numeric>

#include "arming/parallel_for.hpp"

namespace ras {
namespace {

/// A triple is coupled if two of its members are among this many nearest to the third.
constexpr std::size_t neighbor_count = 16;
/// The flow changes below this fraction of a branch's limit play no part in nearness.
constexpr float min_influence = 0.02F;
constexpr std::size_t cases_per_task = 256;

void verify_cases(DraftTable& table, const std::vector<ContingencySet>& cases,
                  std::size_t thread_count, VerificationResults& results) {
  std::vector<VerificationResults> tasks((cases.size() + cases_per_task - 1) / cases_per_task);
  run_parallel_for(tasks.size(), thread_count, [&](std::size_t task) {
    CaseVerifier verifier(table);
    const std::size_t end = std::min(cases.size(), (task + 1) * cases_per_task);
    for (std::size_t index = task * cases_per_task; index < end; ++index) {
      verifier.verify_case(cases[index], tasks[task]);
    }
  });
  for (const VerificationResults& task : tasks) {
    for (const Amendment& amendment : task.amendments) {
      table.add_amendment(amendment);
    }
    results.insecure_cases.insert(results.insecure_cases.end(), task.insecure_cases.begin(),
                                  task.insecure_cases.end());
  }
  results.case_count += cases.size();
}

std::vector<ContingencySet> list_pairs(const std::vector<ContingencyId>& participants) {
  std::vector<ContingencySet> pairs;
  for (auto first = participants.begin(); first != participants.end(); ++first) {
    for (auto second = first + 1; second != participants.end(); ++second) {
      pairs.push_back({*first, *second});
    }
  }
  return pairs;
}

/// For two contingencies, the sum over the branches of the product of their flow changes.
Eigen::MatrixXf compute_nearness(const DraftTable& table) {
  const OutageModel& outages = table.get_outages();
  const auto level = static_cast<std::uint32_t>(outages.get_levels().size() - 1);
  const FlowVector no_shed = outages.make_zero_vector();
  FlowVector base;
  FlowVector flows;
  Outage(outages, {}).compute_flows(level, no_shed, base);
  std::vector<std::vector<std::pair<ContingencyId, float>>> influences(base.size());
  for (const ContingencyId contingency : table.get_participants()) {
    Outage(outages, {contingency}).compute_flows(level, no_shed, flows);
    for (Eigen::Index row = 0; row < base.size(); ++row) {
      if (const float change = std::abs(flows[row] - base[row]); change > min_influence) {
        influences[row].emplace_back(contingency, change);
      }
    }
  }
  const Eigen::Index count = std::ssize(table.get_singles());
  Eigen::MatrixXf nearness = Eigen::MatrixXf::Zero(count, count);
  for (const auto& row : influences) {
    for (const auto& [first, first_change] : row) {
      for (const auto& [second, second_change] : row) {
        nearness(second, first) += first_change * second_change;
      }
    }
  }
  return nearness;
}

/// Leaves out the triples that contain an insecure pair; insecure_cases is sorted.
std::vector<ContingencySet> list_coupled_triples(
    const DraftTable& table, const std::vector<ContingencySet>& insecure_cases) {
  const auto is_secure = [&](ContingencyId first, ContingencyId second) {
    return !std::ranges::binary_search(insecure_cases, ContingencySet{first, second});
  };
  const Eigen::MatrixXf nearness = compute_nearness(table);
  std::vector<ContingencySet> triples;
  for (const ContingencyId center : table.get_participants()) {
    std::vector<ContingencyId> neighbors = table.get_participants();
    std::erase_if(neighbors, [&](ContingencyId other) {
      return other == center || !is_secure(center, other);
    });
    const auto end =
        neighbors.begin() + std::min<std::ptrdiff_t>(std::ssize(neighbors), neighbor_count);
    std::ranges::partial_sort(neighbors, end, {}, [&](ContingencyId other) {
      return std::pair(-nearness(other, center), other);
    });
    for (auto first = neighbors.begin(); first != end; ++first) {
      for (auto second = first + 1; second != end; ++second) {
        if (is_secure(*first, *second)) {
          triples.push_back({center, *first, *second});
        }
      }
    }
  }
  std::ranges::sort(triples);
  triples.erase(std::ranges::unique(triples).begin(), triples.end());
  return triples;
}

}  // namespace

void secure_combinations(DraftTable& table, std::size_t thread_count,
                         VerificationResults& results) {
  verify_cases(table, list_pairs(table.get_participants()), thread_count, results);
  verify_cases(table, list_coupled_triples(table, results.insecure_cases), thread_count, results);
}

}  // namespace ras
