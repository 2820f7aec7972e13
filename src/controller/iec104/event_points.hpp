#pragma once

#include <utility>

#include "controller/iec104/asdu.hpp"
#include "controller/types/controller_view.hpp"

namespace ras::iec104 {

/// The contingencies' event points. They follow the records of events, so each event is one change
/// with the time of its detection, also if a table covered it before this controller learned of it.
class EventPoints {
 public:
  explicit EventPoints(ObjectAddress first_address) : first_address_(first_address) {}

  /// table is the active one, or null. quality is that of the view's history.
  void append_points(const ControllerView& view, const TablePointer& table, Quality quality,
                     std::vector<Point>& points);
  /// Every change since the last call, in order.
  std::vector<Point> take_changes() { return std::exchange(changes_, {}); }

 private:
  struct Contingency {
    Point point;
    /// The events that have been sent, and that the history or the tracked events can still have.
    std::vector<EventRecord> sent_events;
  };

  /// The tracked events, and the stored ones if the history has changed; oldest first.
  std::vector<EventRecord> list_candidates(const ControllerView& view);
  void apply_event(const EventRecord& event, Quality quality);

  ObjectAddress first_address_;
  std::vector<Contingency> contingencies_;
  std::vector<Point> changes_;
  /// The stored events of the previous view.
  std::vector<EventPointer> stored_events_;
};

}  // namespace ras::iec104
