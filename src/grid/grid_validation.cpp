#include <algorithm>
#include <cmath>
#include <set>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "grid/ac_data.hpp"
#include "grid/asset_keys.hpp"
#include "grid/grid_file.hpp"
#include "grid/trippable_units.hpp"

namespace ras {
namespace {

/// Far above any real power, and low enough for sums in integer kilowatts.
constexpr double max_magnitude = 1e9;

/// Checks the fields of one element and names it in each error.
class ElementChecker {
 public:
  explicit ElementChecker(std::string_view list, std::optional<std::size_t> index = std::nullopt)
      : list_(list), index_(index) {}

  void require(bool condition, std::string_view field, double value, std::string_view rule) const {
    if (!condition) {
      const std::string subscript = index_ ? fmt::format("[{}]", *index_) : "";
      throw InputError("{}{}: {} is {}, but must be {}", list_, subscript, field, value, rule);
    }
  }
  void check_index(std::string_view field, std::uint32_t value, std::size_t count) const {
    if (value >= count) {
      require(false, field, value, fmt::format("below {}", count));
    }
  }
  void check_finite(std::string_view field, double value) const {
    require(std::abs(value) <= max_magnitude, field, value, "between -1e9 and 1e9");
  }
  void check_non_negative(std::string_view field, double value) const {
    require(value >= 0 && value <= max_magnitude, field, value, "between 0 and 1e9");
  }
  void check_positive(std::string_view field, double value) const {
    require(value > 0 && value <= max_magnitude, field, value, "positive and at most 1e9");
  }

 private:
  std::string_view list_;
  std::optional<std::size_t> index_;
};

template <typename Element, typename Check>
void check_elements(std::string_view list, const std::vector<Element>& elements, Check check) {
  for (std::size_t index = 0; index < elements.size(); ++index) {
    check(ElementChecker(list, index), elements[index]);
  }
}

void validate_frequency(const FrequencyModel& frequency) {
  const ElementChecker checker("frequency");
  checker.check_positive("nominal_hz", frequency.nominal_hz);
  checker.check_positive("droop_pu", frequency.droop_pu);
  checker.check_positive("governor_time_constant_s", frequency.governor_time_constant_s);
  checker.check_positive("agc_time_constant_s", frequency.agc_time_constant_s);
  checker.check_non_negative("load_damping_pu", frequency.load_damping_pu);
  checker.check_non_negative("max_headroom_mw", frequency.max_headroom_mw.value_or(0));
  checker.require(frequency.governor_fast_fraction >= 0 && frequency.governor_fast_fraction <= 1,
                  "governor_fast_fraction", frequency.governor_fast_fraction, "between 0 and 1");
  double previous_hz = frequency.security_limit_hz;
  checker.require(previous_hz > 0 && previous_hz < frequency.nominal_hz, "security_limit_hz",
                  previous_hz, "positive and below nominal_hz");
  for (const double stage_hz : frequency.underfrequency_stages_hz) {
    checker.require(stage_hz > 0 && stage_hz < previous_hz, "a stage of underfrequency_stages_hz",
                    stage_hz, "positive, below security_limit_hz and below the previous stage");
    previous_hz = stage_hz;
  }
}

template <typename Element>
void validate_element_keys(std::string_view list, const std::vector<Element>& elements) {
  std::map<std::string, std::size_t> indices;
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const std::string& key = elements[index].asset_key;
    if (key.empty() || elements[index].is_retired) {
      continue;
    }
    if (const auto [earlier, is_new] = indices.emplace(fold_name(key), index); !is_new) {
      throw InputError("{0}[{1}]: asset_key is '{2}', as in {0}[{3}]", list, index, key,
                       earlier->second);
    }
  }
}

void validate_equipment(const GridModel& model) {
  const std::size_t bus_count = model.buses.size();
  check_elements("branches", model.branches, [&](const auto& checker, const Branch& branch) {
    checker.check_index("from_bus", branch.from_bus, bus_count);
    checker.check_index("to_bus", branch.to_bus, bus_count);
    checker.require(branch.from_bus != branch.to_bus, "to_bus", branch.to_bus, "another bus");
    checker.check_finite("reactance_pu", branch.reactance_pu);
    checker.require(std::abs(branch.reactance_pu) >= 1 / max_magnitude, "reactance_pu",
                    branch.reactance_pu, "at least 1e-9 in magnitude");
    checker.check_finite("phase_shift_rad", branch.phase_shift_rad);
    checker.check_non_negative("emergency_rating_mw", branch.emergency_rating_mw);
  });
  check_elements("generators", model.generators, [&](const auto& checker, const Generator& unit) {
    checker.check_index("bus", unit.bus, bus_count);
    checker.check_finite("output_mw", unit.output_mw);
    checker.check_non_negative("capacity_mw", unit.capacity_mw);
    checker.check_non_negative("participation", unit.participation);
    checker.check_non_negative("inertia_mw_s", unit.inertia_mw_s);
    checker.check_non_negative("governor_gain_mw_per_hz", unit.governor_gain_mw_per_hz.value_or(0));
    checker.check_non_negative("governor_max_mw", unit.governor_max_mw.value_or(0));
    checker.check_non_negative("governor_min_mw", unit.governor_min_mw.value_or(0));
  });
  if (std::ranges::none_of(model.generators, [](const Generator& unit) {
        return unit.is_in_service && unit.participation > 0;
      })) {
    throw InputError("generators: no generator in service has a positive participation");
  }
  check_elements("feeders", model.feeders, [&](const auto& checker, const Feeder& feeder) {
    checker.check_index("bus", feeder.bus, bus_count);
    checker.check_finite("load_mw", feeder.load_mw);
    if (feeder.underfrequency_stage) {
      checker.check_index("underfrequency_stage", *feeder.underfrequency_stage,
                          model.frequency.underfrequency_stages_hz.size());
    }
  });
}

void validate_contingencies(const GridModel& model) {
  check_elements("detector_sites", model.detector_sites, [&](const auto& checker, auto site) {
    checker.check_index("substation", site, model.substations.size());
  });
  check_elements("retired_detector_sites", model.retired_detector_sites,
                 [&](const auto& checker, auto site) {
                   checker.check_index("site", site, model.detector_sites.size());
                 });
  check_elements("embedded_dc_terminals", model.embedded_dc_terminals,
                 [&](const auto& checker, auto generator) {
                   checker.check_index("generator", generator, model.generators.size());
                 });
  std::set<std::pair<bool, std::uint32_t>> monitored;
  check_elements("contingencies", model.contingencies, [&](const auto& checker, const auto& item) {
    const bool is_line = item.kind == ContingencyKind::line;
    checker.check_index("element", item.element,
                        is_line ? model.branches.size() : model.generators.size());
    checker.check_index("detector_site", item.detector_site, model.detector_sites.size());
    if (const auto remote_site = item.remote_detector_site) {
      checker.check_index("remote_detector_site", *remote_site, model.detector_sites.size());
      checker.require(is_line && remote_site != item.detector_site, "remote_detector_site",
                      *remote_site, "the second site of a line");
    }
    checker.require(monitored.emplace(is_line, item.element).second, "element", item.element,
                    "monitored by one contingency only");
    checker.require(is_line || model.generators[item.element].is_interconnector ==
                                   (item.kind == ContingencyKind::interconnector),
                    "element", item.element, "of the contingency's kind");
    if (!is_line && !item.is_retired &&
        std::ranges::count(model.embedded_dc_terminals, item.element) > 0) {
      throw InputError(
          "contingency '{}' is a DC line within one AC island. Its trip loses no supply and moves "
          "its power to the AC branches, which the scheme cannot model; remove it from the list",
          item.name);
    }
  });
}

void validate_groups(const GridModel& model) {
  check_elements("groups", model.groups, [&](const auto& checker, const ContingencyGroup& group) {
    const std::size_t size = group.contingencies.size();
    checker.require(size >= 2 && size <= ContingencyGroup::max_size, "the size of contingencies",
                    double(size), fmt::format("2 to {}", ContingencyGroup::max_size));
    std::set<ContingencyId> members;
    for (const ContingencyId id : group.contingencies) {
      checker.check_index("a member of contingencies", id, model.contingencies.size());
      checker.require(members.insert(id).second, "a member of contingencies", id, "listed once");
    }
  });
}

void validate_ac_data(const GridModel& model, const AcData& data) {
  const ElementChecker ac_checker("ac");
  const auto check_size = [&](std::string_view list, std::size_t size, std::size_t expected) {
    ac_checker.require(size == expected, fmt::format("the size of {}", list), double(size),
                       fmt::format("{}, that of the grid's {}", expected, list));
  };
  check_size("buses", data.buses.size(), model.buses.size());
  check_size("branches", data.branches.size(), model.branches.size());
  check_size("generators", data.generators.size(), model.generators.size());
  ac_checker.require(data.min_voltage_pu > 0 && data.min_voltage_pu < 1, "min_voltage_pu",
                     data.min_voltage_pu, "above 0 and below 1");
  check_elements("ac.buses", data.buses, [](const auto& checker, const AcBus& bus) {
    checker.check_finite("load_mw", bus.load_mw);
    checker.check_finite("load_mvar", bus.load_mvar);
    checker.check_finite("shunt_mw", bus.shunt_mw);
    checker.check_finite("shunt_mvar", bus.shunt_mvar);
  });
  check_elements("ac.branches", data.branches, [](const auto& checker, const AcBranch& branch) {
    checker.check_finite("resistance_pu", branch.resistance_pu);
    checker.check_finite("charging_pu", branch.charging_pu);
    checker.check_positive("tap_ratio", branch.tap_ratio);
    const AcEndShunts shunts = branch.end_shunts.value_or(AcEndShunts{});
    std::apply(
        [&](auto... values) { (checker.check_finite("a member of end_shunts", values), ...); },
        shunts.tie_fields());
  });
  check_elements("ac.generators", data.generators, [](const auto& checker, const auto& unit) {
    checker.check_non_negative("voltage_pu", unit.voltage_pu);
    checker.check_finite("min_mvar", unit.min_mvar);
    checker.check_finite("max_mvar", unit.max_mvar);
    checker.require(unit.max_mvar >= unit.min_mvar, "max_mvar", unit.max_mvar, "at least min_mvar");
  });
}

}  // namespace

void validate_grid(const GridModel& model) {
  ElementChecker("grid").check_positive("base_mva", model.base_mva);
  validate_frequency(model.frequency);
  check_elements("substations", model.substations, [&](const auto& checker, const auto& item) {
    checker.check_index("zone", item.zone, model.zones.size());
  });
  check_elements("buses", model.buses, [&](const auto& checker, const Bus& bus) {
    checker.check_index("substation", bus.substation, model.substations.size());
  });
  validate_equipment(model);
  validate_asset_keys(model);
  validate_element_keys("branches", model.branches);
  validate_element_keys("generators", model.generators);
  validate_contingencies(model);
  validate_groups(model);
  validate_trippable_units(model);
  if (model.ac) {
    validate_ac_data(model, *model.ac);
  }
}

}  // namespace ras
