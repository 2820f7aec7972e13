#include "grid/grid_file.hpp"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "grid/ac_data.hpp"
#include "grid/retirement.hpp"

namespace ras {
namespace {

using Json = nlohmann::json;

constexpr std::uint32_t format_version = 1;

// One list of fields serves reading and writing.
#define RAS_VISIT(field) visit(#field, value.field, true)
// A field that may be missing, and is not written while it is empty or false.
#define RAS_VISIT_OPTIONAL(field) visit(#field, value.field, false)

void visit_fields(FrequencyModel& value, auto visit) {
  RAS_VISIT(nominal_hz), RAS_VISIT(security_limit_hz), RAS_VISIT(underfrequency_stages_hz);
  RAS_VISIT(droop_pu), RAS_VISIT(governor_fast_fraction), RAS_VISIT(governor_time_constant_s);
  RAS_VISIT(load_damping_pu), RAS_VISIT(agc_time_constant_s), RAS_VISIT_OPTIONAL(max_headroom_mw);
}
void visit_fields(Zone& value, auto visit) {
  RAS_VISIT(name);
}
void visit_fields(Substation& value, auto visit) {
  RAS_VISIT(name), RAS_VISIT(zone), RAS_VISIT_OPTIONAL(is_retired);
  RAS_VISIT_OPTIONAL(is_ems_only);
}
void visit_fields(Bus& value, auto visit) {
  RAS_VISIT(substation), RAS_VISIT_OPTIONAL(asset_key);
}
void visit_fields(Branch& value, auto visit) {
  RAS_VISIT(from_bus), RAS_VISIT(to_bus), RAS_VISIT(reactance_pu), RAS_VISIT(phase_shift_rad);
  RAS_VISIT(emergency_rating_mw), RAS_VISIT(is_in_service), RAS_VISIT_OPTIONAL(is_retired);
  RAS_VISIT_OPTIONAL(asset_key);
}
void visit_fields(Generator& value, auto visit) {
  RAS_VISIT(bus), RAS_VISIT(output_mw), RAS_VISIT(capacity_mw), RAS_VISIT(participation);
  RAS_VISIT(inertia_mw_s), RAS_VISIT(is_interconnector), RAS_VISIT(is_in_service);
  RAS_VISIT_OPTIONAL(is_retired), RAS_VISIT_OPTIONAL(asset_key);
  RAS_VISIT_OPTIONAL(governor_gain_mw_per_hz), RAS_VISIT_OPTIONAL(governor_max_mw);
  RAS_VISIT_OPTIONAL(governor_min_mw);
}
void visit_fields(TrippableUnit& value, auto visit) {
  RAS_VISIT(generator), RAS_VISIT_OPTIONAL(cost), RAS_VISIT_OPTIONAL(response_ms);
}
void visit_fields(Feeder& value, auto visit) {
  RAS_VISIT(name), RAS_VISIT(bus), RAS_VISIT(load_mw), RAS_VISIT(is_protected);
  RAS_VISIT(underfrequency_stage), RAS_VISIT_OPTIONAL(is_retired), RAS_VISIT_OPTIONAL(asset_key);
}
void visit_fields(Contingency& value, auto visit) {
  RAS_VISIT(name), RAS_VISIT(kind), RAS_VISIT(element), RAS_VISIT(detector_site);
  RAS_VISIT_OPTIONAL(remote_detector_site), RAS_VISIT_OPTIONAL(is_retired);
}
void visit_fields(ContingencyGroup& value, auto visit) {
  RAS_VISIT(name), RAS_VISIT(contingencies);
}
void visit_fields(AcBus& value, auto visit) {
  RAS_VISIT(load_mw), RAS_VISIT(load_mvar), RAS_VISIT(shunt_mw), RAS_VISIT(shunt_mvar);
}
void visit_fields(AcEndShunts& value, auto visit) {
  RAS_VISIT(from_conductance_pu), RAS_VISIT(from_susceptance_pu);
  RAS_VISIT(to_conductance_pu), RAS_VISIT(to_susceptance_pu);
}
void visit_fields(AcBranch& value, auto visit) {
  RAS_VISIT(resistance_pu), RAS_VISIT(charging_pu), RAS_VISIT(tap_ratio);
  RAS_VISIT_OPTIONAL(end_shunts);
}
void visit_fields(AcGenerator& value, auto visit) {
  RAS_VISIT(voltage_pu), RAS_VISIT(min_mvar), RAS_VISIT(max_mvar);
}
void visit_fields(AcData& value, auto visit) {
  RAS_VISIT(min_voltage_pu), RAS_VISIT(buses), RAS_VISIT(branches), RAS_VISIT(generators);
}
void visit_fields(GridModel& value, auto visit) {
  RAS_VISIT(base_mva), RAS_VISIT(frequency), RAS_VISIT(zones), RAS_VISIT(substations);
  RAS_VISIT(buses), RAS_VISIT(branches), RAS_VISIT(generators), RAS_VISIT(feeders);
  RAS_VISIT(contingencies), RAS_VISIT(detector_sites);
  RAS_VISIT_OPTIONAL(groups), RAS_VISIT_OPTIONAL(ac), RAS_VISIT_OPTIONAL(retired_detector_sites);
  RAS_VISIT_OPTIONAL(embedded_dc_terminals);
  RAS_VISIT_OPTIONAL(trippable_units), RAS_VISIT_OPTIONAL(max_generation_trip_mw);
}

#undef RAS_VISIT
#undef RAS_VISIT_OPTIONAL

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_same_v<T, std::string>;
template <typename T>
concept List = std::is_same_v<T, std::vector<typename T::value_type>>;
template <typename T>
concept Optional = std::is_same_v<T, std::optional<typename T::value_type>>;
using AcPointer = std::shared_ptr<const AcData>;

template <typename T>
Json write_value(T& value) {
  if constexpr (Scalar<T> || std::is_same_v<T, UnitId>) {
    return value;
  } else if constexpr (std::is_same_v<T, ContingencyKind>) {
    return contingency_kind_names[static_cast<std::size_t>(value)];
  } else if constexpr (Optional<T>) {
    return value ? write_value(*value) : Json();
  } else if constexpr (std::is_same_v<T, AcPointer>) {
    if (!value) {
      return {};
    }
    AcData visited = *value;
    return write_value(visited);
  } else if constexpr (List<T>) {
    Json array = Json::array();
    for (auto& element : value) {
      array.push_back(write_value(element));
    }
    return array;
  } else {
    Json object;
    visit_fields(value, [&](const char* name, auto& field, bool is_required) {
      Json member = write_value(field);
      const bool is_empty =
          member.is_string() ? member.get_ref<std::string&>().empty() : member.empty();
      if (is_required || !(is_empty || member == false)) {
        object[name] = std::move(member);
      }
    });
    return object;
  }
}

void require_type(bool condition, const std::string& path, std::string_view expected) {
  if (!condition) {
    throw InputError("{} must be {}", path, expected);
  }
}

template <typename T>
void read_value(const Json& json, const std::string& path, T& value) {
  if constexpr (std::is_same_v<T, std::string>) {
    require_type(json.is_string(), path, "a string");
    json.get_to(value);
  } else if constexpr (std::is_same_v<T, bool>) {
    require_type(json.is_boolean(), path, "true or false");
    json.get_to(value);
  } else if constexpr (std::is_same_v<T, double>) {
    require_type(json.is_number(), path, "a number");
    json.get_to(value);
  } else if constexpr (std::is_same_v<T, std::uint32_t> || std::is_same_v<T, UnitId>) {
    require_type(json.is_number_unsigned() && json <= UINT32_MAX, path, "an unsigned integer");
    json.get_to(value);
  } else if constexpr (std::is_same_v<T, ContingencyKind>) {
    const auto name =
        std::ranges::find(contingency_kind_names, json.is_string() ? json.get<std::string>() : "");
    require_type(name != contingency_kind_names.end(), path,
                 R"("line", "interconnector" or "generator")");
    value = static_cast<ContingencyKind>(name - contingency_kind_names.begin());
  } else if constexpr (Optional<T>) {
    if (!json.is_null()) {
      read_value(json, path, value.emplace());
    }
  } else if constexpr (std::is_same_v<T, AcPointer>) {
    if (!json.is_null()) {
      const auto data = std::make_shared<AcData>();
      read_value(json, path, *data);
      value = data;
    }
  } else if constexpr (List<T>) {
    require_type(json.is_array(), path, "an array");
    value.resize(json.size());
    for (std::size_t index = 0; index < value.size(); ++index) {
      read_value(json[index], fmt::format("{}[{}]", path, index), value[index]);
    }
  } else {
    require_type(json.is_object(), path, "an object");
    visit_fields(value, [&](const char* name, auto& field, bool is_required) {
      const std::string field_path = path.empty() ? name : path + "." + name;
      if (json.contains(name)) {
        read_value(json[name], field_path, field);
      } else {
        require_type(!is_required, field_path, "present");
      }
    });
  }
}

}  // namespace

Json convert_grid_to_json(const GridModel& model) {
  GridModel visited = model;
  Json json = write_value(visited);
  json["format_version"] = format_version;
  return json;
}

std::string format_grid(const GridModel& model) {
  return convert_grid_to_json(model).dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

GridModel convert_json_to_grid(const Json& json, std::string_view source_name) {
  try {
    if (!json.contains("format_version") || json["format_version"] != format_version) {
      throw InputError("format_version must be {}", format_version);
    }
    GridModel model;
    read_value(json, "", model);
    validate_grid(model);
    apply_retirements(model);
    return model;
  } catch (const InputError& error) {
    throw InputError("{}: {}", source_name, error.what());
  }
}

GridModel parse_grid(std::string_view text, std::string_view source_name) {
  try {
    return convert_json_to_grid(Json::parse(text), source_name);
  } catch (const Json::exception& error) {
    throw InputError("{}: not a JSON grid file: {}", source_name, error.what());
  }
}

void save_grid(const GridModel& model, const std::filesystem::path& path) {
  write_file_durably(path, as_byte_view(format_grid(model)));
}

GridModel load_grid(const std::filesystem::path& path) {
  return parse_grid(read_file(path), path.string());
}

}  // namespace ras
