#include "sim/runner/cluster_monitor.hpp"

#include "base/time_units.hpp"

namespace ras::sim {

using nlohmann::json;

ClusterMonitor::ClusterMonitor(const std::filesystem::path& directory, Handlers handlers)
    : handlers_(std::move(handlers)),
      log_(directory, "log.jsonl"),
      alarms_(directory, "alarms.jsonl"),
      versions_(directory, "versions.jsonl") {}

void ClusterMonitor::add_output(std::string_view text, TimePoint now) {
  partial_line_ += text;
  std::string_view rest = partial_line_;
  for (std::size_t end = 0; (end = rest.find('\n')) != std::string_view::npos;) {
    json line = json::parse(rest.substr(0, end), nullptr, false);
    if (!line.is_object()) {
      line = {{"text", rest.substr(0, end)}};
    }
    rest.remove_prefix(end + 1);
    const auto monotonic = line.find("monotonic_us");
    line["time_us"] = to_microseconds(
        monotonic == line.end() ? now
                                : monotonic_origin_ + Duration(monotonic->get<std::int64_t>()));
    log_.add_record(line);
    const auto node = parse_node_id(line.value("node", ""));
    if (node && !line.contains("truncated")) {
      handle_line(line, *node, now);
    }
  }
  partial_line_.erase(0, partial_line_.size() - rest.size());
  for (RecordFile* file : {&log_, &alarms_, &versions_}) {
    file->flush_records();
  }
}

void ClusterMonitor::handle_line(const json& line, NodeId node, TimePoint now) {
  const std::string event = line.value("event", "");
  if (event == "started") {
    handlers_.handle_start(node);
  } else if (event == "armed") {
    armed_nodes_.insert(node);
  } else if (event == "alarm") {
    handle_alarm(line, node);
  } else if (event == "version_stored") {
    versions_.add_record({{"time_us", line.at("time_us")},
                          {"controller", node.index},
                          {"version", line.at("version")},
                          {"digest", line.at("digest")}});
  } else if (event == "version_pushed" && line.at("version") > pushed_version_) {
    pushed_version_ = line.at("version");
    const TimePoint activation_time(Duration(line.at("activation_time_us").get<std::int64_t>()));
    handlers_.handle_push({pushed_version_, now, activation_time});
  } else if (event == "leader" && line.at("term") >= leader_term_) {
    leader_term_ = line.at("term");
    leader_ = node.index;
  } else if (event == "telemetry") {
    samples_.push_back({node, now, line.at("received_per_s")});
  }
}

void ClusterMonitor::handle_alarm(json record, NodeId node) {
  record.erase("event");
  record.erase("monotonic_us");
  if (is_recording_alarms_) {
    alarms_.add_record(record);
  }
  auto& nodes = active_alarms_[record.at("alarm").get<std::string>()];
  if (record.at("active")) {
    nodes[node] = std::move(record);
  } else {
    nodes.erase(node);
  }
}

void ClusterMonitor::start_recording_alarms() {
  is_recording_alarms_ = true;
  for (const auto& [alarm, nodes] : active_alarms_) {
    for (const auto& [node, record] : nodes) {
      alarms_.add_record(record);
    }
  }
  alarms_.flush_records();
}

}  // namespace ras::sim
