#pragma once

#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// The intervals in which the substation could get no table: it was stopped, or no running
/// controller reached it, either directly or through a detector.
std::vector<Interval> list_cut_off_intervals(const RunRecords& run, SubstationId substation);

/// When a majority of controllers first held any content of the version.
std::optional<TimePoint> find_commit_time(const RunRecords& run, Version version);

}  // namespace ras::sim::audit
