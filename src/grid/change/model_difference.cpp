#include "grid/change/model_difference.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "grid/asset_keys.hpp"
#include "grid/element_names.hpp"
#include "grid/grid_file.hpp"
#include "grid/retirement.hpp"

namespace ras {
namespace {

using Json = nlohmann::json;

/// The grid file's lists whose indices are IDs, each with the kind of its elements.
constexpr auto element_lists =
    std::to_array<std::pair<const char*, std::string_view>>({{"zones", "zone"},
                                                             {"substations", "substation"},
                                                             {"buses", "bus"},
                                                             {"branches", "branch"},
                                                             {"generators", "generator"},
                                                             {"feeders", "feeder"},
                                                             {"detector_sites", "detector_site"},
                                                             {"contingencies", "contingency"}});

/// The grid file, with all that describes an element in that element's object.
Json convert_for_comparison(const GridModel& model) {
  Json document = convert_grid_to_json(fill_asset_keys(model));
  for (std::uint32_t site = 0; site < model.detector_sites.size(); ++site) {
    document["detector_sites"][site] = {
        {"is_retired", is_retired(model, NodeId{Role::detector, 2 * site})}};
  }
  for (const TrippableUnit& unit : model.trippable_units) {
    document["generators"][get_generator_index(unit.generator)].update(
        {{"contracted", true}, {"cost", unit.cost}, {"response_ms", unit.response_ms}});
  }
  document.update(Json(document["frequency"]));
  if (model.ac) {
    for (const char* const list : {"buses", "branches", "generators"}) {
      for (std::size_t index = 0; index < document[list].size(); ++index) {
        document[list][index].update(document["ac"][list][index]);
      }
    }
    document["min_voltage_pu"] = document["ac"]["min_voltage_pu"];
  }
  for (const char* const member :
       {"ac", "frequency", "retired_detector_sites", "trippable_units"}) {
    document.erase(member);
  }
  return document;
}

std::string get_name(const GridModel& model, std::string_view kind, std::uint32_t id) {
  if (kind == "bus" || kind == "detector_site") {
    return model.substations[kind == "bus" ? model.buses[id].substation : model.detector_sites[id]]
        .name;
  }
  const auto index = std::ranges::find(element_kind_names, kind) - element_kind_names.begin();
  return get_element_name(model, {static_cast<ElementKind>(index), id});
}

Json list_changed_fields(const Json& before, const Json& after) {
  Json fields = Json::array();
  Json members = before;
  members.update(after);
  for (const auto& member : members.items()) {
    const Json old_value = before.value(member.key(), Json());
    const Json new_value = after.value(member.key(), Json());
    if (old_value != new_value) {
      fields.push_back({{"field", member.key()}, {"before", old_value}, {"after", new_value}});
    }
  }
  return fields;
}

/// before is null for a new ID. Returns an empty string if nothing in use has changed.
std::string_view classify_change(const Json* before, const Json& after) {
  const bool was_active = before != nullptr && !before->value("is_retired", false);
  if (after.value("is_retired", false)) {
    return was_active ? "retired" : "";
  }
  if (!was_active) {
    return before == nullptr ? "added" : "reinstated";
  }
  return *before == after ? "" : "changed";
}

}  // namespace

Json list_model_changes(const GridModel& before, const GridModel& after) {
  Json old_document = convert_for_comparison(before);
  Json new_document = convert_for_comparison(after);
  Json changes = Json::array();
  const auto add_change = [&](std::string_view action, std::string_view kind, Json id,
                              std::string name, Json fields) {
    changes.push_back({{"action", action},
                       {"kind", kind},
                       {"id", std::move(id)},
                       {"name", std::move(name)},
                       {"fields", std::move(fields)}});
  };
  for (const auto& [list, kind] : element_lists) {
    const Json old_elements = std::exchange(old_document[list], nullptr);
    const Json new_elements = std::exchange(new_document[list], nullptr);
    for (std::uint32_t id = 0; id < new_elements.size(); ++id) {
      const std::string_view action =
          classify_change(id < old_elements.size() ? &old_elements[id] : nullptr, new_elements[id]);
      if (!action.empty()) {
        add_change(action, kind, id, get_name(after, kind, id),
                   action == "changed" ? list_changed_fields(old_elements[id], new_elements[id])
                                       : Json::array());
      }
    }
  }
  if (old_document != new_document) {
    add_change("changed", "grid", nullptr, "", list_changed_fields(old_document, new_document));
  }
  return changes;
}

std::string summarize_model_changes(const Json& changes) {
  std::map<std::string, std::map<std::string, std::size_t>> counts;
  for (const Json& change : changes) {
    ++counts[change.at("kind")][change.at("action")];
  }
  std::vector<std::string> parts;
  for (const auto& [kind, action_counts] : counts) {
    std::vector<std::string> actions;
    for (const auto& [action, count] : action_counts) {
      actions.push_back(fmt::format("{} {}", count, action));
    }
    parts.push_back(fmt::format("{}: {}", kind, fmt::join(actions, ", ")));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace ras
