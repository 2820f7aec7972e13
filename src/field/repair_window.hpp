#pragma once

#include "scheme/protocol/table_server.hpp"

namespace ras {

/// Congestion control for the repair of one large table: how many fragments a request asks for.
///
/// The window grows while answers arrive within the timeout, and otherwise shrinks. A request that
/// follows a timeout is only a probe: the earlier answer, or the push, can still be queued, and a
/// second copy would lengthen that queue. journal/mass-repair.md has the options.
class RepairWindow {
 public:
  /// Without first_plane, every answer uses both planes.
  explicit RepairWindow(std::optional<std::uint8_t> first_plane) : plane_(first_plane) {}

  /// Judges the answer to the last request. Returns the size of the next, up to missing_count.
  std::uint32_t start_request(std::uint32_t missing_count);
  /// Call for each new fragment. Returns whether it completes the answer to the last request.
  bool record_fragment() { return ++received_count_ == requested_count_; }

  /// Whether the last request has got nothing, and the source is to be left. After a long request,
  /// a probe first rules out an untried plane, or with both planes a lost request: the next source
  /// can be much slower.
  bool is_source_silent() const {
    return has_timed_out() &&
           (plane_ ? is_plane_proved_ || !find_answer_plane() : requested_count_ < min_size);
  }
  /// Whether the last request has got a part, but clearly less than it asked for.
  bool is_answer_short() const {
    return received_count_ > 0 && 4 * received_count_ < 3 * requested_count_;
  }
  /// For the last request. A long answer needs only one plane: the next request repairs its losses.
  std::optional<std::uint8_t> find_answer_plane() const {
    return requested_count_ > min_size ? plane_ : std::nullopt;
  }

 private:
  /// Repairs the ordinary losses of a push in one round trip.
  static constexpr std::uint32_t min_size = 16;
  static constexpr std::uint32_t probe_size = 2;

  bool has_timed_out() const { return requested_count_ > 0 && received_count_ == 0; }

  std::uint32_t size_ = min_size;
  std::uint32_t requested_count_ = 0;
  std::uint32_t received_count_ = 0;
  /// Whether the last request followed a timeout.
  bool is_probing_ = false;
  std::optional<std::uint8_t> plane_;
  /// Whether the last request for that plane alone was answered.
  bool is_plane_proved_ = false;
};

}  // namespace ras
