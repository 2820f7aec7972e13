#include "arming/case_verifier.hpp"

namespace ras {
namespace {

constexpr int max_list_step_count = 8;
/// A combination is alarmed if securing it costs more than this for each MW of overload.
constexpr double max_cost = 25;

}  // namespace

CaseVerifier::CaseVerifier(const DraftTable& table)
    : table_(table), entry_(table.make_case_entry()) {}

bool CaseVerifier::is_balance_covered(const ContingencySet& contingencies) const {
  const CommonSection& common = table_.get_common();
  const ShedOrder& order = table_.get_order();
  double deficit_mw = -order.unit_mw * common.balance_headroom;
  double credited_mw = 0;
  for (const ContingencyId contingency : contingencies) {
    deficit_mw += order.unit_mw * common.contingencies[contingency].loss;
    credited_mw = std::max(credited_mw, table_.get_singles()[contingency].credited_mw);
  }
  return deficit_mw <= order.available_mw + credited_mw;
}

bool CaseVerifier::verify_case(const ContingencySet& contingencies, VerificationResults& results) {
  ++results.case_count;
  const OutageModel& outages = table_.get_outages();
  const Outage outage(outages, contingencies);
  bool is_secure = !outage.splits_grid() && is_balance_covered(contingencies);
  if (is_secure) {
    table_.compute_entry(contingencies, entry_);
    if (const auto overload = outage.find_overload(entry_.shed.effect, flows_)) {
      Amendment amendment{contingencies};
      is_secure = contingencies.size() > 1 && (deepen_relief_lists(outage, *overload, amendment) ||
                                               add_explicit_entry(outage, amendment));
      if (is_secure) {
        results.amendments.push_back(std::move(amendment));
      } else if (!outages.has_unit_gains()) {
        table_.compute_entry(contingencies, entry_);
      }
    }
    // The gains size the shed, but the real flows decide whether it is secure.
    if (!outages.has_unit_gains()) {
      is_secure = !Outage(outages, contingencies, false).find_overload(entry_.shed.effect, flows_);
    }
  }
  if (!is_secure) {
    results.insecure_cases.push_back(contingencies);
  }
  return is_secure;
}

bool CaseVerifier::deepen_relief_lists(const Outage& outage, Loading overload,
                                       Amendment& amendment) {
  const ShedOrder& order = table_.get_order();
  for (int step = 0; step < max_list_step_count; ++step) {
    const std::uint32_t index = table_.find_relief_list(overload);
    const DraftConstraint& list = table_.get_constraints()[index];
    const Outage::Sensitivity sensitivity = outage.make_sensitivity(overload);
    double excess_mw = sensitivity.get_excess_mw(entry_.shed.effect);
    std::size_t depth = 0;
    for (; depth < list.ranks.size() && excess_mw > 0; ++depth) {
      if (!entry_.shed.members.contains(list.ranks[depth])) {
        const RankedFeeder& feeder = order.feeders[list.ranks[depth]];
        excess_mw -= sensitivity.get_relief(feeder.bus) * feeder.load_mw;
      }
    }
    if (excess_mw > 0 || depth == 0) {
      return false;
    }

    auto weight = std::ranges::find(amendment.weights, index, &ConstraintWeight::constraint);
    if (weight == amendment.weights.end()) {
      weight = amendment.weights.insert(weight, {index});
    }
    const std::uint64_t level = std::uint64_t{list.thresholds[depth - 1]} + 1;
    weight->weight = level - entry_.levels[index];
    entry_.shed.add_feeders(table_.get_outages(), order,
                            {list.ranks.data(), list.get_depth(level)});

    const auto next = outage.find_overload(entry_.shed.effect, flows_);
    if (!next) {
      return true;
    }
    overload = *next;
  }
  return false;
}

bool CaseVerifier::add_explicit_entry(const Outage& outage, Amendment& amendment) {
  amendment.weights.clear();
  table_.compute_entry(amendment.contingencies, entry_);
  amendment.plan =
      optimize_shed(table_.get_outages(), table_.get_order(), outage, 0, max_cost, entry_.shed);
  return !outage.find_overload(entry_.shed.effect, flows_);
}

}  // namespace ras
