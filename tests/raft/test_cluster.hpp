#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <random>

#include "raft/node.hpp"

namespace ras::raft {

struct NetworkConditions {
  Duration min_delay = 5ms;
  Duration max_delay = 80ms;
  /// For each copy; a packet is sent once on each plane.
  double loss_probability = 0.01;
  /// The chance that a packet is delivered again, up to 10 s later.
  double replay_probability = 0;
};

/// Nodes on a simulated network and disks, in virtual time. Each node's state is the list of the
/// payloads that it has applied. A safety violation fails the current test.
class TestCluster {
 public:
  struct Member {
    std::optional<Node> node;
    PayloadValidator is_payload_valid = [](ByteView /*payload*/) { return true; };
    std::uint64_t start_count = 0;
    StoredState disk;
    Duration write_time = 2ms;
    bool is_disk_full = false;
    bool is_paused = false;
    std::vector<Bytes> applied;
    /// For each unconfirmed read, how many payloads any node had applied at its start.
    std::map<ReadId, std::size_t> reads;
    std::vector<PeerBytes> messages;
    std::size_t installed_snapshot_count = 0;
    /// The disk before each write that must keep a copy.
    std::vector<StoredState> copies;
    /// Bit n is set if packets to peer n are dropped.
    std::uint32_t blocked_mask = 0;
  };

  TestCluster(const Config& config, const NetworkConditions& conditions = {});

  Member& operator[](PeerId peer) { return members_[peer]; }
  Status get_status(PeerId peer) const { return members_[peer].node->get_status(); }
  TimePoint get_time() const { return now_; }
  std::uint64_t get_sent_bytes() const { return sent_bytes_; }
  /// The longest list that any node has applied.
  const std::vector<Bytes>& get_committed() const { return committed_; }

  /// Kills the node if it runs, then starts it from its disk.
  void restart(PeerId peer);
  /// An outstanding write is lost or completed, at random.
  void kill(PeerId peer);
  void isolate(PeerId peer);
  void heal();

  void run_for(Duration duration);
  /// Returns whether the condition held before the timeout.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  /// The ready leader with the highest term.
  std::optional<PeerId> find_leader() const;
  /// Waits until every running node has caught up with a leader, and returns that leader.
  PeerId wait_for_leader();
  /// Proposes a unique payload of at least 8 bytes. Returns whether the node accepted it.
  bool propose(PeerId peer, std::size_t size = 8);
  /// Proposes, and returns whether the proposer applied the payload before the timeout.
  bool commit(PeerId peer, std::size_t size = 8, Duration timeout = 5s);
  /// Fails the test if the read is confirmed before the node has applied all that any node has now.
  void start_read(PeerId peer) {
    members_[peer].reads[members_[peer].node->request_read()] = committed_.size();
  }

 private:
  void process_output(PeerId peer);
  void send_packet(PeerId sender, const PeerBytes& packet);
  void start_write(PeerId peer, WriteRequest request);
  void check_applied(PeerId peer, std::size_t first_index);
  /// Runs the action at the time, or once the node has resumed.
  void schedule(PeerId peer, TimePoint time, std::function<void()> action);
  bool draw_chance(double probability);

  Config config_;
  NetworkConditions conditions_;
  std::mt19937_64 random_;
  TimePoint now_{1000s};
  std::vector<Member> members_;
  std::vector<std::optional<WriteRequest>> outstanding_writes_;
  /// Indexed by sender, recipient and plane.
  Duration delays_[max_peer_count][max_peer_count][2];
  std::multimap<TimePoint, std::pair<PeerId, std::function<void()>>> actions_;
  std::vector<Bytes> committed_;
  std::map<Term, PeerId> leaders_;
  std::uint64_t proposal_count_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace ras::raft
