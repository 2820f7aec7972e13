#include "field/substation/exemption_reporter.hpp"

#include <algorithm>

namespace ras {
namespace {

bool includes_exemptions(const HeldExemptions& first, const HeldExemptions& second) {
  return std::ranges::includes(first.protected_feeders, second.protected_feeders) &&
         std::ranges::includes(first.inhibited_feeders, second.inhibited_feeders);
}

}  // namespace

void ExemptionReporter::adopt_default(HeldExemptions exemptions) {
  const bool is_provisioned = current_.default_table.snapshot_time == TimePoint{};
  if (!includes_exemptions(exemptions, current_) && !is_provisioned) {
    replaced_ = std::move(current_);
    remaining_report_count_ = retained_report_count;
  }
  current_ = std::move(exemptions);
}

void ExemptionReporter::add_report(Heartbeat& heartbeat) {
  if (heartbeat.failed_paths.size() > HeldExemptions::max_failed_path_count) {
    return;
  }
  // They alternate, since a restore can lose either default.
  const bool reports_replaced = remaining_report_count_ > 0 && remaining_report_count_ % 2 == 0;
  remaining_report_count_ -= std::min(remaining_report_count_, 1U);
  const HeldExemptions& source = reports_replaced ? replaced_ : current_;
  std::size_t& next_index = next_indices_[reports_replaced ? 1 : 0];
  const std::size_t protected_count = source.protected_feeders.size();
  const std::size_t count = protected_count + source.inhibited_feeders.size();
  if (count == 0) {
    return;
  }
  HeldExemptions& report = heartbeat.exemptions.emplace(HeldExemptions{source.default_table});
  for (std::size_t added = 0; added < std::min(count, HeldExemptions::max_feeder_count); ++added) {
    if (const std::size_t index = next_index++ % count; index < protected_count) {
      report.protected_feeders.push_back(source.protected_feeders[index]);
    } else {
      report.inhibited_feeders.push_back(source.inhibited_feeders[index - protected_count]);
    }
  }
}

}  // namespace ras
