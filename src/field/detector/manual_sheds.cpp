#include "field/detector/manual_sheds.hpp"

#include <algorithm>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Far more than operators order within one table's life.
constexpr std::size_t max_manual_shed_count = 64;

}  // namespace

void ManualSheds::add_notice(std::uint32_t controller, const ManualShedNotice& notice) {
  if (controller >= notices_.size()) {
    return;
  }
  auto& notices = notices_[controller];
  notices.insert_or_assign(notice.command_id, notice);
  if (notices.size() > max_manual_shed_count) {
    notices.erase(std::ranges::min_element(notices, {},
                                           [](const auto& item) { return item.second.issued_at; }));
  }
}

std::uint32_t ManualSheds::sum_load_kw(const TableId& table) const {
  if (table.version == default_version) {
    return 0;
  }
  std::uint64_t highest_kw = 0;
  std::uint64_t second_kw = 0;
  for (const auto& notices : notices_) {
    std::uint64_t load_kw = 0;
    for (const auto& [command_id, notice] : notices) {
      // A snapshot has only the orders that were committed by its time.
      load_kw += notice.issued_at >= table.snapshot_time - timing::round_trip ? notice.load_kw : 0;
    }
    second_kw = std::max(second_kw, std::min(highest_kw, load_kw));
    highest_kw = std::max(highest_kw, load_kw);
  }
  return std::min<std::uint64_t>(notices_.size() == 1 ? highest_kw : second_kw, UINT32_MAX);
}

}  // namespace ras
