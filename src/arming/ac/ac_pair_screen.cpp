#include "arming/ac/ac_pair_screen.hpp"

#include <ranges>

#include "arming/sort_unique.hpp"

namespace ras {
namespace {

/// For each single, the pairs that each score selects. A small grid counts as min_single_count.
constexpr double overlap_pairs_per_single = 1.5;
constexpr double loading_pairs_per_single = 1.5;
constexpr double voltage_pairs_per_single = 0.4;
constexpr std::size_t min_single_count = 30;
/// A pair is scored only on the branches whose flow both members change by this share of the limit.
constexpr float min_flow_change = 0.01F;

using Scores = std::vector<std::pair<float, ContingencySet>>;

Eigen::VectorXcf list_flows(const AcStudy& study, const AcSolution& solution) {
  return Eigen::VectorXcf::NullaryExpr(std::ssize(solution.flows_mva), [&](Eigen::Index branch) {
    return std::complex<float>(solution.flows_mva[branch][0] / study.get_limit_mva(branch));
  });
}

void append_highest(Scores scores, double count, std::vector<ContingencySet>& pairs) {
  std::erase_if(scores, [](const auto& score) { return score.first <= 0; });
  std::ranges::sort(scores, std::greater{});
  std::ranges::copy(scores | std::views::take(std::lround(count)) | std::views::values,
                    std::back_inserter(pairs));
}

}  // namespace

AcPairScreen::AcPairScreen(const AcStudy& study)
    : study_(study), intact_flows_(list_flows(study, *study.get_intact())) {
  const GridModel& model = study.get_model();
  flow_changes_.setZero(std::ssize(model.branches), std::ssize(model.contingencies));
  voltage_drops_pu_.setZero(std::ssize(model.buses), std::ssize(model.contingencies));
}

void AcPairScreen::set_single(ContingencyId id, const AcCase& ac_case) {
  if (!ac_case.solution) {
    return;
  }
  flow_changes_.col(id) = list_flows(study_, *ac_case.solution) - intact_flows_;
  for (BusIndex bus = 0; bus < voltage_drops_pu_.rows(); ++bus) {
    const double voltage_pu = ac_case.solution->get_voltage_pu(bus);
    voltage_drops_pu_(bus, id) =
        voltage_pu > 0 ? float(std::max(0.0, study_.get_intact()->get_voltage_pu(bus) - voltage_pu))
                       : 0;
  }
}

std::vector<ContingencySet> AcPairScreen::list_suspects(
    std::span<const ContingencyId> singles) const {
  const Eigen::MatrixXf changes = flow_changes_.cwiseAbs2().cwiseSqrt();
  Scores overlaps;
  Scores loadings;
  Scores voltages;
  for (auto first = singles.begin(); first != singles.end(); ++first) {
    std::vector<Eigen::Index> branches;
    std::ranges::copy_if(
        std::views::iota(Eigen::Index{0}, changes.rows()), std::back_inserter(branches),
        [&](Eigen::Index branch) { return changes(branch, *first) > min_flow_change; });
    for (auto second = first + 1; second != singles.end(); ++second) {
      float overlap = 0;
      float loading = 0;
      for (const Eigen::Index branch : branches) {
        if (changes(branch, *second) > min_flow_change) {
          overlap = std::max(overlap, std::min(changes(branch, *first), changes(branch, *second)));
          loading =
              std::max(loading, std::norm(intact_flows_[branch] + flow_changes_(branch, *first) +
                                          flow_changes_(branch, *second)));
        }
      }
      const ContingencySet pair = {*first, *second};
      overlaps.emplace_back(overlap, pair);
      loadings.emplace_back(loading, pair);
      voltages.emplace_back(voltage_drops_pu_.col(*first).dot(voltage_drops_pu_.col(*second)),
                            pair);
    }
  }
  const auto count = static_cast<double>(std::max(singles.size(), min_single_count));
  std::vector<ContingencySet> pairs;
  append_highest(std::move(overlaps), overlap_pairs_per_single * count, pairs);
  append_highest(std::move(loadings), loading_pairs_per_single * count, pairs);
  append_highest(std::move(voltages), voltage_pairs_per_single * count, pairs);
  sort_unique(pairs);
  return pairs;
}

}  // namespace ras
