#include "controller/state/default_targets.hpp"

#include <ranges>

#include "arming/optimization/default_entry.hpp"
#include "controller/state/statements.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/default_layout.hpp"

namespace ras {
namespace {

/// A feeder's own drift can take it this far above the peak load.
constexpr std::int64_t drift_permille = 30;

/// The last version that the substations can have had before the time; null if there is none.
TablePointer find_base_table(const History& history, TimePoint time) {
  for (const auto& [id, table] : history.tables | std::views::reverse) {
    if (id.version != default_version && id.snapshot_time <= time) {
      return table;
    }
  }
  return nullptr;
}

std::vector<std::int32_t> list_peak_loads_kw(const LocalDefault& local_default,
                                             const ComputedTable* base) {
  std::vector<std::int32_t> feeder_kw(local_default.common.feeder_count);
  const double scale = double(local_default.common.peak_load_permille + drift_permille) / 1000;
  for (const DefaultZone& zone : local_default.zones) {
    for (const DefaultSubstation& substation : zone.substations) {
      for (const auto [feeder, nominal_kw] : substation.feeders) {
        const bool has_load = base == nullptr || base->details.feeder_kw.at(feeder) > 0;
        feeder_kw[feeder] = has_load ? convert_to_default_kw(scale * nominal_kw / 1000) : 0;
      }
    }
  }
  return feeder_kw;
}

/// The stored losses from since to the first of events, and then those of events.
std::vector<DefaultLoss> list_losses(const History& history, TimePoint since,
                                     std::span<const EventRecord> events) {
  std::vector<DefaultLoss> losses;
  const auto add_loss = [&](const EventRecord& event) {
    if (!is_surplus_step(event) && !has_no_lost_supply(event)) {
      losses.push_back({event.id.contingency, get_removed_kw(event)});
    }
  };
  for (const EventPointer& stored : history.events | std::views::reverse) {
    const EventRecord& event = stored->record;
    if (stored->get_comparable_time() < since) {
      break;
    }
    if (!event.id.is_test && event.detected_at < events.front().detected_at &&
        !is_same_loss(event, events.front())) {
      add_loss(event);
    }
  }
  std::ranges::reverse(losses);
  for (const EventRecord& event : events) {
    if (event.detected_at >= since) {
      add_loss(event);
    }
  }
  return losses;
}

}  // namespace

PrefixEntry predict_default_targets(const LocalDefault& local_default,
                                    std::span<const EventRecord> events, const History& history,
                                    DecodedTableCache& decoded_tables) {
  const EventRecord& event = events.back();
  const TablePointer base = find_base_table(history, event.detected_at);
  const std::vector<std::int32_t> feeder_kw =
      list_peak_loads_kw(local_default, base ? decoded_tables.get_table(*base).get() : nullptr);
  std::vector<DefaultLoss> losses = {{.contingency = event.id.contingency, .is_test = true}};
  DefaultState state;
  if (!event.id.is_test) {
    losses = list_losses(history, base ? base->image.id.snapshot_time : TimePoint{}, events);
    state = base ? base->image.header.default_state : state;
  }
  PrefixEntry entry{history.default_table->image.id};
  if (losses.empty() || is_surplus_step(event)) {
    return entry;
  }
  losses = mark_shared_losses(local_default.common, losses);
  // The earlier sheds may have been reclosed by hand, so the targets start at each substation's
  // first feeder. Either way those are open afterwards.
  for (const DefaultLoss& earlier : std::span(losses).first(losses.size() - 1)) {
    apply_default_loss(local_default.common, {}, earlier, {}, state);
  }
  // No controller knows a roster, and a loss on another island gets no share.
  if (names_roster(event) ||
      (base &&
       std::ranges::binary_search(base->image.header.island_contingencies, event.id.contingency))) {
    losses.back().shared_kw = max_default_kw;
  }
  std::span<const StackGap> gaps;
  if (base && base->image.header.default_table == entry.table) {
    gaps = base->image.header.default_gaps;
  }
  entry.feeders = get_default_entry(remove_stack_gaps(local_default, gaps),
                                    std::span(losses).last(1), feeder_kw, state);
  if (const EventPointer stored = history.find_loss(event)) {
    const GridModel& model = *history.models.back()->grid;
    std::erase_if(entry.feeders, [&](FeederId feeder) {
      return feeder < model.feeders.size() &&
             is_default_target_refuted(*stored, model.get_feeder_substation(feeder), feeder);
    });
  }
  for (const FeederId feeder : entry.feeders) {
    entry.load_mw += feeder_kw[feeder] / 1000.0;
  }
  return entry;
}

}  // namespace ras
