#include "sim/emulator/drop_log.hpp"

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/time_units.hpp"

namespace ras::sim {

void DropLog::add_copy(const EventId& event, bool lists_targets, const Path& path, TimePoint due_at,
                       bool is_dropped) {
  constexpr Duration max_broadcast_time = 1s;
  end_broadcasts(due_at - max_broadcast_time);
  const auto current = std::span(broadcasts_).subspan(ended_count_);
  const auto known = std::ranges::find(current, event, &Broadcast::event);
  Broadcast& broadcast =
      known == current.end() ? broadcasts_.emplace_back(Broadcast{event, due_at}) : *known;
  Copies& copies = broadcast.nodes[path.destination][{path.source, lists_targets}];
  if (is_dropped) {
    copies.dropped_times.push_back(due_at);
  } else {
    copies.arrives_at = std::min(copies.arrives_at, due_at);
  }
}

void DropLog::end_broadcasts(TimePoint time) {
  for (; ended_count_ < broadcasts_.size() && broadcasts_[ended_count_].started_at < time;
       ++ended_count_) {
    auto& nodes = broadcasts_[ended_count_].nodes;
    for (auto& [source, copies] : nodes | std::views::values | std::views::join) {
      std::erase_if(copies.dropped_times,
                    [end = copies.arrives_at](TimePoint due_at) { return due_at >= end; });
    }
    std::erase_if(nodes, [](const auto& node) {
      return std::ranges::all_of(
          node.second, [](const auto& source) { return source.second.dropped_times.empty(); });
    });
  }
}

std::vector<nlohmann::json> DropLog::take_records(const AddressPlan& plan, Duration time_offset) {
  end_broadcasts(TimePoint::max());
  const auto convert_time = [&](TimePoint time) {
    return time == TimePoint::max() ? nlohmann::json()
                                    : nlohmann::json(to_microseconds(time + time_offset));
  };
  std::vector<nlohmann::json> records;
  for (const Broadcast& broadcast : broadcasts_) {
    for (const auto& [destination, sources] : broadcast.nodes) {
      for (const auto& [source, copies] : sources) {
        nlohmann::json& record =
            records.emplace_back(nlohmann::json{{"time_us", convert_time(broadcast.started_at)},
                                                {"event_id", to_string(broadcast.event)},
                                                {"source", to_string(plan.get_node(source.first))},
                                                {"lists_targets", source.second},
                                                {"node", to_string(plan.get_node(destination))},
                                                {"dropped_us", nlohmann::json::array()},
                                                {"arrived_us", convert_time(copies.arrives_at)}});
        std::ranges::transform(copies.dropped_times, std::back_inserter(record["dropped_us"]),
                               convert_time);
      }
    }
  }
  return records;
}

}  // namespace ras::sim
