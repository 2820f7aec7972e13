#pragma once

#include <map>

#include "scheme/protocol/messages.hpp"

namespace ras {

/// The recent manual sheds, which a detector states in its reports. So all substations charge the
/// storm budget with one value, and none waits for a table that has measured them.
class ManualSheds {
 public:
  explicit ManualSheds(std::uint32_t controller_count) : notices_(controller_count) {}

  void add_notice(std::uint32_t controller, const ManualShedNotice& notice);
  /// EventRecord::manual_shed_kw for an event on the table. It is the second highest of the sums
  /// that the controllers state, so that no single one can withhold relief.
  std::uint32_t sum_load_kw(const TableId& table) const;

 private:
  /// By controller, and then by ManualShedNotice::command_id.
  std::vector<std::map<std::uint64_t, ManualShedNotice>> notices_;
};

}  // namespace ras
