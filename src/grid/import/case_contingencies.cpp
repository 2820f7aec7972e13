#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "grid/element_names.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/import/radial_infeeds.hpp"
#include "grid/power_flow.hpp"
#include "grid/scheme_design.hpp"

namespace ras {
namespace {

/// Elements that are studied, by descending power, for each requested contingency.
constexpr std::size_t candidates_per_contingency = 10;
/// One contingency in this many is one of the largest units.
constexpr std::uint32_t largest_unit_ratio = 15;

/// A lowered rating is this share of the flow after the outage, and leaves this margin before it.
constexpr double lowered_rating_share = 0.93;
constexpr double lowered_rating_margin = 1.2;
/// No rating is lowered to less than this share of itself.
constexpr double min_lowered_share = 0.25;
/// Loading above which a branch needs relief, allowing for drift and the arming margin.
constexpr double relief_loading = 0.96;
/// An overload counts as relievable if the feeders with at least min_sensitivity give this
/// multiple of the relief.
constexpr double relief_reserve = 2;
constexpr double min_sensitivity = 0.1;

struct Candidate {
  ContingencyKind kind = ContingencyKind::line;
  std::uint32_t element = 0;
  double power_mw = 0;
  /// Stressed: how many candidates share its busier substation. Otherwise: the worst loading after
  /// it.
  double score = 0;
  /// A line that is the only connection of a part that supplies the main island.
  bool is_radial_infeed = false;
};

struct Outage {
  std::vector<double> flow_mw;
  /// Empty for a generator.
  std::vector<double> lodf;
};

class ContingencySelector {
 public:
  ContingencySelector(ImportedGrid& grid, const ImportOptions& options)
      : grid_(grid),
        model_(grid.model),
        options_(options),
        base_(model_, Topology(model_)),
        load_mw_(get_nominal_loads(model_)),
        setpoint_mw_(get_nominal_setpoints(model_)),
        base_mw_(base_.solve(load_mw_, setpoint_mw_).branch_flow_mw),
        selected_envelope_mw_(base_mw_.size()),
        bus_sheddable_mw_(model_.buses.size()) {
    for (const Feeder& feeder : model_.feeders) {
      bus_sheddable_mw_[feeder.bus] += is_sheddable(feeder) ? feeder.load_mw : 0;
    }
  }

  void select() {
    std::vector<Candidate> candidates = list_candidates();
    mark_radial_infeeds(candidates);
    select_largest_infeeds(candidates);
    score_candidates(candidates);
    std::ranges::stable_sort(candidates, std::greater{}, &Candidate::score);
    if (options_.is_stressed) {
      select_each(candidates, [&](const auto& item, auto& outage) { return stress(item, outage); });
      grid_.notes.push_back(fmt::format(
          "Stress: lowered the ratings of {} branches so that contingencies need a shed.",
          lowered_branches_.size()));
      select_each(candidates, [&](const auto&, auto& outage) { return !has_overload(outage); });
    }
    select_each(candidates, [](const auto&, auto&) { return true; });
  }

 private:
  /// Elements in service on the main island, by descending power.
  std::vector<Candidate> list_candidates() const {
    std::vector<Candidate> candidates;
    for (std::uint32_t index = 0; index < model_.generators.size(); ++index) {
      const Generator& unit = model_.generators[index];
      const bool is_export = unit.is_interconnector && unit.output_mw < 0 && !options_.is_stressed;
      if (unit.is_in_service && (unit.output_mw > 0 || is_export) &&
          base_.get_island(unit.bus) == 0 &&
          std::ranges::count(grid_.model.embedded_dc_terminals, index) == 0) {
        const auto kind =
            unit.is_interconnector ? ContingencyKind::interconnector : ContingencyKind::generator;
        candidates.push_back({kind, index, std::abs(unit.output_mw)});
      }
    }
    for (std::uint32_t index = 0; index < model_.branches.size(); ++index) {
      // A relay cannot tell the loss of a branch that carries nothing from a false contact.
      if (std::abs(base_mw_[index]) >= 1 &&
          base_.get_island(model_.branches[index].from_bus) == 0 &&
          !is_interconnector_terminal(model_.branches[index])) {
        candidates.push_back({ContingencyKind::line, index, std::abs(base_mw_[index])});
      }
    }
    std::ranges::stable_sort(candidates, std::greater{}, &Candidate::power_mw);
    candidates.resize(std::min(candidates.size(),
                               candidates_per_contingency * (options_.contingency_count + 10)));
    return candidates;
  }

  bool is_interconnector_terminal(const Branch& branch) const {
    const Generator& last = model_.generators.back();
    return options_.is_stressed && last.is_interconnector && branch.from_bus == last.bus;
  }

  /// Where a generator or a radial infeed meets the main island.
  BusIndex get_receiving_bus(const Candidate& candidate) const {
    if (candidate.kind != ContingencyKind::line) {
      return model_.generators[candidate.element].bus;
    }
    const Branch& branch = model_.branches[candidate.element];
    return base_mw_[candidate.element] > 0 ? branch.to_bus : branch.from_bus;
  }

  void mark_radial_infeeds(std::vector<Candidate>& candidates) const {
    std::vector<std::uint32_t> branches;
    for (const Candidate& candidate : candidates) {
      if (candidate.kind == ContingencyKind::line) {
        branches.push_back(candidate.element);
      }
    }
    const std::set<std::uint32_t> infeeds = find_radial_infeeds(model_, base_mw_, branches);
    for (Candidate& candidate : candidates) {
      candidate.is_radial_infeed =
          candidate.kind == ContingencyKind::line && infeeds.contains(candidate.element);
    }
  }

  /// nullopt if the outage leaves the main island with no participating unit, or splits the grid
  /// and is not that of a radial infeed.
  std::optional<Outage> study(const Candidate& candidate) const {
    if (candidate.kind != ContingencyKind::line || candidate.is_radial_infeed) {
      Topology topology = base_.get_topology();
      topology.set_in_service({{}, candidate.kind, candidate.element}, false);
      const PowerFlow outage = base_.with_topology(topology);
      if (!outage.is_energized(get_receiving_bus(candidate))) {
        return std::nullopt;
      }
      return Outage{outage.solve(load_mw_, setpoint_mw_).branch_flow_mw, {}};
    }
    auto lodf = base_.compute_lodf_column(candidate.element);
    if (!lodf) {
      return std::nullopt;
    }
    Outage outage{base_mw_, std::move(*lodf)};
    for (std::size_t branch = 0; branch < base_mw_.size(); ++branch) {
      outage.flow_mw[branch] += outage.lodf[branch] * base_mw_[candidate.element];
    }
    return outage;
  }

  /// Adds the candidate to the model if that has too few contingencies and accept agrees.
  bool select_if(const Candidate& candidate, const auto& accept) {
    const bool is_full = model_.contingencies.size() >= options_.contingency_count;
    const std::optional<Outage> outage = is_full ? std::nullopt : study(candidate);
    if (!outage || !accept(candidate, *outage)) {
      return false;
    }
    add_contingency(model_, candidate.kind, candidate.element);
    for (std::size_t branch = 0; branch < base_mw_.size(); ++branch) {
      selected_envelope_mw_[branch] =
          std::max(selected_envelope_mw_[branch], std::abs(outage->flow_mw[branch]));
    }
    return true;
  }

  void select_each(std::vector<Candidate>& candidates, const auto& accept) {
    std::erase_if(candidates,
                  [&](const Candidate& candidate) { return select_if(candidate, accept); });
  }

  /// Every interconnector, the largest units, and the radial infeeds that are as large as those.
  void select_largest_infeeds(std::vector<Candidate>& candidates) {
    const std::uint32_t max_unit_count = options_.contingency_count / largest_unit_ratio + 1;
    std::uint32_t unit_count = 0;
    std::vector<Candidate> infeeds;
    std::vector<std::string> unmonitored;
    for (const Candidate& candidate : candidates) {
      const bool is_large = unit_count < max_unit_count;
      const bool is_unit = candidate.kind == ContingencyKind::generator;
      if (candidate.kind != ContingencyKind::interconnector &&
          !(is_large && (is_unit || candidate.is_radial_infeed))) {
        continue;
      }
      // A stressed import selects only outages that it can make relievable.
      const bool is_eligible = !(options_.is_stressed && candidate.is_radial_infeed);
      if (is_eligible && select_if(candidate, [&](const Candidate&, const Outage& outage) {
            return !(is_unit && options_.is_stressed && has_overload(outage));
          })) {
        unit_count += is_unit ? 1 : 0;
        infeeds.push_back(candidate);
      } else if (!is_unit) {
        unmonitored.push_back(fmt::format(
            "{}: {:.1f} MW",
            get_element_name(
                model_, {candidate.is_radial_infeed ? ElementKind::branch : ElementKind::generator,
                         candidate.element}),
            candidate.power_mw));
      }
    }
    std::erase_if(candidates, [&](const Candidate& candidate) {
      return candidate.is_radial_infeed || std::ranges::any_of(infeeds, [&](const Candidate& item) {
               return item.kind == candidate.kind && item.element == candidate.element;
             });
    });
    add_itemized_note(grid_.notes,
                      "Warning: interconnectors and large radial infeeds that are no contingencies",
                      unmonitored);
  }

  std::pair<SubstationId, SubstationId> get_ends(const Candidate& candidate) const {
    if (candidate.kind != ContingencyKind::line) {
      const SubstationId site = model_.buses[model_.generators[candidate.element].bus].substation;
      return {site, site};
    }
    const Branch& branch = model_.branches[candidate.element];
    return {model_.buses[branch.from_bus].substation, model_.buses[branch.to_bus].substation};
  }

  /// Also removes those that cannot be contingencies.
  void score_candidates(std::vector<Candidate>& candidates) const {
    for (Candidate& candidate : candidates) {
      const std::optional<Outage> outage = study(candidate);
      candidate.score = outage ? compute_worsened_loading(*outage) : -1;
    }
    std::erase_if(candidates, [](const Candidate& candidate) { return candidate.score < 0; });
    if (!options_.is_stressed) {
      return;
    }
    std::vector<double> site_counts(model_.substations.size());
    for (const Candidate& candidate : candidates) {
      ++site_counts[get_ends(candidate).first];
    }
    for (Candidate& candidate : candidates) {
      const auto [first, second] = get_ends(candidate);
      candidate.score = std::max(site_counts[first], site_counts[second]);
    }
  }

  /// The highest loading among the branches whose flow the outage raises by a tenth or more.
  double compute_worsened_loading(const Outage& outage) const {
    double loading = 0;
    for (std::size_t branch = 0; branch < base_mw_.size(); ++branch) {
      const double flow_mw = std::abs(outage.flow_mw[branch]);
      const double rating_mw = model_.branches[branch].emergency_rating_mw;
      if (rating_mw > 0 && flow_mw > 1.1 * std::abs(base_mw_[branch])) {
        loading = std::max(loading, flow_mw / rating_mw);
      }
    }
    return loading;
  }

  bool has_overload(const Outage& outage) const {
    return compute_max_loading_percent(model_, outage.flow_mw) > 100 * relief_loading;
  }

  bool is_relievable(const Candidate& candidate, const Outage& outage, std::uint32_t branch,
                     double rating_mw) const {
    const double needed_mw = std::abs(outage.flow_mw[branch]) - relief_loading * rating_mw;
    if (needed_mw <= 0) {
      return true;
    }
    std::vector<double> row = base_.compute_ptdf_row(branch);
    if (candidate.kind == ContingencyKind::line) {
      std::ranges::transform(
          row, base_.compute_ptdf_row(candidate.element), row.begin(),
          [&](double own, double lost) { return own + outage.lodf[branch] * lost; });
    }
    double relief_mw = 0;
    for (BusIndex bus = 0; bus < row.size(); ++bus) {
      const double sensitivity = outage.flow_mw[branch] > 0 ? -row[bus] : row[bus];
      relief_mw += sensitivity >= min_sensitivity ? sensitivity * bus_sheddable_mw_[bus] : 0;
    }
    return relief_mw >= relief_reserve * needed_mw;
  }

  /// Whether the outage needs a shed that can secure it, after lowering one rating if necessary.
  bool stress(const Candidate& candidate, const Outage& outage) {
    for (std::uint32_t branch = 0; branch < base_mw_.size(); ++branch) {
      if (!is_relievable(candidate, outage, branch, model_.branches[branch].emergency_rating_mw)) {
        return false;
      }
    }
    if (compute_max_loading_percent(model_, outage.flow_mw) > 100) {
      return true;
    }
    for (std::uint32_t branch = 0; branch < base_mw_.size(); ++branch) {
      const double rating_mw = lowered_rating_share * std::abs(outage.flow_mw[branch]);
      if (rating_mw >= lowered_rating_margin * std::abs(base_mw_[branch]) &&
          relief_loading * rating_mw >= selected_envelope_mw_[branch] &&
          rating_mw >= min_lowered_share * model_.branches[branch].emergency_rating_mw &&
          is_relievable(candidate, outage, branch, rating_mw)) {
        model_.branches[branch].emergency_rating_mw = rating_mw;
        lowered_branches_.insert(branch);
        return true;
      }
    }
    return false;
  }

  ImportedGrid& grid_;
  GridModel& model_;
  const ImportOptions& options_;
  PowerFlow base_;
  std::vector<double> load_mw_;
  std::vector<double> setpoint_mw_;
  std::vector<double> base_mw_;
  /// The largest flow of each branch after any selected contingency.
  std::vector<double> selected_envelope_mw_;
  std::vector<double> bus_sheddable_mw_;
  std::set<std::uint32_t> lowered_branches_;
};

}  // namespace

void derive_contingencies(ImportedGrid& grid, const ImportOptions& options) {
  ContingencySelector(grid, options).select();
  grid.notes.push_back(
      fmt::format("Derived: {} contingencies, from the largest units and the most severe outages.",
                  grid.model.contingencies.size()));
  if (grid.model.contingencies.size() != options.contingency_count) {
    grid.notes.push_back(fmt::format("Warning: only {} elements can be contingencies, not {}.",
                                     grid.model.contingencies.size(), options.contingency_count));
  }
}

}  // namespace ras
