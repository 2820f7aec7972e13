#include "arming/triple_screen.hpp"

#include <numeric>

#include "arming/parallel_for.hpp"
#include "arming/sort_unique.hpp"

namespace ras {
namespace {

/// The change of a contingency that is no participant, or is a member of the pair already.
constexpr float excluded = -1e6F;
/// The allowance for the third-order term, as a multiple of the median interaction magnitude.
constexpr float error_factor = 2;

/// Searches one monitored flow at a time.
class FlowSearch {
 public:
  FlowSearch(Eigen::Index contingency_count, std::size_t max_third_count, std::size_t max_count)
      : matrix_(Eigen::MatrixXf::Zero(contingency_count, contingency_count)),
        max_third_count_(max_third_count),
        max_count_(max_count) {}

  /// The triples that add more than headroom in one direction, for which changes is signed already.
  std::vector<ContingencySet> find_triples(float direction, float headroom,
                                           const Eigen::VectorXf& changes,
                                           std::span<const Interaction> interactions) {
    // A triple with an interaction is found from the pair that has the largest in magnitude.
    const float max_change = changes.maxCoeff();
    std::vector<ContingencySet> pairs = list_largest_pairs(headroom, changes);
    for (const auto& [flow_index, first, second, value] : interactions) {
      const float max_interaction_sum = direction * value + (2 + error_factor) * std::abs(value);
      if (changes[first] + changes[second] + max_change + max_interaction_sum > headroom) {
        pairs.push_back({first, second});
      }
    }
    std::vector<ContingencySet> triples;
    if (pairs.empty()) {
      return triples;
    }
    store_interactions(interactions, direction);
    for (auto pair = pairs.begin(); pair != pairs.end() && triples.size() <= 3 * max_count_;
         ++pair) {
      add_thirds((*pair)[0], (*pair)[1], headroom, changes, triples);
    }
    store_interactions(interactions, 0);
    sort_unique(triples);
    return triples;
  }

 private:
  /// The pairs that can be the two largest changes of a triple that has no interaction.
  static std::vector<ContingencySet> list_largest_pairs(float headroom,
                                                        const Eigen::VectorXf& changes) {
    const float max_change = changes.maxCoeff();
    std::vector<ContingencyId> ids;
    for (ContingencyId id = 0; id < changes.size(); ++id) {
      if (max_change + 2 * changes[id] > headroom) {
        ids.push_back(id);
      }
    }
    std::ranges::sort(ids, std::greater{}, [&](ContingencyId id) { return changes[id]; });
    std::vector<ContingencySet> pairs;
    for (auto first = ids.begin(); first != ids.end(); ++first) {
      for (auto second = first + 1;
           second != ids.end() && changes[*first] + 2 * changes[*second] > headroom; ++second) {
        pairs.push_back({*first, *second});
      }
    }
    return pairs;
  }

  void add_thirds(ContingencyId first, ContingencyId second, float headroom,
                  const Eigen::VectorXf& changes, std::vector<ContingencySet>& triples) {
    const float slack = headroom - changes[first] - changes[second] - matrix_(first, second);
    const auto with_first = matrix_.col(first).array();
    const auto with_second = matrix_.col(second).array();
    const auto median_magnitudes = with_first.abs()
                                       .max(with_second.abs())
                                       .min(std::abs(matrix_(first, second)))
                                       .max(with_first.abs().min(with_second.abs()));
    additions_ = changes.array() + with_first + with_second + error_factor * median_magnitudes;
    additions_[first] = additions_[second] = excluded;
    if (additions_.maxCoeff() <= slack) {
      return;
    }
    const std::size_t size = triples.size();
    for (ContingencyId third = 0; third < changes.size(); ++third) {
      if (additions_[third] > slack) {
        triples.push_back({first, second, third});
      }
    }
    if (triples.size() - size > max_third_count_) {
      triples.resize(size);
      triples.push_back({first, second});
    }
  }

  void store_interactions(std::span<const Interaction> interactions, float factor) {
    for (const auto& [flow_index, first, second, value] : interactions) {
      matrix_(first, second) = matrix_(second, first) = factor * value;
    }
  }

  /// The interactions of the flow that is being searched; otherwise 0.
  Eigen::MatrixXf matrix_;
  /// Scratch space: what each third contingency adds to the flow of one pair.
  Eigen::ArrayXf additions_;
  std::size_t max_third_count_;
  std::size_t max_count_;
};

}  // namespace

void extract_interactions(const OutageModel& outages, const std::vector<SingleEntry>& singles,
                          const ContingencySet& pair, FlowVector& flows,
                          std::vector<Interaction>& interactions) {
  constexpr Eigen::Index block_size = 32;
  flows += outages.get_base_flows() - singles[pair[0]].flows - singles[pair[1]].flows;
  for (Eigen::Index begin = 0; begin < flows.size(); begin += block_size) {
    const Eigen::Index end = std::min(begin + block_size, flows.size());
    if (end - begin == block_size &&
        flows.segment<block_size>(begin).cwiseAbs().maxCoeff() <= min_interaction) {
      continue;
    }
    for (Eigen::Index index = begin; index < end; ++index) {
      if (std::abs(flows[index]) > min_interaction) {
        interactions.push_back({static_cast<std::uint32_t>(index), pair[0], pair[1], flows[index]});
      }
    }
  }
}

void TripleScreen::add_interactions(const std::vector<Interaction>& interactions) {
  for (const Interaction& interaction : interactions) {
    interactions_[interaction.flow_index].push_back(interaction);
  }
}

std::vector<ContingencySet> TripleScreen::predict_overloads(std::size_t max_count,
                                                            std::size_t thread_count) const {
  for (const std::size_t max_third_count : {singles_.size(), singles_.size() / 8}) {
    if (auto cases = search_flows(max_third_count, max_count, thread_count)) {
      return std::move(*cases);
    }
  }
  return *search_flows(0, SIZE_MAX / 4, thread_count);
}

std::optional<std::vector<ContingencySet>> TripleScreen::search_flows(
    std::size_t max_third_count, std::size_t max_count, std::size_t thread_count) const {
  const FlowVector& base = outages_.get_base_flows();
  const std::size_t task_count = std::min(thread_count, interactions_.size());
  std::vector<std::vector<ContingencySet>> task_triples(task_count);
  std::atomic<std::uint32_t> next_index = 0;
  std::atomic<std::size_t> found_count = 0;
  run_parallel_for(task_count, thread_count, [&](std::size_t task) {
    FlowSearch search(std::ssize(singles_), max_third_count, max_count);
    Eigen::VectorXf changes = Eigen::VectorXf::Constant(std::ssize(singles_), excluded);
    for (std::uint32_t index = next_index++; index < base.size() && found_count <= max_count;
         index = next_index++) {
      for (const float direction : {1.0F, -1.0F}) {
        for (const ContingencyId id : participants_) {
          changes[id] = direction * (singles_[id].flows[index] - base[index]);
        }
        const float headroom = 1 - direction * base[index];
        const auto triples =
            search.find_triples(direction, headroom, changes, interactions_[index]);
        found_count += triples.size();
        task_triples[task].insert(task_triples[task].end(), triples.begin(), triples.end());
      }
    }
  });
  if (found_count > max_count) {
    return std::nullopt;
  }
  return merge_unique(task_triples);
}

}  // namespace ras
