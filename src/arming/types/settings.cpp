#include "arming/types/settings.hpp"

#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/errors.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

using Json = nlohmann::json;

struct ScalarField {
  std::string_view name;
  double Settings::*member;
  double minimum;
  double maximum;
};

constexpr std::array<ScalarField, 9> scalar_fields = {{
    {"gain_scale", &Settings::gain_scale, min_gain, max_gain},
    {"branch_margin_percent", &Settings::branch_margin_percent, 0.1, 20},
    {"balance_margin_percent", &Settings::balance_margin_percent, 0, 100},
    {"priority_weight_percent", &Settings::priority_weight_percent, 1, 400},
    {"light_load_percent", &Settings::light_load_percent, 20, 100},
    {"peak_load_percent", &Settings::peak_load_percent, 100, 150},
    {"min_relief_percent", &Settings::min_relief_percent, 0.1, 100},
    {"overfrequency_reclose_s", &Settings::overfrequency_reclose_s, 0, 86400},
    {"underfrequency_reserve_percent", &Settings::underfrequency_reserve_percent, 0, 100},
}};

using Caps = std::map<std::uint32_t, double>;
constexpr double max_cap_mw = 1e7;

void check_range(std::string_view name, double value, double minimum, double maximum) {
  if (!(value >= minimum && value <= maximum)) {
    throw InputError("{}: {} is not between {} and {}", name, value, minimum, maximum);
  }
}

void check_size(std::string_view name, std::size_t size, std::size_t expected_size) {
  if (size != expected_size) {
    throw InputError("{}: has {} elements, expected {}", name, size, expected_size);
  }
}

void check_feeders(const GridModel& model, std::string_view name,
                   const std::vector<FeederId>& ids) {
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (ids[index] >= model.feeders.size()) {
      throw InputError("{}: feeder {} does not exist; the grid has {} feeders", name, ids[index],
                       model.feeders.size());
    }
    if (index > 0 && ids[index] <= ids[index - 1]) {
      throw InputError("{}: feeder {} is not in ascending order", name, ids[index]);
    }
  }
}

void check_inhibited_units(const GridModel& model, const UnitSet& units) {
  for (std::size_t index = 0; index < units.size(); ++index) {
    if (get_generator_index(units[index]) >= model.generators.size()) {
      throw InputError("inhibited_units: generator {} does not exist; the grid has {} generators",
                       get_generator_index(units[index]), model.generators.size());
    }
    if (index > 0 && units[index] <= units[index - 1]) {
      throw InputError("inhibited_units: generator {} is not in ascending order",
                       get_generator_index(units[index]));
    }
  }
}

void check_caps(std::string_view name, const Caps& caps_mw, std::size_t size) {
  for (const auto& [index, cap_mw] : caps_mw) {
    if (index >= size) {
      throw InputError("{}: index {} is not below {}", name, index, size);
    }
    check_range(fmt::format("{}[{}]", name, index), cap_mw, 0, max_cap_mw);
  }
}

Json convert_caps_to_json(const Caps& caps_mw, std::size_t size) {
  Json elements = Json::array_t(size);
  for (const auto& [index, cap_mw] : caps_mw) {
    elements.at(index) = cap_mw;
  }
  return elements;
}

[[noreturn]] void throw_type_error(std::string_view name, const Json& value,
                                   std::string_view expected) {
  throw InputError("{}: expected {}, got {:.60}", name, expected,
                   value.is_structured() ? value.type_name() : value.dump(-1, ' ', true));
}

void parse_value(std::string_view name, const Json& value, double& out) {
  if (!value.is_number()) {
    throw_type_error(name, value, "a number");
  }
  out = value.get<double>();
}

void parse_value(std::string_view name, const Json& value, std::uint32_t& out) {
  const double number = value.is_number() ? value.get<double>() : -1;
  if (!(number >= 0 && number <= UINT32_MAX) || number != std::floor(number)) {
    throw_type_error(name, value, "an integer from 0 to 4294967295");
  }
  out = static_cast<std::uint32_t>(number);
}

void parse_value(std::string_view name, const Json& value, UnitId& out) {
  std::uint32_t generator = 0;
  parse_value(name, value, generator);
  out = UnitId{generator};
}

void parse_value(std::string_view name, const Json& value, ContingencyMode& out) {
  const auto* mode = std::ranges::find(
      contingency_mode_names, value.is_string() ? value.get<std::string>() : std::string());
  if (mode == contingency_mode_names.end()) {
    throw_type_error(name, value, R"("armed", "disarmed" or "test")");
  }
  out = static_cast<ContingencyMode>(mode - contingency_mode_names.begin());
}

void parse_value(std::string_view name, const Json& value, std::optional<double>& out) {
  if (!value.is_null() && !value.is_number()) {
    throw_type_error(name, value, "a number, or null for no cap");
  }
  out = value.is_null() ? std::nullopt : std::optional(value.get<double>());
}

/// The elements of a std::vector<bool> cannot be passed by reference.
struct Flag {
  bool is_set = false;
};

void parse_value(std::string_view name, const Json& value, Flag& out) {
  if (!value.is_boolean()) {
    throw_type_error(name, value, "true or false");
  }
  out.is_set = value.get<bool>();
}

template <typename Element>
void parse_array(std::string_view name, const Json& value, std::vector<Element>& out) {
  if (!value.is_array()) {
    throw_type_error(name, value, "an array");
  }
  out.resize(value.size());
  for (std::size_t index = 0; index < out.size(); ++index) {
    parse_value(fmt::format("{}[{}]", name, index), value[index], out[index]);
  }
}

template <typename Element>
void patch_array(std::string_view name, const Json& value, std::vector<Element>& out) {
  if (!value.is_object()) {
    parse_array(name, value, out);
    return;
  }
  for (const auto& [key, element] : value.items()) {
    std::size_t index = 0;
    const auto [end, error] = std::from_chars(key.data(), key.data() + key.size(), index);
    if (error != std::errc() || end != key.data() + key.size() || index >= out.size()) {
      throw InputError("{}: key \"{:.60}\" is not an index below {}", name, key, out.size());
    }
    parse_value(fmt::format("{}[{}]", name, index), element, out[index]);
  }
}

void patch_caps(std::string_view name, const Json& value, std::size_t size, Caps& caps_mw) {
  std::vector<std::optional<double>> elements(size);
  for (const auto& [index, cap_mw] : caps_mw) {
    elements.at(index) = cap_mw;
  }
  patch_array(name, value, elements);
  check_size(name, elements.size(), size);
  caps_mw.clear();
  for (std::uint32_t index = 0; index < size; ++index) {
    if (const std::optional<double>& cap_mw = elements[index]) {
      caps_mw[index] = *cap_mw;
    }
  }
}

void patch_flags(std::string_view name, const Json& value, std::size_t size,
                 std::set<std::uint32_t>& indices) {
  std::vector<Flag> flags(size);
  for (const std::uint32_t index : indices) {
    flags.at(index).is_set = true;
  }
  patch_array(name, value, flags);
  check_size(name, flags.size(), size);
  indices.clear();
  for (std::uint32_t index = 0; index < size; ++index) {
    if (flags[index].is_set) {
      indices.insert(index);
    }
  }
}

void parse_feeder_set(std::string_view name, const Json& value, std::vector<FeederId>& out) {
  parse_array(name, value, out);
  sort_unique(out);
}

void patch_field(const GridModel& model, const std::string& name, const Json& value,
                 Settings& settings) {
  const auto* scalar = std::ranges::find(scalar_fields, name, &ScalarField::name);
  if (scalar != scalar_fields.end()) {
    parse_value(name, value, settings.*scalar->member);
  } else if (name == "zone_priorities") {
    patch_array(name, value, settings.zone_priorities);
  } else if (name == "gains") {
    patch_array(name, value, settings.gains);
  } else if (name == "modes") {
    patch_array(name, value, settings.modes);
  } else if (name == "contingency_caps_mw") {
    patch_caps(name, value, model.contingencies.size(), settings.contingency_caps_mw);
  } else if (name == "zone_caps_mw") {
    patch_caps(name, value, model.zones.size(), settings.zone_caps_mw);
  } else if (name == "allows_large_relief") {
    patch_flags(name, value, model.contingencies.size(), settings.large_relief_contingencies);
  } else if (name == "allows_relief_beyond_entry") {
    Flag flag;
    parse_value(name, value, flag);
    settings.allows_relief_beyond_entry = flag.is_set;
  } else if (name == "protected_feeders") {
    parse_feeder_set(name, value, settings.protected_feeders);
  } else if (name == "inhibited_feeders") {
    parse_feeder_set(name, value, settings.inhibited_feeders);
  } else if (name == "unclassified_feeders") {
    parse_feeder_set(name, value, settings.unclassified_feeders);
  } else if (name == "inhibited_units") {
    parse_array(name, value, settings.inhibited_units);
    sort_unique(settings.inhibited_units);
  } else {
    throw InputError("{:.60}: unknown setting", name);
  }
}

}  // namespace

Settings make_default_settings(const GridModel& model) {
  Settings settings;
  settings.zone_priorities.resize(model.zones.size());
  std::iota(settings.zone_priorities.begin(), settings.zone_priorities.end(), 0);
  settings.gains.assign(model.contingencies.size(), 1);
  settings.modes.assign(model.contingencies.size(), ContingencyMode::armed);
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.feeders[feeder].is_protected) {
      settings.protected_feeders.push_back(feeder);
    }
  }
  return settings;
}

void validate_settings(const GridModel& model, const Settings& settings) {
  check_size("zone_priorities", settings.zone_priorities.size(), model.zones.size());
  check_size("gains", settings.gains.size(), model.contingencies.size());
  check_size("modes", settings.modes.size(), model.contingencies.size());
  for (std::size_t index = 0; index < settings.gains.size(); ++index) {
    check_range(fmt::format("gains[{}] ({})", index, model.contingencies[index].name),
                settings.gains[index], min_gain, max_gain);
    check_range(fmt::format("modes[{}]", index), static_cast<int>(settings.modes[index]), 0,
                contingency_mode_names.size() - 1);
  }
  for (const ScalarField& field : scalar_fields) {
    check_range(field.name, settings.*field.member, field.minimum, field.maximum);
  }
  check_caps("contingency_caps_mw", settings.contingency_caps_mw, model.contingencies.size());
  check_caps("zone_caps_mw", settings.zone_caps_mw, model.zones.size());
  for (const ContingencyId id : settings.large_relief_contingencies) {
    if (id >= model.contingencies.size()) {
      throw InputError("allows_large_relief: index {} is not below {}", id,
                       model.contingencies.size());
    }
  }
  check_feeders(model, "protected_feeders", settings.protected_feeders);
  check_feeders(model, "inhibited_feeders", settings.inhibited_feeders);
  check_feeders(model, "unclassified_feeders", settings.unclassified_feeders);
  check_inhibited_units(model, settings.inhibited_units);
}

Json convert_settings_to_json(const Settings& settings) {
  Json document = {{"zone_priorities", settings.zone_priorities},
                   {"gains", settings.gains},
                   {"modes", Json::array()},
                   {"protected_feeders", settings.protected_feeders},
                   {"inhibited_feeders", settings.inhibited_feeders}};
  if (!settings.unclassified_feeders.empty()) {
    document["unclassified_feeders"] = settings.unclassified_feeders;
  }
  if (!settings.inhibited_units.empty()) {
    document["inhibited_units"] = settings.inhibited_units;
  }
  document["contingency_caps_mw"] =
      convert_caps_to_json(settings.contingency_caps_mw, settings.gains.size());
  document["zone_caps_mw"] =
      convert_caps_to_json(settings.zone_caps_mw, settings.zone_priorities.size());
  Json& allows_large_relief = document["allows_large_relief"] = Json::array();
  for (ContingencyId id = 0; id < settings.gains.size(); ++id) {
    allows_large_relief.push_back(settings.large_relief_contingencies.contains(id));
  }
  document["allows_relief_beyond_entry"] = settings.allows_relief_beyond_entry;
  for (const ContingencyMode mode : settings.modes) {
    document["modes"].push_back(contingency_mode_names.at(static_cast<std::size_t>(mode)));
  }
  for (const ScalarField& field : scalar_fields) {
    document[std::string(field.name)] = settings.*field.member;
  }
  return document;
}

Settings apply_settings_patch(const GridModel& model, Settings settings, const Json& patch) {
  if (!patch.is_object()) {
    throw_type_error("settings", patch, "an object");
  }
  for (const auto& [name, value] : patch.items()) {
    patch_field(model, name, value, settings);
  }
  validate_settings(model, settings);
  return settings;
}

double get_contingency_cap_mw(const Settings& settings, ContingencyId id) {
  const auto cap = settings.contingency_caps_mw.find(id);
  return cap == settings.contingency_caps_mw.end() ? std::numeric_limits<double>::infinity()
                                                   : cap->second;
}

}  // namespace ras
