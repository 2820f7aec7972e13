#include "controller/tables/import_monitor.hpp"

#include <utility>

#include "arming/import_limit/import_search.hpp"
#include "controller/tables/table_parameters.hpp"

namespace ras {

struct ImportStudy {
  /// The options of search point to it.
  std::shared_ptr<const ComputedTable> local_default;
  InputRevisions revisions;
  ImportSearch search;
};

namespace {

/// On an unchanged grid, searches take at most one part in this many of one processor's time.
constexpr int idle_time_factor = 4;

ComputationResult run_next_probe(ImportStudy study) {
  study.search.run_probe();
  return {.kind = ComputationKind::import_limit,
          .import_study = std::make_shared<const ImportStudy>(std::move(study))};
}

}  // namespace

InputRevisions get_input_revisions(const History& history) {
  return {history.settings.back()->revision, history.models.back()->revision};
}

std::optional<Computation> ImportMonitor::start_search(const GridModel& model,
                                                       std::shared_ptr<const GridSnapshot> snapshot,
                                                       const TableDetails& details,
                                                       const History& history, TimePoint now) {
  // A result that has arrived during the table's computation is not in details yet.
  const bool is_outdated = details.import_limit.is_pending() && !has_unpublished_limit_;
  if (is_running_ || (!is_outdated && std::chrono::abs(now - started_at_) < interval_)) {
    return std::nullopt;
  }
  is_running_ = true;
  started_at_ = now;
  const ImportLimit& previous = details.import_limit.is_pending() ? limit_ : details.import_limit;
  return Computation{
      ComputationKind::import_limit,
      [&model, snapshot = std::move(snapshot), settings = history.settings.back(),
       stored_default = history.default_table, revisions = get_input_revisions(history),
       level = history.format_level,
       previous_mw = previous.limit_mw](std::size_t /*thread_count*/) {
        const auto local_default =
            std::make_shared<const ComputedTable>(decode_stored_table(*stored_default));
        return run_next_probe(
            {local_default, revisions,
             ImportSearch(model, *snapshot, settings->settings,
                          {.default_table = local_default.get(), .format_level = level},
                          previous_mw)});
      }};
}

std::optional<Computation> ImportMonitor::handle_result(ComputationResult result, TimePoint now) {
  const bool has_ended = std::exchange(is_cancelled_, false) || result.error;
  if (!has_ended && !result.import_study->search.is_finished()) {
    return Computation{ComputationKind::import_limit,
                       [study = std::move(result.import_study)](std::size_t /*thread_count*/) {
                         return run_next_probe(*study);
                       }};
  }
  is_running_ = false;
  interval_ = std::clamp<Duration>(idle_time_factor * (now - started_at_),
                                   TableParameters::min_import_search_interval,
                                   TableParameters::max_import_search_interval);
  if (!has_ended) {
    limit_ = result.import_study->search.get_limit(result.import_study->revisions);
    has_unpublished_limit_ = true;
  }
  return std::nullopt;
}

ImportLimit ImportMonitor::take_limit(const TableDetails* newest) {
  const bool is_newest_later = newest != nullptr && !newest->import_limit.is_pending() &&
                               newest->import_limit.snapshot_time > limit_.snapshot_time;
  const bool uses_newest = !std::exchange(has_unpublished_limit_, false) && is_newest_later;
  return uses_newest ? newest->import_limit : limit_;
}

}  // namespace ras
