#include "sim/study/import_study.hpp"

#include <numeric>

namespace ras::study {
namespace {

/// The shares of the stated outputs that are tried, in this order, if they may be curtailed.
constexpr std::array output_shares = {1.0, 0.75, 0.5, 0.25, 0.0};

}  // namespace

ImportStudy::ImportStudy(const GridModel& grid, Settings settings, const StateSeries& series,
                         bool may_curtail)
    : grid_(grid),
      series_(series),
      settings_(std::move(settings)),
      settings_without_shed_(settings_),
      may_curtail_(may_curtail) {
  std::vector<FeederId>& feeders = settings_without_shed_.protected_feeders;
  feeders.resize(grid.feeders.size());
  std::iota(feeders.begin(), feeders.end(), 0);
}

StateResult ImportStudy::study_state(std::size_t index, const Corridor& corridor) const {
  // If no share is secure, the result is that of the last one that supplies the load.
  GridState state = series_.make_state(index);
  for (const auto* share = output_shares.begin();;) {
    const ImportDispatch dispatch(grid_, state.snapshot, corridor.is_importing);
    StateResult result{state.load_mw, state.curtailed_mw, dispatch.get_present_mw()};
    if (state.unserved_mw > 0) {
      result.without_scheme = result.with_scheme = {
          .constraint = {.kind = ImportConstraintKind::generation,
                         .description = "the units in service cannot supply the load"}};
      return result;
    }
    result.without_scheme = LimitScan(grid_, dispatch, settings_without_shed_).find_limit();
    if (may_curtail_ && !result.without_scheme.limit_mw && ++share != output_shares.end()) {
      if (GridState next = series_.make_state(index, *share); next.unserved_mw == 0) {
        state = std::move(next);
        continue;
      }
    }
    result.with_scheme =
        LimitScan(grid_, dispatch, settings_).find_limit(result.without_scheme.limit_mw);
    return result;
  }
}

}  // namespace ras::study
