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
  explicit RepairWindow(std::uint8_t first_plane) : plane_(first_plane) {}

  /// Judges the answer to the last request. Returns the size of the next, up to missing_count.
  std::uint32_t start_request(std::uint32_t missing_count);
  /// Call for each new fragment. Returns whether it completes the answer to the last request.
  bool record_fragment() { return ++received_count_ == requested_count_; }

  /// Whether the last request has got clearly less than it asked for.
  bool is_answer_short() const { return 4 * received_count_ < 3 * requested_count_; }
  /// For the last request. A long answer needs only one plane: the next request repairs its losses.
  std::optional<std::uint8_t> find_answer_plane() const {
    return requested_count_ > min_size ? std::optional(plane_) : std::nullopt;
  }

 private:
  /// Repairs the ordinary losses of a push in one round trip.
  static constexpr std::uint32_t min_size = 16;
  static constexpr std::uint32_t probe_size = 2;

  std::uint32_t size_ = min_size;
  std::uint32_t requested_count_ = 0;
  std::uint32_t received_count_ = 0;
  /// Whether the last request followed a timeout.
  bool is_probing_ = false;
  std::uint8_t plane_;
};

}  // namespace ras
