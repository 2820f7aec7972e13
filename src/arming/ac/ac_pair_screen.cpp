#include "arming/ac/ac_pair_screen.hpp"

#include <ranges>

#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// A pair is a suspect if one of its scores exceeds the minimum, and is among the highest for the
/// number of singles. A small grid counts as min_single_count.
constexpr float min_loading = 0.995F;
constexpr double loading_pairs_per_single = 30;
constexpr float min_overlap = 0.01F;
constexpr double overlap_pairs_per_single = 1.5;
constexpr float min_voltage_drop = 0.7F;
constexpr double voltage_pairs_per_single = 3;
constexpr std::size_t min_single_count = 30;
/// The interaction of two members is taken as these multiples of the smaller one's change.
constexpr float flow_interaction = 1;
constexpr float voltage_interaction = 2;

using Scores = std::vector<std::pair<float, ContingencySet>>;

Eigen::VectorXcf list_flows(const AcStudy& study, const AcSolution& solution) {
  return Eigen::VectorXcf::NullaryExpr(2 * std::ssize(solution.flows_mva), [&](Eigen::Index row) {
    return std::complex<float>(solution.flows_mva[row / 2][row % 2] / study.get_limit_mva(row / 2));
  });
}

/// std::abs guards against overflow, at several times the cost.
float compute_magnitude(std::complex<float> value) {
  return std::sqrt(std::norm(value));
}

void append_highest(const std::vector<Scores>& parts, double count,
                    std::vector<ContingencySet>& pairs) {
  Scores scores;
  std::ranges::for_each(parts, [&](const Scores& part) { append(scores, part); });
  const std::ptrdiff_t size = std::min(std::ssize(scores), std::lround(count));
  std::ranges::nth_element(scores, scores.begin() + size, std::greater{});
  std::ranges::copy(scores | std::views::take(size) | std::views::values,
                    std::back_inserter(pairs));
}

}  // namespace

AcPairScreen::AcPairScreen(const AcStudy& study)
    : study_(study), intact_flows_(list_flows(study, *study.get_intact())) {
  const GridModel& model = study.get_model();
  flow_changes_.setZero(intact_flows_.size(), std::ssize(model.contingencies));
  voltage_drops_.setZero(std::ssize(model.buses), std::ssize(model.contingencies));
}

void AcPairScreen::set_single(ContingencyId id, const AcCase& ac_case) {
  if (!ac_case.solution) {
    return;
  }
  flow_changes_.col(id) = list_flows(study_, *ac_case.solution) - intact_flows_;
  for (BusIndex bus = 0; bus < voltage_drops_.rows(); ++bus) {
    const double intact_pu = study_.get_intact()->get_voltage_pu(bus);
    const double voltage_pu = ac_case.solution->get_voltage_pu(bus);
    voltage_drops_(bus, id) =
        voltage_pu > 0 && voltage_pu < intact_pu
            ? float((intact_pu - voltage_pu) / (intact_pu - study_.get_limit_pu(bus)))
            : 0;
  }
}

AcPairScreen::ExposedRows AcPairScreen::list_exposed_rows(ContingencyId id) const {
  ExposedRows rows;
  for (Eigen::Index row = 0; row < intact_flows_.size(); ++row) {
    const float change = compute_magnitude(flow_changes_(row, id));
    if (compute_magnitude(intact_flows_[row]) + (2 + flow_interaction) * change > min_loading) {
      rows.flows.push_back(row);
    }
    if (row % 2 == 0 && change > min_overlap) {
      rows.overlaps.push_back(row);
    }
  }
  for (Eigen::Index bus = 0; bus < voltage_drops_.rows(); ++bus) {
    if ((2 + voltage_interaction) * voltage_drops_(bus, id) > min_voltage_drop) {
      rows.voltages.push_back(bus);
    }
  }
  return rows;
}

void AcPairScreen::raise_scores(const ExposedRows& rows, const ContingencySet& pair,
                                PairScores& scores) const {
  const auto first = flow_changes_.col(pair[0]);
  const auto second = flow_changes_.col(pair[1]);
  const auto compute_overlap = [&](Eigen::Index row) {
    return std::sqrt(std::min(std::norm(first[row]), std::norm(second[row])));
  };
  for (const Eigen::Index row : rows.flows) {
    const float loading = compute_magnitude(intact_flows_[row] + first[row] + second[row]);
    scores.loading = std::max(scores.loading, loading + flow_interaction * compute_overlap(row));
  }
  for (const Eigen::Index row : rows.overlaps) {
    scores.overlap = std::max(scores.overlap, compute_overlap(row));
  }
  for (const Eigen::Index bus : rows.voltages) {
    const auto [smaller, larger] =
        std::minmax(voltage_drops_(bus, pair[0]), voltage_drops_(bus, pair[1]));
    scores.voltage = std::max(scores.voltage, larger + (1 + voltage_interaction) * smaller);
  }
}

std::vector<ContingencySet> AcPairScreen::list_suspects(std::span<const ContingencyId> singles,
                                                        std::size_t thread_count) const {
  // Each of the loops pauses while a table is computed.
  std::vector<ExposedRows> exposed(singles.size());
  run_parallel_for(singles.size(), thread_count,
                   [&](std::size_t index) { exposed[index] = list_exposed_rows(singles[index]); });
  std::vector<Scores> loadings(singles.size());
  std::vector<Scores> overlaps(singles.size());
  std::vector<Scores> voltages(singles.size());
  run_parallel_for(singles.size(), thread_count, [&](std::size_t first) {
    for (std::size_t second = first + 1; second < singles.size(); ++second) {
      const ContingencySet pair = {singles[first], singles[second]};
      PairScores scores;
      raise_scores(exposed[first], pair, scores);
      raise_scores(exposed[second], pair, scores);
      if (scores.loading > min_loading) {
        loadings[first].emplace_back(scores.loading, pair);
      }
      if (scores.overlap > min_overlap) {
        overlaps[first].emplace_back(scores.overlap, pair);
      }
      if (scores.voltage > min_voltage_drop) {
        voltages[first].emplace_back(scores.voltage, pair);
      }
    }
  });
  const auto count = static_cast<double>(std::max(singles.size(), min_single_count));
  std::vector<ContingencySet> pairs;
  append_highest(loadings, loading_pairs_per_single * count, pairs);
  append_highest(overlaps, overlap_pairs_per_single * count, pairs);
  append_highest(voltages, voltage_pairs_per_single * count, pairs);
  sort_unique(pairs);
  return pairs;
}

}  // namespace ras
