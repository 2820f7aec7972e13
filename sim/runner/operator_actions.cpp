#include "sim/runner/operator_actions.hpp"

#include "base/errors.hpp"
#include "sim/runner/console_output.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

constexpr std::size_t max_queued_change_count = 10'000;
constexpr Duration retry_interval = 100ms;
constexpr Duration retry_timeout = 10min;
/// An accepted order has closed its breakers by then, unless a substation missed it.
constexpr Duration reclose_time = 700ms;
constexpr std::array invalid_request_statuses = {400, 422};

}  // namespace

OperatorActions::OperatorActions(Cluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_deployment().get_scenario().seed),
      settings_worker_(max_queued_change_count),
      restoration_worker_(1) {}

void OperatorActions::change_settings(const action::SetSettings& change) {
  const bool is_queued = settings_worker_.try_submit([this, change] {
    try {
      commit_settings(change);
    } catch (const std::exception&) {
      cluster_.get_tasks().post_exception();
    }
  });
  if (!is_queued) {
    throw InputError("more than {} set_settings steps are waiting", max_queued_change_count);
  }
}

json OperatorActions::make_changes(const action::SetSettings& change, const json& settings) {
  json changes = json::object();
  if (change.gain_scale) {
    changes["gain_scale"] = *change.gain_scale;
  }
  if (change.priorities) {
    auto priorities = settings.at("zone_priorities").get<std::vector<std::uint32_t>>();
    change.reorder_priorities(priorities, random_);
    changes["zone_priorities"] = priorities;
  }
  if (!change.protected_feeders.empty()) {
    auto feeders = settings.at("protected_feeders").get<std::set<FeederId>>();
    feeders.insert(change.protected_feeders.begin(), change.protected_feeders.end());
    changes["protected_feeders"] = feeders;
  }
  return changes;
}

void OperatorActions::commit_settings(const action::SetSettings& change) {
  // Computed once, since a request without a response may have been committed.
  std::optional<json> changes;
  for (const Duration deadline = read_monotonic_clock() + retry_timeout;
       !is_stopping_ && read_monotonic_clock() < deadline;
       std::this_thread::sleep_for(retry_interval)) {
    const auto body = cluster_.get_api().fetch_body("/api/v1/settings");
    if (!body) {
      continue;
    }
    const json current = json::parse(*body);
    changes = changes ? *changes : make_changes(change, current.at("settings"));
    const json request = {{"expected_revision", current.at("revision")}, {"changes", *changes}};
    const auto response =
        cluster_.get_api().send_request("PATCH", "/api/v1/settings", request.dump());
    if (response && response->is_success()) {
      return;
    }
    if (response && std::ranges::count(invalid_request_statuses, response->status) > 0) {
      throw std::runtime_error("set_settings was refused: " + response->get_error_message());
    }
  }
  print_line("warning: a set_settings step was never committed");
}

void OperatorActions::start_restoration(bool repeats) {
  repeats_restoration_ = repeats;
  restoration_deadline_ = read_wall_clock() + retry_timeout;
  last_refusal_.clear();
}

void OperatorActions::cancel_restoration() {
  const std::size_t open_count = cluster_.get_equipment().list_open_feeders().size();
  if (std::exchange(restoration_deadline_, std::nullopt) && open_count > 0) {
    print_line("warning: the last restore ends with {} feeders open{}", open_count, last_refusal_);
  }
}

TimePoint OperatorActions::handle_timers(TimePoint now) {
  if (is_restoring() && now >= next_request_time_) {
    if (now >= *restoration_deadline_ || cluster_.get_equipment().list_open_feeders().empty()) {
      cancel_restoration();
    } else {
      request_restoration();
    }
  }
  return is_restoring() ? next_request_time_ : no_deadline;
}

void OperatorActions::confirm_openings() {
  const auto body = cluster_.get_api().fetch_body("/api/v1/zones");
  if (!body) {
    return;
  }
  const json document = json::parse(*body);
  json request;
  for (const json& zone : document.at("zones")) {
    for (const json& opening : zone.value("unproven_openings", json::array())) {
      if (!opening.at("opening_id").is_null()) {
        request["confirmed_openings"].push_back(opening);
      }
    }
  }
  if (!request.empty()) {
    cluster_.get_api().send_request("POST", "/api/v1/restorations", request.dump());
  }
}

void OperatorActions::request_restoration() {
  next_request_time_ = no_deadline;
  const bool confirms_openings = repeats_restoration_ && has_standing_restoration_;
  const bool is_queued = restoration_worker_.try_submit([this, confirms_openings] {
    if (confirms_openings) {
      confirm_openings();
    }
    const auto response = cluster_.get_api().send_request("POST", "/api/v1/restorations", "{}");
    cluster_.get_tasks().post([this, response] {
      const bool is_accepted = response && response->is_success();
      has_standing_restoration_ =
          is_accepted || (response && response->get_error_message().find("is still to close") !=
                                          std::string::npos);
      next_request_time_ =
          read_wall_clock() + (has_standing_restoration_ ? reclose_time : retry_interval);
      if (is_accepted && !repeats_restoration_) {
        restoration_deadline_.reset();
      }
      last_refusal_ = is_accepted ? ""
                      : response  ? ": " + response->get_error_message()
                                  : ": no controller answers";
    });
  });
  RAS_CHECK(is_queued, "two restoration requests are in progress");
}

}  // namespace ras::sim
