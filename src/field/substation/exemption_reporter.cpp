#include "field/substation/exemption_reporter.hpp"

#include <algorithm>
#include <utility>

namespace ras {
namespace {

std::size_t count_exemptions(const HeldExemptions& held) {
  return held.protected_feeders.size() + held.inhibited_feeders.size();
}

/// Returns whether held had any of removed.
bool remove_exemptions(const HeldExemptions& removed, HeldExemptions& held) {
  std::size_t removed_count = 0;
  for (const auto list : {&HeldExemptions::protected_feeders, &HeldExemptions::inhibited_feeders}) {
    removed_count += std::erase_if(held.*list, [&](FeederId feeder) {
      return std::ranges::binary_search(removed.*list, feeder);
    });
  }
  return removed_count > 0;
}

/// The part of source for the report with this index, in rotation.
HeldExemptions select_part(const HeldExemptions& source, std::size_t report_index) {
  HeldExemptions part{source.default_table};
  const std::size_t protected_count = source.protected_feeders.size();
  const std::size_t count = count_exemptions(source);
  const std::size_t part_size = std::min(count, HeldExemptions::max_feeder_count);
  for (std::size_t offset = 0; offset < part_size; ++offset) {
    if (const std::size_t index = (report_index * part_size + offset) % count;
        index < protected_count) {
      part.protected_feeders.push_back(source.protected_feeders[index]);
    } else {
      part.inhibited_feeders.push_back(source.inhibited_feeders[index - protected_count]);
    }
  }
  return part;
}

}  // namespace

bool ExemptionReporter::adopt_default(HeldExemptions exemptions) {
  HeldExemptions replaced = std::exchange(current_, std::move(exemptions));
  remove_exemptions(current_, replaced);
  bool has_changed = false;
  for (HeldExemptions& dropped : dropped_) {
    has_changed |= remove_exemptions(current_, dropped);
  }
  std::erase_if(dropped_,
                [](const HeldExemptions& dropped) { return count_exemptions(dropped) == 0; });
  const bool is_provisioned = replaced.default_table.snapshot_time == TimePoint{};
  if (is_provisioned || count_exemptions(replaced) == 0) {
    return has_changed;
  }
  if (dropped_.size() == max_dropped_count) {
    dropped_.erase(dropped_.begin());
  }
  dropped_.push_back(std::move(replaced));
  return true;
}

void ExemptionReporter::restore_dropped(std::vector<HeldExemptions> dropped) {
  dropped_ = std::move(dropped);
  adopt_default(current_);
}

void ExemptionReporter::add_report(Heartbeat& heartbeat) {
  if (heartbeat.failed_paths.size() > HeldExemptions::max_failed_path_count) {
    return;
  }
  const std::size_t source_count = dropped_.size() + (count_exemptions(current_) > 0 ? 1 : 0);
  if (source_count > 0) {
    const std::size_t turn = report_count_ % source_count;
    heartbeat.exemptions = select_part(turn < dropped_.size() ? dropped_[turn] : current_,
                                       report_count_++ / source_count);
  }
}

}  // namespace ras
