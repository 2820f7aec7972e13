#include "arming/import_limit/import_search.hpp"

#include <cmath>
#include <numeric>

namespace ras {
namespace {

/// From an insecure present import to the lowest. A low import can be insecure too, so the secure
/// range can be narrow.
constexpr std::array descent_fractions = {1.0 / 64, 1.0 / 16, 0.15, 0.3, 0.5, 0.75, 1.0};
/// From the previous limit, in tolerances.
constexpr std::array previous_offsets = {0.0, 1.0, -1.0, 4.0, -4.0};

}  // namespace

ImportSearch::ImportSearch(const GridModel& model, GridSnapshot snapshot, Settings settings,
                           ComputeOptions options, double previous_mw)
    : dispatch_(model, std::move(snapshot)),
      probe_(model, std::move(settings), std::move(options)),
      previous_mw_(previous_mw),
      tolerance_mw_(get_search_tolerance_mw(dispatch_)) {}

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

void ImportSearch::run_probe() {
  const double import_mw = choose_probe_mw().value_or(dispatch_.get_present_mw());
  const bool is_present = probe_count_ == 0;
  auto violation = probe_.find_violation(
      dispatch_, is_present ? dispatch_.get_snapshot() : dispatch_.make_snapshot(import_mw));
  if (is_present) {
    basis_ = make_import_basis(probe_.get_details(), {}, !violation);
  }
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
  return insecure_mw_ ? violation_ : describe_range_end(dispatch_);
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
