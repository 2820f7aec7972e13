#pragma once

#include <map>

#include "scheme/protocol/messages.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// The recent manual sheds, which a detector states in its reports. So all substations charge the
/// storm budget with one value, and none waits for a table that has measured them.
class ManualSheds {
 public:
  void add_notice(const ManualShedNotice& notice, TimePoint now) {
    notices_.insert_or_assign(notice.command_id, notice);
    std::erase_if(notices_, [&](const auto& item) {
      return std::chrono::abs(now - item.second.issued_at) > 2 * timing::table_life;
    });
  }

  /// EventRecord::manual_shed_kw for an event on the table.
  std::uint32_t sum_load_kw(const TableId& table) const {
    std::uint64_t load_kw = 0;
    for (const auto& [command_id, notice] : notices_) {
      // A snapshot has only the orders that were committed by its time.
      load_kw += notice.issued_at + timing::round_trip >= table.snapshot_time ? notice.load_kw : 0;
    }
    return table.version == default_version ? 0 : std::min<std::uint64_t>(load_kw, UINT32_MAX);
  }

 private:
  std::map<std::uint64_t, ManualShedNotice> notices_;
};

}  // namespace ras
