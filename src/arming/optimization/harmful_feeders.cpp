// A power flow for each bus would take most of a table's time. Buses are instead checked against a
// few watched branches. A power flow after each section of the list finds the branches that should
// have been watched, and the section is then repeated with them.

#include "arming/optimization/harmful_feeders.hpp"

#include <cmath>

#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// The balance list may load a branch up to this fraction of its limit, or a little beyond its
/// present flow if that is higher. The rest is left for the contingencies.
constexpr float max_list_loading = 0.85F;
constexpr float max_list_increase = 0.05F;
constexpr double section_count = 32;

class HarmFilter {
 public:
  struct Section {
    std::vector<RankedFeeder> accepted;
    std::vector<RankedFeeder> deferred;
    /// Of the accepted feeders.
    std::vector<BusInjection> injections;
    double load_mw = 0;
  };

  explicit HarmFilter(const OutageModel& outages)
      : sensitivities_(outages.get_sensitivities()),

        flows_(outages.get_intact_flows()),
        bounds_((flows_.head(outages.get_monitored_count()).array().abs() + max_list_increase)
                    .max(max_list_loading)),
        is_watched_(bounds_.size()) {}

  /// Classifies a prefix of the feeders, until min_load_mw is accepted.
  Section take_section(std::span<const RankedFeeder> feeders, double min_load_mw) {
    // Each repeat watches at least one more branch.
    while (true) {
      Section section = classify_feeders(feeders, min_load_mw);
      FlowVector flows = flows_;
      sensitivities_.add_effect(section.injections, flows);
      if (!watch_excess_flows(flows)) {
        flows_ = std::move(flows);
        return section;
      }
    }
  }

 private:
  Section classify_feeders(std::span<const RankedFeeder> feeders, double min_load_mw) const {
    Section section;
    Eigen::ArrayXf flows = flows_(watched_rows_);
    const Eigen::ArrayXf bounds = bounds_(watched_rows_);
    Eigen::ArrayXf effects(flows.size());
    for (auto begin = feeders.begin(); begin != feeders.end() && section.load_mw < min_load_mw;) {
      const BusIndex bus = begin->bus;
      float max_load_mw = HUGE_VALF;
      for (Eigen::Index index = 0; index < flows.size(); ++index) {
        const float effect = effects[index] = watched_effects_[index][bus];
        const float room = bounds[index] - std::copysign(1.0F, effect) * flows[index];
        max_load_mw = effect == 0 ? max_load_mw : std::min(max_load_mw, room / std::abs(effect));
      }
      double load_mw = 0;
      for (; begin != feeders.end() && begin->bus == bus; ++begin) {
        const bool is_harmless = load_mw + begin->load_mw <= max_load_mw;
        (is_harmless ? section.accepted : section.deferred).push_back(*begin);
        load_mw += is_harmless ? begin->load_mw : 0;
      }
      if (load_mw > 0) {
        flows += float(load_mw) * effects;
        section.injections.push_back({bus, load_mw});
        section.load_mw += load_mw;
      }
    }
    return section;
  }

  /// Returns whether any flow above its bound was not watched yet.
  bool watch_excess_flows(const FlowVector& flows) {
    const std::size_t watched_count = watched_rows_.size();
    for (std::uint32_t row = 0; row < bounds_.size(); ++row) {
      if (std::abs(flows[row]) > bounds_[row] && !is_watched_[row]) {
        is_watched_[row] = true;
        watched_rows_.push_back(row);
        watched_effects_.push_back(sensitivities_.get_row(row).data());
      }
    }
    return watched_rows_.size() > watched_count;
  }

  const ShedSensitivities& sensitivities_;
  /// After the sections that were taken.
  FlowVector flows_;
  Eigen::ArrayXf bounds_;
  std::vector<bool> is_watched_;
  std::vector<std::uint32_t> watched_rows_;
  /// For each of watched_rows_, by bus.
  std::vector<const float*> watched_effects_;
};

}  // namespace

void defer_harmful_feeders(const OutageModel& outages, double max_depth_mw,
                           std::vector<RankedFeeder>& feeders) {
  HarmFilter filter(outages);
  std::vector<RankedFeeder> accepted;
  std::vector<RankedFeeder> deferred;
  std::span<const RankedFeeder> rest = feeders;
  for (double depth_mw = 0; depth_mw < max_depth_mw && !rest.empty();) {
    const HarmFilter::Section section =
        filter.take_section(rest, std::min(max_depth_mw / section_count, max_depth_mw - depth_mw));
    append(accepted, section.accepted);
    append(deferred, section.deferred);
    depth_mw += section.load_mw;
    rest = rest.subspan(section.accepted.size() + section.deferred.size());
  }
  accepted.insert(accepted.end(), rest.begin(), rest.end());
  append(accepted, deferred);
  feeders = std::move(accepted);
}

}  // namespace ras
