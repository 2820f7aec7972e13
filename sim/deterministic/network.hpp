#pragma once

#include "protocol/envelope.hpp"
#include "sim/deterministic/random.hpp"
#include "sim/deterministic/trace.hpp"

namespace ras::sim::deterministic {

class World;

using SharedMessage = std::shared_ptr<const ReceivedMessage>;

/// What a partition drops on one path.
enum class PathFilter : std::uint8_t { everything, table_fragments };

/// The WAN: two planes, with a fixed delay and a loss process for each path. Messages travel as
/// structures, so neither the envelope nor the link rates are simulated.
class Network {
 public:
  /// Draws the delays and the rates of loss, duplicates and replays.
  explicit Network(World& world);

  void send_message(NodeId sender, OutgoingMessage message);

  /// Blocks add up: change is 1 to add one, and -1 to remove it.
  void change_block(NodeIndex from, NodeIndex to, Planes planes, PathFilter filter, int change);
  void change_loss_storm(int change) { loss_storm_count_ += change; }
  /// Delivers again the protection messages that were sent in the period, to the node or to all.
  void replay_messages(TimePoint from, TimePoint to, std::optional<NodeIndex> recipient);

 private:
  struct Path {
    Duration delay{};
    std::array<int, 2> block_counts{};
    /// The next or current burst of loss.
    TimePoint burst_from{};
    TimePoint burst_to{};
  };

  struct SentMessage {
    TimePoint time{};
    SharedMessage message;
    NodeIndex recipient = 0;
  };

  Path& get_path(NodeIndex from, NodeIndex to, std::size_t plane);
  bool is_recipient(const Destination& destination, NodeId node) const;
  void record_sending(const ReceivedMessage& message);
  bool is_dropped(Path& path, const Message& message);
  void transmit(const SharedMessage& message, NodeIndex from, NodeIndex to, Planes planes);
  void deliver_after(Duration delay, const SharedMessage& message, NodeIndex to, std::size_t plane);

  World& world_;
  std::vector<Path> paths_;
  double loss_probability_ = 0;
  /// The mean length of a burst; 0 for independent losses.
  Duration burst_duration_{};
  double duplicate_probability_ = 0;
  double replay_probability_ = 0;
  /// Otherwise only a notice arrives on the slower plane as well as on the faster. The second
  /// copies of the other messages are a third of a run's cost, and nearly always change nothing.
  bool delivers_slower_copies_ = false;
  int loss_storm_count_ = 0;
  std::vector<SentMessage> protection_messages_;
};

/// Appends each event record of the notice to the list of its event.
void record_copies(const EventNotice& notice, NodeId sender, TimePoint time,
                   std::map<EventId, std::vector<RecordCopy>>& copies);

}  // namespace ras::sim::deterministic
