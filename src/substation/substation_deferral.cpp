// Whether unverified events could open a feeder here; see field/deferred_notices.hpp.
//
// Any subset of the records may be forged. The answer holds for every subset because all the events
// are required to be in one episode on one table, whose entry rule is monotone.

#include <algorithm>

#include "substation/substation.hpp"
#include "table/entry.hpp"
#include "table/episode_entry.hpp"

namespace ras {

bool SubstationNode::is_unaffected_by(std::span<const EventRecord> unverified) {
  const EventRecord& reference = unverified.front();
  const HeldTable* const table = tables_.find(reference.pin);
  if (table == nullptr) {
    return false;
  }
  const auto is_in_episode = [&](const EventRecord& event) {
    const EventRecord* const known = events_.find(event.id);
    return (known == nullptr || *known == event) && correct_copy(event) == event &&
           !event.id.is_test && !event.is_pin_inferred && event.pin == reference.pin &&
           event.open_since == reference.open_since && event.detected_at >= event.open_since &&
           !is_degraded(event.detected_at) &&
           !uses_default_table({&event, 1}, &table->content.common);
  };
  const auto log = events_.get_events();
  const std::span episode(
      std::ranges::lower_bound(log, reference.open_since, {}, &EventRecord::detected_at),
      log.end());
  if (!std::ranges::all_of(unverified, is_in_episode) ||
      !std::ranges::all_of(episode, is_in_episode)) {
    return false;
  }
  list_contingencies(episode, contingencies_);
  for (const EventRecord& event : unverified) {
    if (events_.find(event.id) == nullptr) {
      contingencies_.push_back(event.id.contingency);
    }
  }
  select_feeders(table->content.common, table->content.zones.front(), contingencies_, selection_);
  return std::ranges::all_of(selection_, [&](FeederId feeder) {
    return !breakers_.has_feeder(feeder) || is_commanded_in(episode, feeder);
  });
}

}  // namespace ras
