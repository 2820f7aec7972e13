#include "arming/import_limit/import_search.hpp"

#include <cmath>
#include <numeric>

#include "arming/ac/ac_check.hpp"

namespace ras {
namespace {

/// The search ends with an insecure import at most this share of the load above the limit.
constexpr double tolerance_load_share = 0.0025;
/// From an insecure present import to the lowest. A low import can be insecure too, so the secure
/// range can be narrow.
constexpr std::array descent_fractions = {1.0 / 64, 1.0 / 16, 0.15, 0.3, 0.5, 0.75, 1.0};
/// From the previous limit, in tolerances.
constexpr std::array previous_offsets = {0.0, 1.0, -1.0, 4.0, -4.0};

}  // namespace

ImportSearch::ImportSearch(const GridModel& model, GridSnapshot snapshot, Settings settings,
                           ComputeOptions options, double previous_mw)
    : model_(&model),
      dispatch_(model, std::move(snapshot)),
      settings_(std::move(settings)),
      options_(std::move(options)),
      previous_mw_(previous_mw),
      tolerance_mw_(std::max(0.1, tolerance_load_share * dispatch_.get_load_mw())) {
  options_.includes_combinations = false;
}

std::optional<double> ImportSearch::choose_probe_mw() const {
  const double present_mw = dispatch_.get_present_mw();
  if (probe_count_ == 0) {
    return present_mw;
  }
  const double min_step_mw = tolerance_mw_ / 100;
  const auto is_open = [&](double import_mw) {
    return import_mw >= (secure_mw_ ? *secure_mw_ + min_step_mw : dispatch_.get_min_mw()) &&
           import_mw <= (insecure_mw_ ? *insecure_mw_ - min_step_mw : dispatch_.get_max_mw());
  };
  if (secure_mw_ && insecure_mw_ && *insecure_mw_ - *secure_mw_ <= tolerance_mw_ + min_step_mw) {
    return std::nullopt;
  }
  for (const double offset : previous_offsets) {
    if (const double import_mw = previous_mw_ + offset * tolerance_mw_;
        previous_mw_ > 0 && is_open(import_mw)) {
      return import_mw;
    }
  }
  if (!secure_mw_) {
    for (const double fraction : descent_fractions) {
      if (const double import_mw = std::lerp(present_mw, dispatch_.get_min_mw(), fraction);
          is_open(import_mw)) {
        return import_mw;
      }
    }
    return std::nullopt;
  }
  if (!insecure_mw_) {
    // However small that step is, so that a limit by capacity is the capacity.
    const double max_mw = dispatch_.get_max_mw();
    return max_mw > *secure_mw_ ? std::optional(max_mw) : std::nullopt;
  }
  return std::midpoint(*secure_mw_, *insecure_mw_);
}

// The AC check takes far longer, so it runs only where the DC model has passed.
std::optional<ImportConstraint> ImportSearch::find_violation(const GridSnapshot& snapshot) {
  const ComputedTable computed = compute_table(*model_, snapshot, settings_, options_);
  if (probe_count_ == 0) {
    basis_ = make_import_basis(computed.details, {}, false);
  }
  if (auto violation = find_import_violation(*model_, computed); violation || !model_->ac) {
    return violation;
  }
  if (!voltage_floor_) {
    voltage_floor_.emplace(*model_, dispatch_);
  }
  if (auto violation = voltage_floor_->find_violation(snapshot)) {
    return violation;
  }
  const ComputedTable checked = compute_corrected_table(
      *model_, snapshot, settings_, options_, run_ac_check(*model_, snapshot, settings_, options_));
  return find_import_violation(*model_, checked);
}

void ImportSearch::run_probe() {
  const double import_mw = choose_probe_mw().value_or(dispatch_.get_present_mw());
  const bool is_present = probe_count_ == 0;
  auto violation =
      find_violation(is_present ? dispatch_.get_snapshot() : dispatch_.make_snapshot(import_mw));
  basis_.is_secure |= is_present && !violation;
  (violation ? insecure_mw_ : secure_mw_) = import_mw;
  if (violation) {
    if (is_present) {
      present_violation_ = *violation;
    }
    violation_ = std::move(*violation);
  }
  ++probe_count_;
}

ImportConstraint ImportSearch::describe_constraint() const {
  if (!secure_mw_) {
    ImportConstraint constraint = present_violation_;
    constraint.description = "no import is secure; at present " + constraint.description;
    return constraint;
  }
  if (insecure_mw_) {
    return violation_;
  }
  return dispatch_.is_limited_by_capacity()
             ? ImportConstraint{.kind = ImportConstraintKind::capacity,
                                .description = "the interconnectors would be at their capacity"}
             : ImportConstraint{.kind = ImportConstraintKind::generation,
                                .description = "the units that make way would be at no output"};
}

ImportLimit ImportSearch::get_limit(InputRevisions revisions) const {
  ImportLimit limit{.limit_mw = static_cast<float>(secure_mw_.value_or(0)),
                    .is_secure = secure_mw_.has_value(),
                    .constraint = is_finished() ? describe_constraint() : ImportConstraint{},
                    .snapshot_time = dispatch_.get_snapshot().time,
                    .basis = basis_};
  limit.basis.settings_revision = revisions.settings;
  limit.basis.model_revision = revisions.model;
  return limit;
}

ImportLimit compute_import_limit(const GridModel& model, const GridSnapshot& snapshot,
                                 const Settings& settings, const ComputeOptions& options,
                                 double previous_mw) {
  ImportSearch search(model, snapshot, settings, options, previous_mw);
  while (!search.is_finished()) {
    search.run_probe();
  }
  return search.get_limit();
}

}  // namespace ras
