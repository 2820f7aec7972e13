// Whether unverified events could open a feeder here; see field/deferred_notices.hpp.
//
// Any subset of the records may be forged. All the events are required to be in one episode,
// whichever of them are genuine. That episode's table is the pin of its first genuine event, and
// the entry rule is monotone. So it is enough to evaluate each pinned table once, for the earliest
// event that pins it and all the later ones.

#include <algorithm>

#include "substation/substation.hpp"
#include "table/entry.hpp"
#include "table/episode_entry.hpp"

namespace ras {

bool SubstationNode::is_unaffected_by(std::span<const EventRecord> unverified) {
  const TimePoint open_since =
      std::ranges::min_element(unverified, {}, &EventRecord::open_since)->open_since;
  const auto log = events_.get_events();
  const auto first = std::ranges::lower_bound(log, open_since, {}, &EventRecord::detected_at);
  const auto episode = log.subspan(
      first == log.end() ? log.size() : events_.find_prefix(first->id).data() - log.data());
  claimed_events_.assign(episode.begin(), episode.end());
  claimed_events_.insert(claimed_events_.end(), unverified.begin(), unverified.end());
  std::ranges::sort(claimed_events_, {}, [](const EventRecord& event) {
    return std::pair(event.detected_at, event.id);
  });
  claimed_events_.erase(std::ranges::unique(claimed_events_).begin(), claimed_events_.end());

  const auto is_in_episode = [&](const EventRecord& event) {
    const EventRecord* const known = events_.find(event.id);
    return (known == nullptr || *known == event) && correct_copy(event) == event &&
           !event.id.is_test && !event.is_pin_inferred &&
           event.open_since <= claimed_events_.front().detected_at &&
           !is_degraded(event.detected_at);
  };
  if (!std::ranges::all_of(claimed_events_, is_in_episode)) {
    return false;
  }
  const std::span<const EventRecord> events = claimed_events_;
  for (std::size_t index = 0; index < events.size(); ++index) {
    if (std::ranges::count(events.first(index), events[index].pin, &EventRecord::pin) == 0 &&
        may_open_feeder(events.subspan(index), episode)) {
      return false;
    }
  }
  return true;
}

bool SubstationNode::may_open_feeder(std::span<const EventRecord> prefix,
                                     std::span<const EventRecord> episode) {
  const HeldTable* const table = tables_.find(prefix.front().pin);
  if (table == nullptr || uses_default_table(prefix, &table->content.common)) {
    return true;
  }
  list_contingencies(prefix, contingencies_);
  select_feeders(table->content.common, table->content.zones.front(), contingencies_, selection_);
  return std::ranges::any_of(selection_, [&](FeederId feeder) {
    return breakers_.has_feeder(feeder) && !is_commanded_in(episode, feeder);
  });
}

}  // namespace ras
