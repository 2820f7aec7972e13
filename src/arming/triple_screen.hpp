#pragma once

// There are too many triples for a power flow of each. Their flows are predicted instead, from
// those of the singles and pairs, each with its own entry shed:
//
//   flow(a, b, c) = base + change(a) + change(b) + change(c)
//                 + interaction(a, b) + interaction(a, c) + interaction(b, c)
//
// That omits a third-order term. For example, two pairs that both get relief from the same feeders
// count it twice. The term is usually small unless at least two interactions are large, so a
// multiple of the second largest magnitude is added as an allowance. This is no strict bound.
//
// Few interactions are significant, so a search of each branch finds every triple whose prediction
// is an overload without visiting the others.

#include "arming/single_entries.hpp"

namespace ras {

/// Smaller interactions are ignored. As a fraction of the branch's limit.
inline constexpr float min_interaction = 0.01F;

/// How far one flow of a pair differs from the superposition of its singles.
struct Interaction {
  /// Index into a vector of monitored flows.
  std::uint32_t flow_index = 0;
  ContingencyId first = 0;
  ContingencyId second = 0;
  float value = 0;
};

/// Appends the significant interactions of a pair whose flows are given, and overwrites flows.
void extract_interactions(const OutageModel& outages, const std::vector<SingleEntry>& singles,
                          const ContingencySet& pair, FlowVector& flows,
                          std::vector<Interaction>& interactions);

class TripleScreen {
 public:
  /// Every argument must outlive the screen.
  TripleScreen(const OutageModel& outages, const std::vector<SingleEntry>& singles,
               const std::vector<ContingencyId>& participants)
      : outages_(outages),
        singles_(singles),
        participants_(participants),
        interactions_(outages.get_base_flows().size()) {}

  void add_interactions(const std::vector<Interaction>& interactions);

  /// The triples of participants that are predicted to exceed a limit, in ascending order. If
  /// there are more than max_count, a pair stands for its triples wherever it has many.
  std::vector<ContingencySet> predict_overloads(std::size_t max_count,
                                                std::size_t thread_count) const;

 private:
  /// Lists a pair in place of more than max_third_count triples. nullopt beyond max_count sets.
  std::optional<std::vector<ContingencySet>> search_flows(std::size_t max_third_count,
                                                          std::size_t max_count,
                                                          std::size_t thread_count) const;

  const OutageModel& outages_;
  const std::vector<SingleEntry>& singles_;
  const std::vector<ContingencyId>& participants_;
  /// By flow_index.
  std::vector<std::vector<Interaction>> interactions_;
};

}  // namespace ras
