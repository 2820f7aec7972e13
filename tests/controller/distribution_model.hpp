#pragma once

#include <queue>
#include <random>

#include "controller/tables/delta_policy.hpp"
#include "controller/tables/unicast_push.hpp"
#include "field/table_receiver.hpp"
#include "scheme/protocol/table_server.hpp"

namespace ras {

/// The distribution of large tables without multicast, in virtual time: the product's push plan,
/// policy, receivers and servers, on links with a finite rate and queue. The tables have the sizes
/// of case9241pegase and no content. The nodes and the controllers' budgets are a share of its.
class DistributionModel {
 public:
  struct Settings {
    /// The grid has this part of 7,900 substations and 1,560 detectors.
    std::uint32_t scale_divisor = 40;
    /// So many nodes share one link for both planes, as the nodes of a test bed's host do.
    std::uint32_t nodes_per_link = 30;
    /// A link's rate, as a multiple of the mean rate of the deltas on both planes.
    double capacity_factor = 2;
    Duration queue_time = 400ms;
    double loss_fraction = 0.01;
    std::uint32_t seed = 1;
    Planes working_planes = Planes::both;
  };

  struct Counts {
    std::size_t pushed_count = 0;
    std::size_t repair_count = 0;
    std::size_t request_count = 0;
    std::size_t whole_push_count = 0;
  };

  explicit DistributionModel(const Settings& settings);

  void run_for(Duration duration);
  /// Cuts off, or reconnects, every node whose index is in the first share of its role.
  void set_partition(double share) { partition_share_ = share; }
  /// The share of the nodes that hold a table from the last two periods and the current one.
  double get_current_share() const;
  /// Runs until that share is 1. Returns the time, or nullopt after the timeout.
  std::optional<Duration> run_until_current(Duration timeout);

  /// Datagrams on both planes together, whether they arrive or not.
  Counts counts;

 private:
  struct Node {
    NodeId id;
    TableReceiver receiver;
    TableServer server;
    TableId newest_table;
    TimePoint newest_received_at{};
    TimePoint timer_at = no_deadline;
  };

  struct Task {
    TimePoint time;
    std::uint64_t sequence = 0;
    std::function<void()> run;

    bool operator<(const Task& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  void schedule_task(TimePoint time, std::function<void()> run);
  TableImage make_image(Version version) const;
  void commit_table(Version version);
  void push_table(const TableImage& image, std::span<const TableFragment> fragments);
  /// Calls deliver for each copy that arrives.
  void send_datagram(NodeId sender, NodeId recipient, Planes planes,
                     const std::function<void()>& deliver);
  void send_message(NodeId sender, OutgoingMessage outgoing, std::size_t Counts::*counter);
  void handle_request(NodeId server, NodeId requester, const TableRequest& request);
  void handle_fragment(Node& node, const TableFragment& fragment);
  void add_table(Node& node, std::vector<TableFragment> fragments);
  void update_timer(Node& node);
  void send_heartbeat(Node& node);
  bool is_cut_off(NodeId node) const;
  std::size_t get_node_number(NodeId node) const;

  Settings settings_;
  std::mt19937 random_;
  TimePoint now_{100s};
  std::priority_queue<Task> tasks_;
  std::uint64_t task_count_ = 0;
  PushTopology topology_;
  /// The detectors, and then the substations.
  std::vector<Node> nodes_;
  std::vector<TableServer> controllers_;
  std::vector<TimePoint> link_busy_until_;
  Duration datagram_time_{};
  SharedContents contents_;
  History history_;
  FieldHealth health_;
  DeltaPolicy policy_{false};
  TimePoint push_ends_at_{};
  double partition_share_ = 0;
};

}  // namespace ras
