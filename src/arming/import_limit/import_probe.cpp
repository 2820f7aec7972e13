#include "arming/import_limit/import_probe.hpp"

#include "arming/ac/ac_check.hpp"

namespace ras {

ImportProbe::ImportProbe(const GridModel& model, Settings settings, ComputeOptions options)
    : model_(&model), settings_(std::move(settings)), options_(std::move(options)) {
  options_.includes_combinations = false;
}

// The AC check takes far longer, so it runs only where the DC model has passed.
std::optional<ImportConstraint> ImportProbe::find_violation(const ImportDispatch& dispatch,
                                                            const GridSnapshot& snapshot) {
  computed_ = compute_table(*model_, snapshot, settings_, options_);
  if (auto violation = find_import_violation(*model_, computed_); violation || !model_->ac) {
    return violation;
  }
  if (!voltage_floor_) {
    voltage_floor_.emplace(*model_, dispatch);
  }
  if (auto violation = voltage_floor_->find_violation(snapshot)) {
    return violation;
  }
  computed_ = compute_corrected_table(*model_, snapshot, settings_, options_,
                                      run_ac_check(*model_, snapshot, settings_, options_));
  return find_import_violation(*model_, computed_);
}

double get_search_tolerance_mw(const ImportDispatch& dispatch) {
  constexpr double tolerance_load_share = 0.0025;
  return std::max(0.1, tolerance_load_share * dispatch.get_load_mw());
}

ImportConstraint describe_range_end(const ImportDispatch& dispatch) {
  if (!dispatch.is_limited_by_capacity()) {
    return {.kind = ImportConstraintKind::generation,
            .description = "the units that make way would be at no output"};
  }
  return {.kind = ImportConstraintKind::capacity,
          .description = dispatch.is_area_import()
                             ? "the units outside would be at their capacity"
                             : "the interconnectors would be at their capacity"};
}

}  // namespace ras
