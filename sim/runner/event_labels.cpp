#include "sim/runner/event_labels.hpp"

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/files.hpp"
#include "base/ids.hpp"
#include "sim/equipment/record_file.hpp"

namespace ras::sim {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;
using Renaming = std::map<std::string, std::string>;

constexpr std::int64_t max_report_delay_us = 1'000'000;
/// The clocks of several hosts differ.
constexpr std::int64_t max_report_lead_us = 50'000;
/// Added to the number of an unreported loss if the scheme has used that number for another event.
constexpr std::uint32_t unreported_offset = 4'000'000'000;

void visit_records(const fs::path& path, const std::function<void(Json&)>& visit) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line) && !file.eof();) {
    Json record = Json::parse(line);
    visit(record);
  }
}

std::vector<Json*> find_ids(Json& record) {
  std::vector<Json*> ids;
  if (const auto id = record.find("event_id"); id != record.end() && id->is_string()) {
    ids.push_back(&*id);
  }
  for (const char* const key : {"event_ids", "run_down_event_ids"}) {
    if (const auto list = record.find(key); list != record.end()) {
      for (Json& id : *list) {
        ids.push_back(&id);
      }
    }
  }
  return ids;
}

void rename_events(const fs::path& path, const Renaming& renaming) {
  if (renaming.empty() || !fs::exists(path)) {
    return;
  }
  std::string text;
  visit_records(path, [&](Json& record) {
    for (Json* const id :
         record.contains("reported_ids") ? std::vector<Json*>() : find_ids(record)) {
      if (const auto renamed = renaming.find(id->get<std::string>()); renamed != renaming.end()) {
        *id = renamed->second;
      }
    }
    text += record.dump() + "\n";
  });
  write_file_durably(path, as_byte_view(text));
}

/// The events of the scheme, from its own records.
class SchemeEvents {
 public:
  explicit SchemeEvents(const fs::path& directory) {
    for (const char* const name :
         {"log.jsonl", record_names::breakers, record_names::actuators, "acknowledgements.jsonl"}) {
      visit_records(directory / name, [&](Json& record) {
        for (const Json* const id : find_ids(record)) {
          const std::int64_t time_us = record.at("time_us");
          std::int64_t& first_us =
              first_seen_us_.try_emplace(id->get<std::string>(), time_us).first->second;
          first_us = std::min(first_us, time_us);
        }
      });
    }
    visit_records(directory / "episodes.jsonl", [&](Json& record) {
      for (const Json* const id : find_ids(record)) {
        stored_ids_.insert(id->get<std::string>());
      }
    });
  }

  bool is_stored(const std::string& id) const { return stored_ids_.contains(id); }
  bool is_used(const std::string& id) const { return first_seen_us_.contains(id) || is_stored(id); }

  void take_name(const std::string& id) { taken_ids_.insert(id); }
  /// The names of the loss, those in the history first. Each name is returned for one loss only.
  std::vector<std::string> take_names(ContingencyId contingency, std::int64_t time_us) {
    std::vector<std::string> names;
    for (const auto& [name, first_us] : first_seen_us_) {
      if (first_us < time_us - max_report_lead_us || first_us > time_us + max_report_delay_us) {
        continue;
      }
      const auto id = parse_event_id(name);
      if (id && !id->is_test && id->contingency == contingency && taken_ids_.insert(name).second) {
        names.insert(is_stored(name) ? names.begin() : names.end(), name);
      }
    }
    return names;
  }

 private:
  std::map<std::string, std::int64_t> first_seen_us_;
  std::set<std::string> stored_ids_;
  std::set<std::string> taken_ids_;
};

}  // namespace

void unify_event_ids(const fs::path& directory) {
  SchemeEvents events(directory);
  Renaming equipment_ids;
  Renaming scheme_ids;
  // The line of a step has the scheme's ID already.
  visit_records(directory / record_names::detections, [&](Json& detection) {
    if (detection.contains("reported_ids")) {
      const std::string name = detection.at("event_id");
      events.take_name(name);
      if (detection.contains("run_down")) {
        equipment_ids.try_emplace(detection.at("loss_id"), name);
      }
    }
  });
  visit_records(directory / record_names::detections, [&](Json& detection) {
    if (detection.contains("reported_ids")) {
      return;
    }
    const std::string own_name = detection.at("event_id");
    const auto names = events.take_names(detection.at("contingency"), detection.at("time_us"));
    if (names.empty() && events.is_used(own_name)) {
      EventId id = parse_event_id(own_name).value();
      id.sequence += unreported_offset;
      equipment_ids[own_name] = to_string(id);
    } else if (!names.empty() && names.front() != own_name) {
      equipment_ids[own_name] = names.front();
    }
    // A second name in the history is a fault of the scheme, and must stay visible.
    for (const std::string& name : names) {
      if (name != names.front() && !events.is_stored(name)) {
        scheme_ids[name] = names.front();
      }
    }
  });
  for (const char* const name : {record_names::detections, record_names::physics, "steps.jsonl"}) {
    rename_events(directory / name, equipment_ids);
  }
  for (const char* const name : {record_names::breakers, record_names::actuators, "reports.jsonl",
                                 "acknowledgements.jsonl"}) {
    rename_events(directory / name, scheme_ids);
  }
}

}  // namespace ras::sim
