#include "controller/ems/redundant_servers.hpp"

#include <fmt/format.h>

#include <cmath>

namespace ras::ems {

RedundantServers::RedundantServers(const Config& config)
    : config_(config), servers_(config.servers.size()) {}

void RedundantServers::handle_connection(std::size_t server, Duration now) {
  servers_.at(server).session.emplace(config_, now);
}

void RedundantServers::handle_disconnection(std::size_t server, std::string reason) {
  if (active_index_ == server) {
    deactivate_server();
  }
  servers_.at(server).session.reset();
  servers_[server].disconnection_reason = std::move(reason);
}

void RedundantServers::deactivate_server() {
  earlier_values_ = servers_[*active_index_].session->get_values();
  active_index_.reset();
}

MasterSession* RedundantServers::find_session(std::size_t server) {
  auto& session = servers_.at(server).session;
  return session ? &*session : nullptr;
}

bool RedundantServers::is_silent(const Server& server, Duration now) const {
  const auto received_at = server.session ? server.session->get_receive_time() : std::nullopt;
  return !received_at || now - *received_at > 2 * config_.max_delay;
}

bool RedundantServers::is_active_server_stale(Duration now) const {
  const auto changed_at = servers_[*active_index_].session->get_values().get_change_time();
  return now - changed_at.value_or(activated_at_) > config_.stale_timeout;
}

void RedundantServers::select_server(Duration now) {
  std::optional<std::size_t> standby_index;
  for (std::size_t index = servers_.size(); index-- > 0;) {
    if (index != active_index_ && !is_silent(servers_[index], now) &&
        (!standby_index || !servers_[index].was_stale)) {
      standby_index = index;
    }
  }
  if (active_index_) {
    Server& active = servers_[*active_index_];
    const bool is_stale = is_active_server_stale(now);
    active.was_stale =
        is_stale || (active.was_stale && !active.session->get_values().get_change_time());
    const bool has_failed =
        now - active.session->get_failure_time().value_or(now) > 2 * config_.max_delay;
    if (!standby_index || !(is_stale || is_silent(active, now) ||
                            (has_failed && now >= servers_[*standby_index].retry_at))) {
      return;
    }
    // Two servers that alternated at once would never be stale, or finish a slow interrogation.
    active.retry_at = has_failed ? now + config_.stale_timeout : now;
    // A new connection puts it on standby, whatever state it is in.
    active.session->close_connection(is_stale || has_failed ? "no good measurement changes"
                                                            : "no answer");
    deactivate_server();
  }
  if (standby_index && !servers_[*standby_index].session->get_close_reason()) {
    active_index_ = standby_index;
    activated_at_ = now;
    MasterSession& session = *servers_[*standby_index].session;
    session.start_transfer(now);
    if (earlier_values_) {
      session.inherit_late_times(*earlier_values_, now);
    }
  }
}

std::string RedundantServers::describe_active_fault(Duration now) const {
  const Server& active = servers_[*active_index_];
  if (is_silent(active, now)) {
    return "no answer";
  }
  return active.was_stale ? "no good measurement changes" : "";
}

EmsReport RedundantServers::make_report(Duration now) const {
  EmsReport report{.status = {.point_count = config_.points.size()}};
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    const Server& server = servers_[index];
    EmsServerStatus status{to_string(config_.servers[index]), EmsServerState::standby};
    if (index == active_index_) {
      status.state = EmsServerState::active;
      status.fault = describe_active_fault(now);
      if (status.fault.empty()) {
        report.samples = server.session->get_values().list_samples();
        // A server that answers its test frames has been heard since now - max_delay / 2, so the
        // date advances evenly.
        report.current_at =
            std::min(now - config_.max_delay / 2, server.session->get_receive_time().value()) -
            config_.max_delay;
      }
      if (const auto& refused = server.session->get_refused_addresses(); !refused.empty()) {
        status.fault = fmt::format("it refuses the interrogation of common address {}",
                                   fmt::join(refused, ", "));
      }
    } else if (!server.session) {
      status = {status.address, EmsServerState::disconnected, server.disconnection_reason};
    } else if (is_silent(server, now)) {
      status.fault = "no answer";
    }
    report.status.servers.push_back(std::move(status));
  }
  report.status.received_count = report.samples.size();
  report.status.good_count = std::ranges::count_if(report.samples, [](const PointSample& sample) {
    return sample.is_valid && !std::isnan(sample.value);
  });
  return report;
}

}  // namespace ras::ems
