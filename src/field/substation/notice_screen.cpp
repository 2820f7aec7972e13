#include "field/substation/notice_screen.hpp"

#include <utility>

#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {

NoticeScreen::NoticeScreen(const SubstationContext& context) : context_(context) {
  losses_.reserve(ContingencySet::max_size + 1);
  balance_.reserve_events(ContingencySet::max_size);
}

void NoticeScreen::reserve_for_table(const CachedTable& table) {
  selection_.reserve(table.content->zones.front().feeders.size());
  unit_selection_.reserve(table.content->common.units.size());
}

bool NoticeScreen::add_losses(std::span<const EventRecord> reports, const CachedTable& table) {
  return std::ranges::all_of(reports, [&](const EventRecord& report) {
    if (std::ranges::none_of(losses_,
                             [&](const auto& loss) { return is_same_loss(loss, report); })) {
      losses_.push_back(report);
    }
    return losses_.size() <= ContingencySet::max_size && !report.id.is_test &&
           report.table == table.id && is_within_life(table.id, report.detected_at) &&
           report.id.contingency < table.content->common.contingencies.size();
  });
}

std::optional<EntryExtent> NoticeScreen::evaluate_plain_losses(const CommonSection& common) {
  const EntryExtent extent = balance_.evaluate_events(common, losses_);
  return extent.relieved_count == losses_.size() &&
                 balance_.compute_balance(common) == PrefixBalance{}
             ? std::optional(extent)
             : std::nullopt;
}

bool NoticeScreen::has_deviating_report(std::span<const EventRecord> reports,
                                        const CommonSection& common) {
  return std::ranges::any_of(reports, [&](const EventRecord& report) {
    EventRecord& loss = *std::ranges::find_if(
        losses_, [&](const auto& other) { return is_same_loss(other, report); });
    if (loss == report) {
      return false;
    }
    const EventRecord first_report = std::exchange(loss, report);
    const bool is_plain = evaluate_plain_losses(common).has_value();
    loss = first_report;
    return !is_plain;
  });
}

bool NoticeScreen::may_depend_on_units(const CachedTable& table, const EntryExtent& extent) {
  const CommonSection& common = table.content->common;
  const std::span<const ContingencyId> members = balance_.get_members();
  // If the line's report is forged, the unit's loss is real, and opens its own entry.
  if (std::ranges::any_of(members, [&](ContingencyId id) {
        return is_commanded_loss(common, members, members.size(), id);
      })) {
    return true;
  }
  select_units(common, members, extent, unit_selection_);
  return std::ranges::any_of(unit_selection_, [&](UnitId unit) {
    if (!context_.units.has_unit(unit)) {
      return false;
    }
    const auto& last_trip = context_.units.get_last_trip(unit);
    return !last_trip || !last_trip->event || is_covered(table.id, *last_trip->event);
  });
}

bool NoticeScreen::may_open_breaker(std::span<const EventRecord> unverified) {
  const CachedTable* const table = context_.tables.find(unverified.front().table);
  losses_.clear();
  if (table == nullptr ||
      !add_losses(context_.events.find_events_since(table->id.snapshot_time), *table) ||
      !add_losses(unverified, *table)) {
    return true;
  }
  std::ranges::sort(losses_, {}, &EventRecord::detected_at);
  const CommonSection& common = table->content->common;
  if (has_deviating_report(unverified, common)) {
    return true;
  }
  const std::optional<EntryExtent> extent = evaluate_plain_losses(common);
  if (!extent || (!common.units.empty() && may_depend_on_units(*table, *extent))) {
    return true;
  }
  select_feeders(common, table->content->zones.front(), balance_.get_members(), *extent,
                 selection_);
  const BreakerBank& breakers = context_.breakers;
  return std::ranges::any_of(breakers.get_feeders(), [&](FeederId feeder) {
    const auto& last_trip = breakers.get_last_trip(feeder);
    const bool is_commanded =
        last_trip && last_trip->event && !is_covered(table->id, *last_trip->event);
    const bool is_reclosed_by_hand =
        last_trip &&
        breakers.get_reclose_time(feeder) > table->id.snapshot_time - timing::arrival_bound;
    return is_reclosed_by_hand || (!is_commanded && std::ranges::binary_search(selection_, feeder));
  });
}

}  // namespace ras
