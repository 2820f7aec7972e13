#pragma once

#include <deque>
#include <functional>

#include "scheme/protocol/envelope.hpp"
#include "sim/deterministic/random.hpp"
#include "sim/emulator/drop_log.hpp"
#include "sim/emulator/network_model.hpp"

namespace ras::sim::deterministic {

class World;

using SharedMessage = std::shared_ptr<const ReceivedMessage>;

/// The WAN, on the emulator's model of delay, loss and partitions. Messages travel as structures,
/// so neither the envelope nor the link rates are simulated.
class Network {
 public:
  explicit Network(World& world);

  void send_message(NodeId sender, OutgoingMessage message);
  void change_model(const std::function<void(NetworkModel&)>& change);
  /// Sends again the protection messages of the last age.
  void replay_messages(Duration age);
  DropLog& get_drop_log() { return drops_; }

  /// If set, it is called for each message that a node sends.
  std::function<void(const ReceivedMessage&)> observe_message;

 private:
  struct SentMessage {
    TimePoint time{};
    SharedMessage message;
    Destination destination;
    Planes planes = Planes::both;
    std::vector<NodeId> recipients;
  };

  struct Delivery {
    SharedMessage message;
    Path path;
  };

  void schedule_delivery(TimePoint due_at, Delivery delivery);
  void transmit_message(const SentMessage& sent);
  /// Returns whether the copy arrives.
  bool transmit_copy(const SharedMessage& message, const Path& path);
  void record_message(const ReceivedMessage& message);

  World& world_;
  NetworkModel model_;
  /// The node numbers of each group, and of each node alone.
  std::map<Destination, std::vector<std::uint32_t>> members_;
  /// Otherwise only notices and heartbeats arrive on the slower plane as well as on the faster. The
  /// second copies of the other messages are a third of a run's cost, and nearly always change
  /// nothing.
  bool delivers_slower_copies_ = false;
  /// Its own stream, so that the rate of power readings changes no other draw of a seed.
  Random reading_random_;
  /// Likewise for endorsements and the certificates of tables.
  Random certificate_random_;
  std::deque<SentMessage> protection_messages_;
  /// The copies in flight. An Action that held one would need a heap allocation.
  std::vector<Delivery> deliveries_;
  std::vector<std::size_t> free_delivery_indices_;
  DropLog drops_;
};

}  // namespace ras::sim::deterministic
