#include "field/detector/removed_shares.hpp"

#include <algorithm>
#include <ranges>

namespace ras {

std::optional<StackRange> RemovedShares::add_report(SubstationId substation,
                                                    const StackRange& report) {
  reports_[substation] = report;
  const auto ranges = std::views::values(reports_);
  const TimePoint newest = std::ranges::max(ranges, {}, &StackRange::snapshot_time).snapshot_time;
  // One faulty substation must not overrule the tables of all others.
  if (report.snapshot_time == newest ||
      (report.snapshot_time != TimePoint{} &&
       std::ranges::count(ranges, newest, &StackRange::snapshot_time) < 2)) {
    return std::nullopt;
  }
  const auto removed = std::ranges::find_if(ranges, [&](const StackRange& range) {
    return range.snapshot_time == newest && range.default_table == report.default_table &&
           range.start_kw <= report.end_kw && report.end_kw < range.end_kw;
  });
  return removed == ranges.end() ? std::nullopt : std::optional(*removed);
}

}  // namespace ras
