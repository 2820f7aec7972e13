#pragma once

// Chooses which of the EMS's servers to read, with no socket or clock. Times are monotonic.
//
// Both are connected and one is started, which suits independent servers as well as a redundancy
// group. The standby takes over if the active one disconnects, or is silent or stale.
//
// Invariant: a report is dated no later than the server can have known the state of the grid.

#include "controller/ems/master_session.hpp"
#include "controller/types/ems_report.hpp"

namespace ras::ems {

class RedundantServers {
 public:
  /// config must outlive this.
  explicit RedundantServers(const Config& config);

  void handle_connection(std::size_t server, Duration now);
  void handle_disconnection(std::size_t server, std::string reason);
  /// Null while the server is disconnected.
  MasterSession* find_session(std::size_t server);

  /// Call at least every 100 ms, before the sessions' poll_output.
  void select_server(Duration now);
  EmsReport make_report(Duration now) const;

 private:
  struct Server {
    std::optional<MasterSession> session;
    std::string disconnection_reason = "not yet connected";
    /// It was stale when it was last active, so it must show a change before it is believed.
    bool was_stale = false;
    /// If it has yielded for lack of a usable point: when it may replace a server that lacks one
    /// too.
    Duration retry_at{};
  };

  void deactivate_server();
  bool is_silent(const Server& server, Duration now) const;
  bool is_active_server_stale(Duration now) const;
  /// Empty if the active server's values can be used.
  std::string describe_active_fault(Duration now) const;

  const Config& config_;
  std::vector<Server> servers_;
  std::optional<std::size_t> active_index_;
  Duration activated_at_{};
  /// Those of the server that was last active.
  std::optional<PointValues> earlier_values_;
};

}  // namespace ras::ems
