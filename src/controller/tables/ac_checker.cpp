#include "controller/tables/ac_checker.hpp"

#include <ranges>

#include "arming/ac/ac_check.hpp"
#include "arming/ac/ac_pairs.hpp"
#include "arming/optimization/table_plan.hpp"
#include "base/sort_unique.hpp"
#include "controller/tables/table_parameters.hpp"

namespace ras {
namespace {

/// Each check solves one slice of the pairs, so that they hardly delay the singles' results.
constexpr std::uint32_t pair_slice_count = 8;
/// While only the load drifts, a check is followed by a pause of this multiple of its duration.
constexpr int ac_pause_factor = 3;

/// Solves one slice with the table's entries. The other slices keep their previous results.
void check_pair_slice(const GridModel& model, const StoredTable& table, const AcFindings* previous,
                      std::uint32_t check_number, std::size_t thread_count, AcFindings& findings) {
  const auto is_in_other_slice = [&](const ContingencySet& pair) {
    return (pair[0] + pair[1] + check_number) % pair_slice_count != 0;
  };
  const ComputedTable computed = decode_stored_table(table);
  std::vector<ContingencySet> pairs =
      select_verified_pairs(computed.details, findings.suspect_pairs);
  if (previous != nullptr) {
    findings.failed_pairs = previous->failed_pairs;
    std::ranges::copy(std::views::keys(previous->failed_pairs), std::back_inserter(pairs));
  }
  std::erase_if(pairs, is_in_other_slice);
  sort_unique(pairs);
  std::erase_if(findings.failed_pairs,
                [&](const auto& item) { return !is_in_other_slice(item.first); });
  findings.failed_pairs.merge(find_failed_pairs(model, computed, pairs, thread_count));
}

}  // namespace

void AcChecker::adopt_model(const GridModel& successor) {
  model_ = &successor;
  started_snapshot_.reset();
  findings_.reset();
}

bool AcChecker::has_changed(const History& history, const KeptPlans& plans) const {
  return !findings_ || started_revision_ != history.settings.back()->revision || !started_plan_ ||
         !plans.plan || !has_same_topology(*started_plan_, *plans.plan);
}

std::optional<Computation> AcChecker::start_check(std::shared_ptr<const GridSnapshot> snapshot,
                                                  const History& history, KeptPlans plans) {
  if (!model_->ac || is_running_ || snapshot == started_snapshot_) {
    return std::nullopt;
  }
  if (has_changed(history, plans)) {
    steady_check_count_ = 0;
  } else if (snapshot->time < due_at_ && snapshot->time >= started_snapshot_->time) {
    return std::nullopt;
  }
  ++steady_check_count_;
  is_running_ = true;
  started_snapshot_ = snapshot;
  started_plan_ = plans.plan;
  started_revision_ = history.settings.back()->revision;
  return Computation{
      ComputationKind::ac_check,
      [&model = *model_, snapshot = std::move(snapshot), settings = history.settings.back(),
       local_default = history.default_table, newest = history.find_newest_table(),
       level = history.format_level, previous = get_findings(started_revision_),
       plans = std::move(plans), check_number = check_count_++](std::size_t thread_count) {
        const ComputedTable credited = decode_stored_table(*local_default);
        const ComputeOptions options =
            plans.add_to({.default_table = &credited,
                          .thread_count = get_periodic_thread_count(thread_count),
                          .format_level = level,
                          .ac_corrections = previous ? &previous->corrections : nullptr});
        auto findings = std::make_shared<AcFindings>(
            run_ac_check(model, *snapshot, settings->settings, options));
        if (newest) {
          check_pair_slice(model, *newest, previous.get(), check_number, options.thread_count,
                           *findings);
        }
        return ComputationResult{.kind = ComputationKind::ac_check,
                                 .ac_findings = std::move(findings)};
      }};
}

void AcChecker::handle_result(ComputationResult result, std::optional<TimePoint> now) {
  is_running_ = false;
  if (started_snapshot_ && now) {
    const Duration max_pause = steady_check_count_ <= pair_slice_count
                                   ? TableParameters::max_early_ac_pause
                                   : TableParameters::max_ac_pause;
    due_at_ = *now + std::min(max_pause, ac_pause_factor * (*now - started_snapshot_->time));
  }
  findings_ = started_snapshot_ ? std::move(result.ac_findings) : nullptr;
  findings_revision_ = started_revision_;
}

std::shared_ptr<const AcFindings> AcChecker::get_findings(std::uint64_t settings_revision) const {
  if (!findings_ || findings_revision_ == settings_revision) {
    return findings_;
  }
  // A table must not keep entries that were planned for other priorities or gains.
  auto outdated = std::make_shared<AcFindings>(*findings_);
  outdated->point.reset();
  outdated->corrections.checked_entries.clear();
  return outdated;
}

std::shared_ptr<const AcFindings> inherit_stored_findings(const GridModel& model,
                                                          const TablePointer& newest) {
  return std::make_shared<AcFindings>(
      model.ac && newest ? inherit_ac_findings(model, decode_stored_table(*newest)) : AcFindings{});
}

}  // namespace ras
