#pragma once

// The conditions of the alarms in docs/alarms.md. Each function appends those that hold.

#include <fmt/format.h>

#include "controller/types/controller_view.hpp"
#include "grid/grid_model.hpp"

namespace ras {

inline constexpr std::size_t max_named_item_count = 8;

/// For an alarm's detail.
template <typename Items>
std::string list_first_items(const Items& items) {
  const auto named = std::span(items).first(std::min(items.size(), max_named_item_count));
  return fmt::format("{}{}", fmt::join(named, ", "),
                     items.size() > named.size() ? fmt::format(" ({} in all)", items.size()) : "");
}

void add_alarm(std::vector<Alarm>& alarms, std::string_view name, std::string subject,
               std::string detail, std::vector<ElementId> elements = {});

std::vector<ElementId> make_elements(ElementKind kind, std::span<const std::uint32_t> indices);
/// The names of the first few, for an alarm's detail.
std::string list_first_names(const GridModel& model, std::span<const ElementId> elements);

/// Field nodes are grouped by zone, so that a lost zone is a few alarms and not a flood.
void add_field_alarms(const GridModel& model, const FieldHealth& health, TimePoint now,
                      std::vector<Alarm>& alarms);

void add_consensus_alarms(const raft::Status& consensus, std::uint32_t controller_count,
                          bool is_leader_overdue, std::vector<Alarm>& alarms);

}  // namespace ras
