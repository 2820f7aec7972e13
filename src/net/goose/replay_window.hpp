#pragma once

#include <optional>
#include <vector>

#include "base/fields.hpp"
#include "net/goose/pdu.hpp"

namespace ras::goose {

/// Recognizes the messages of one control block that are not later than one that was accepted in
/// the same run of its publisher. It keeps a bounded number of ranges in which both t and stNum
/// rose, so a restart or a step of the publisher's clock falls outside them.
class ReplayWindow {
 public:
  ReplayWindow();

  bool contains_message(const Pdu& pdu) const;
  /// Ignores a state whose t is far from received_at: a clock that is reset at each restart gives
  /// the same t and stNum in every run. One that has only stood for long is added with its
  /// successor.
  void add_message(const Pdu& pdu, TimePoint received_at);
  /// Adopts the window of an earlier run. The next state of the same publisher extends its last
  /// range over the time between the runs.
  void restore_ranges(const ReplayWindow& stored);

 private:
  struct State {
    TimePoint changed_at{};
    std::uint32_t number = 0;

    bool operator==(const State&) const = default;
    bool is_before(const State& other) const {
      return number < other.number && changed_at <= other.changed_at;
    }
    RAS_FIELDS(changed_at, number)
  };

  struct Range {
    State first;
    State last;
    /// The highest sqNum of last.
    std::uint32_t sequence_number = 0;

    RAS_FIELDS(first, last, sequence_number)
  };

  /// Merges the shortest two adjacent ranges, or erases the oldest if none are adjacent.
  void remove_one_range();

  /// In order of arrival.
  std::vector<Range> ranges_;
  /// The latest state, if its t was far from the time of its receipt.
  std::optional<Range> undated_;
  TimePoint max_changed_at_{};

 public:
  RAS_FIELDS(ranges_, undated_, max_changed_at_)
};

}  // namespace ras::goose
