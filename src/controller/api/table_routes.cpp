#include <ranges>

#include "arming/reporting/table_json.hpp"
#include "arming/types/underfrequency_plan.hpp"
#include "base/time_units.hpp"
#include "controller/alarms/armed_load.hpp"
#include "controller/alarms/what_if.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"
#include "scheme/table/entry.hpp"

namespace ras::api {
namespace {

constexpr std::string_view no_vouching_model = "none";
constexpr std::size_t max_entry_contingency_count = 64;

/// version is a number or "active".
std::shared_ptr<CachedTable> get_cached_table(Context& context, const Request& request,
                                              const std::string& version) {
  const History& history = request.get_history();
  const bool is_active = version == "active";
  const TablePointer table =
      is_active ? history.find_active_table(request.view->status.time)
                : history.find_version(parse_integer(version, "version", 0, UINT64_MAX));
  if (!table) {
    throw is_active ? HttpError(http_status::unavailable, "no table is active yet")
                    : HttpError(http_status::not_found, "version {} is not stored", version);
  }
  return context.tables.get_table(history, table);
}

std::shared_ptr<CachedTable> get_queried_table(Context& context, const Request& request) {
  const auto version = request.query.find("version");
  return get_cached_table(context, request,
                          version == request.query.end() ? "active" : version->second);
}

std::vector<ContingencyId> parse_contingencies(const GridModel& grid, const Request& request) {
  const auto parameter = request.query.find("contingencies");
  if (parameter == request.query.end() || parameter->second.empty()) {
    throw InputError("contingencies is required, such as contingencies=3,17");
  }
  std::vector<ContingencyId> contingencies;
  for (const auto part : std::views::split(parameter->second, ',')) {
    const auto contingency =
        static_cast<ContingencyId>(parse_integer(std::string_view(part.begin(), part.end()),
                                                 "contingency", 0, grid.contingencies.size() - 1));
    if (std::ranges::count(contingencies, contingency) == 0) {
      contingencies.push_back(contingency);
    }
  }
  if (contingencies.size() > max_entry_contingency_count) {
    throw InputError("contingencies has {} IDs; the limit is {}", contingencies.size(),
                     max_entry_contingency_count);
  }
  return contingencies;
}

/// Such a version is a record of the past, which the field's present state does not change.
bool is_replaced(const Request& request, const TableId& table) {
  const TablePointer active = request.get_history().find_active_table(request.view->status.time);
  return active && table.version != default_version && table.version < active->image.id.version;
}

/// The contingencies whose entries in the table would not be shed, even if their mode is armed.
std::vector<ContingencyId> list_inactive(const Request& request, CachedTable& table) {
  return is_replaced(request, table.stored->image.id)
             ? std::vector<ContingencyId>{}
             : list_inactive_contingencies(*table.grid, table.get_computed(), *request.view->field);
}

/// Whether the loss would be detected, and every one of its targets would open.
bool is_entry_deliverable(const GridModel& grid, const FieldHealth* field,
                          std::span<const ContingencyId> members, std::span<const FeederId> targets,
                          const UnitSet& units) {
  return field == nullptr ||
         (std::ranges::none_of(
              members, [&](ContingencyId id) { return is_undetectable(grid, *field, id); }) &&
          list_unreachable_targets(grid, *field, members, targets).empty() &&
          list_unreachable_units(grid, *field, members, units).empty());
}

double sum_unit_outputs_mw(const TableDetails& details, const UnitSet& units) {
  double output_mw = 0;
  for (const UnitId unit : units) {
    output_mw += details.generator_mw.at(get_generator_index(unit));
  }
  return output_mw;
}

/// The under-frequency plan, at the loads of one table.
class PlanLoads {
 public:
  PlanLoads(const GridModel& grid, const TableDetails& details, const Settings& settings)
      : feeder_mw_(grid.feeders.size()) {
    const std::vector<double>& stages_hz = grid.frequency.underfrequency_stages_hz;
    const std::vector<FeederId> reserved_feeders = list_reserved_feeders(grid, settings);
    std::vector<std::pair<double, double>> stages_mw(stages_hz.size());
    for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
      if (is_in_underfrequency_plan(grid, settings, feeder)) {
        const double load_mw = feeder_mw_[feeder] =
            std::max(0.0, get_total_mw(details, {&feeder, 1}));
        auto& [stage_mw, reserved_mw] =
            stages_mw[grid.feeders[feeder].underfrequency_stage.value()];
        stage_mw += load_mw;
        reserved_mw += std::ranges::binary_search(reserved_feeders, feeder) ? load_mw : 0;
        total_mw_ += load_mw;
      }
    }
    for (std::size_t stage = 0; stage < stages_hz.size(); ++stage) {
      stages_.push_back({{"frequency_hz", stages_hz[stage]},
                         {"load_mw", round_mw(stages_mw[stage].first)},
                         {"reserved_mw", round_mw(stages_mw[stage].second)}});
    }
  }

  const Json& get_stages() const { return stages_; }
  void add_entry_share(std::span<const FeederId> feeders, Json& row) const {
    double load_mw = 0;
    for (const FeederId feeder : feeders) {
      load_mw += feeder_mw_[feeder];
    }
    row["underfrequency_mw"] = round_mw(load_mw);
    row["underfrequency_percent"] = total_mw_ > 0 ? std::round(1000 * load_mw / total_mw_) / 10 : 0;
  }

 private:
  /// 0 for a feeder that is not in the plan.
  std::vector<double> feeder_mw_;
  double total_mw_ = 0;
  Json stages_ = Json::array();
};

/// Adds what the rows of contingencies and of groups have beyond their entry's amounts.
Json complete_row(Json row, const GridModel& grid, const ContingencyDetails& entry,
                  const std::vector<double>& zone_mw) {
  row.update(convert_advice_to_json(grid, entry.overloads, entry.generator_changes));
  row["flow_mw"] = round_mw(entry.flow_mw);
  std::ranges::transform(zone_mw, std::back_inserter(row["zone_mw"] = Json::array()), round_mw);
  return row;
}

void add_protection(const Protection& protection, Json& row) {
  row["protection"] = protection_state_names.at(static_cast<std::size_t>(protection.state));
  row["protection_reason"] = protection.reason;
}

/// Groups have no stable IDs, so only the table's own model has their names.
Json convert_groups(const GridModel& grid, const ComputedTable& computed,
                    std::span<const Protection> protections, const ArmedLoad& armed,
                    const PlanLoads& plan, const FieldHealth* field, bool is_own_model) {
  Json rows = Json::array();
  for (const auto& [members, entry] : computed.details.groups) {
    std::vector<double> zone_mw(grid.zones.size());
    std::vector<ContingencyId> armed_members;
    std::ranges::copy_if(members, std::back_inserter(armed_members),
                         [&](ContingencyId id) { return armed.is_armed[id]; });
    const std::vector<FeederId> feeders = get_entry(computed.table, armed_members);
    for (const FeederId feeder : feeders) {
      zone_mw[grid.get_feeder_zone(feeder)] += get_total_mw(computed.details, {&feeder, 1});
    }
    const UnitSet units = get_unit_entry(computed.table.common, armed_members);
    Json row = convert_entry_amounts(entry);
    row["units"] = units;
    plan.add_entry_share(feeders, row);
    row["unit_mw"] = round_mw(sum_unit_outputs_mw(computed.details, units));
    const bool is_complete = armed_members.size() == members.size();
    if (!is_complete) {
      row["armed_mw"] = round_mw(get_total_mw(computed.details, feeders));
      row["feeder_count"] = feeders.size();
    }
    row["name"] = is_own_model ? grid.groups.at(rows.size()).name : "";
    row["contingencies"] = members;
    const Assurance assurance = get_assurance(computed.details, members);
    row["assurance"] = assurance_names.at(static_cast<std::size_t>(assurance));
    add_protection(assess_group(grid, protections, members, assurance), row);
    row["verified_by"] = is_complete && is_entry_deliverable(grid, field, members, feeders, units)
                             ? get_vouching_model(computed.details, members, assurance)
                             : no_vouching_model;
    row["ac"] = AcFinding{};
    rows.push_back(complete_row(std::move(row), grid, entry, zone_mw));
  }
  return rows;
}

/// field is null for a past table.
Json convert_matrix(const GridModel& grid, CachedTable& table, const Settings& settings,
                    const FieldHealth* field) {
  const ComputedTable& computed = table.get_computed();
  const ArmingMatrix& matrix = table.get_matrix();
  const ArmedLoad armed = compute_armed_load(grid, computed, matrix, table.inactive_contingencies);
  const std::vector<std::string_view> models = list_vouching_models(computed.details);
  const PlanLoads plan(grid, computed.details, settings);
  Json rows = Json::array();
  for (ContingencyId contingency = 0; contingency < matrix.rows.size(); ++contingency) {
    Json row = convert_single_entry(computed, contingency);
    row["contingency"] = contingency;
    const Protection& protection = table.protections[contingency];
    add_protection(protection, row);
    if (row["state"] == "armed" &&
        (protection.state == ProtectionState::out_of_service || !armed.is_armed[contingency])) {
      row["state"] = row["protection"];
    }
    row["entry_mw"] = row["armed_mw"];
    row["units"] = matrix.rows[contingency].units;
    std::vector<double> zone_mw = matrix.rows[contingency].zone_mw;
    if (!armed.is_armed[contingency]) {
      clear_armed_amounts(row);
      row["units"] = Json::array();
      std::ranges::fill(zone_mw, 0.0);
    }
    plan.add_entry_share(armed.is_armed[contingency] ? std::span(matrix.rows[contingency].feeders)
                                                     : std::span<const FeederId>{},
                         row);
    const bool is_effective =
        armed.is_armed[contingency] &&
        is_entry_deliverable(grid, field, {&contingency, 1}, matrix.rows[contingency].feeders,
                             matrix.rows[contingency].units);
    row["verified_by"] = is_effective ? models.at(contingency) : no_vouching_model;
    row["ac"] = computed.details.ac.get_finding(contingency);
    rows.push_back(
        complete_row(std::move(row), grid, computed.details.contingencies[contingency], zone_mw));
  }
  return {{"table", convert_version(*table.stored)},
          {"contingencies", std::move(rows)},
          {"groups", convert_groups(grid, computed, table.protections, armed, plan, field,
                                    !table.stored->later_model)},
          {"underfrequency_stages", plan.get_stages()},
          {"max_verified_size", computed.details.max_verified_size},
          {"verified_case_count", computed.details.verified_case_count},
          {"alarmed_case_count", computed.details.alarmed_cases.size()}};
}

}  // namespace

Reply list_tables(Context& /*context*/, const Request& request) {
  Paginator<StoredTable> paginator(request);
  for (const auto& [id, table] : request.get_history().tables) {
    paginator.add_item({id.version, id.digest_prefix}, *table);
  }
  return paginator.make_page([](const StoredTable& table) { return convert_version(table); });
}

Reply get_table(Context& context, const Request& request) {
  const auto table = get_cached_table(context, request, request.path_parameter);
  return {json_content_type, table->table_document.get([&] {
            Json document = convert_version(*table->stored);
            document["default_digest"] =
                fmt::format("{:016x}", table->stored->image.header.default_table.digest_prefix);
            return serialize_table(table->get_computed(), std::move(document));
          })};
}

Reply get_matrix(Context& context, const Request& request) {
  const auto table = get_queried_table(context, request);
  auto protections =
      assess_protection(*table->grid, *request.view, table->get_computed(), table->get_matrix());
  for (ContingencyId id = 0; id < protections.size(); ++id) {
    if (protections[id].state == ProtectionState::on_default &&
        is_alarmed(get_cached_table(context, request, "0")->get_computed().details, {&id, 1})) {
      protections[id].reason += ", and the local default can leave the grid insecure";
    }
  }
  auto inactive = list_inactive(request, *table);
  const std::scoped_lock lock(table->matrix_mutex);
  if (table->matrix_document.empty() || table->protections != protections ||
      table->inactive_contingencies != inactive) {
    table->inactive_contingencies = std::move(inactive);
    table->protections = std::move(protections);
    const FieldHealth* field =
        is_replaced(request, table->stored->image.id) ? nullptr : request.view->field.get();
    const History& history = request.get_history();
    const auto revision = history.find_settings(table->stored->settings_revision);
    const Settings& settings = (revision ? revision : history.settings.front())->settings;
    table->matrix_document = serialize_json(convert_matrix(*table->grid, *table, settings, field));
  }
  return {json_content_type, table->matrix_document};
}

Reply get_zones(Context& context, const Request& request) {
  const GridModel& grid = context.grid;
  const auto table = get_queried_table(context, request);
  const TableDetails& details = table->get_computed().details;
  const ArmingMatrix& matrix = table->get_matrix();
  // The table can be of an earlier model, with fewer zones and feeders.
  std::vector<double> armed_mw = compute_armed_load(*table->grid, table->get_computed(), matrix,
                                                    list_inactive(request, *table))
                                     .zone_mw;
  std::vector<float> sheddable_mw = details.zone_sheddable_mw;
  armed_mw.resize(grid.zones.size());
  sheddable_mw.resize(grid.zones.size());

  std::vector<double> loads_mw(grid.zones.size());
  for (FeederId feeder = 0; feeder < details.feeder_kw.size(); ++feeder) {
    loads_mw[grid.get_feeder_zone(feeder)] += details.feeder_kw.at(feeder) / 1000.0;
  }
  const auto group_by_zone = [&](const std::vector<FeederId>& feeders) {
    std::vector<std::vector<FeederId>> groups(grid.zones.size());
    for (const FeederId feeder : feeders) {
      groups[grid.get_feeder_zone(feeder)].push_back(feeder);
    }
    return groups;
  };
  const auto shed_feeders = group_by_zone(*request.view->shed_feeders);
  const auto unconfirmed_feeders = group_by_zone(request.view->unconfirmed_feeders);
  std::vector<Json> unproven_openings(grid.zones.size(), Json::array());
  for (const BreakerOpening& opening : request.view->unproven_openings) {
    unproven_openings[grid.get_feeder_zone(opening.feeder)].push_back(
        {{"feeder", opening.feeder},
         {"opening_id", opening.id != no_opening_id ? Json(opening.id) : Json()}});
  }
  std::vector<std::vector<NodeHealth>> substations(grid.zones.size());
  for (const NodeHealth& node : request.view->field->substations) {
    substations[grid.substations.at(node.node.index).zone].push_back(node);
  }

  Json zones = Json::array();
  for (ZoneId zone = 0; zone < grid.zones.size(); ++zone) {
    const auto counts = count_node_states(substations[zone], get_active_version(*request.view));
    zones.push_back(
        {{"zone", zone},
         {"priority", request.get_history().settings.back()->settings.zone_priorities.at(zone)},
         {"load_mw", round_mw(loads_mw[zone])},
         {"sheddable_mw", round_mw(sheddable_mw[zone])},
         {"armed_mw", round_mw(armed_mw[zone])},
         {"shed_feeders", shed_feeders[zone]},
         {"unconfirmed_feeders", unconfirmed_feeders[zone]},
         {"unproven_openings", unproven_openings[zone]},
         {"substations", convert_counts(node_state_names, counts)}});
  }
  const auto protections =
      assess_protection(*table->grid, *request.view, table->get_computed(), matrix);
  const ImportLimit limit =
      assess_import_limit(*table->grid, *request.view->field, details, matrix.rows,
                          request.view->history->is_monitor_only());
  Json import_limit = convert_import_limit_to_json(limit);
  const auto age = get_limit_age(limit, request.view->status.time);
  import_limit["age_s"] = age ? Json(to_seconds(*age)) : Json();
  return Json{{"table", convert_version(*table->stored)},
              {"import_mw", round_mw(details.import_mw)},
              {"safe_import_limit_mw", round_mw(limit.limit_mw)},
              {"import_limit", std::move(import_limit)},
              {"protection_counts",
               convert_counts(protection_state_names, count_protection_states(protections))},
              {"shed_revision", request.view->shed_revision},
              {"zones", std::move(zones)}};
}

Reply get_entry_explanation(Context& context, const Request& request) {
  const auto table = get_queried_table(context, request);
  const std::vector<ContingencyId> contingencies = parse_contingencies(*table->grid, request);
  const TableId& id = table->stored->image.id;
  if (const auto version = request.query.find("version");
      (version == request.query.end() || version->second == "active") &&
      request.view->status.time > id.snapshot_time + timing::table_life) {
    throw HttpError(http_status::unavailable,
                    "version {} has expired, so its entries are not what would be shed",
                    id.version);
  }
  const bool is_past = is_replaced(request, id);
  const WhatIf what_if = evaluate_what_if(
      *table->grid, table->get_computed(), is_past ? nullptr : request.view->field.get(),
      contingencies, is_past ? 0 : sum_manual_sheds_mw(request.get_history(), id));
  const EntryExplanation& explanation = what_if.explanation;
  Json document = convert_explanation_to_json(explanation);
  document.update(
      convert_advice_to_json(*table->grid, explanation.overloads, explanation.generator_changes));
  document["version"] = table->stored->image.id.version;
  document["contingencies"] = contingencies;
  document["undetectable_contingencies"] = what_if.undetectable_contingencies;
  document["out_of_service_contingencies"] = what_if.out_of_service_contingencies;
  document["unreachable_feeders"] = what_if.unreachable_feeders;
  document["units"] = Json::array();
  for (const auto& [unit, output_mw] : explanation.units_mw) {
    document["units"].push_back(
        {{"unit", unit},
         {"name", get_element_name(*table->grid, to_actuator_element(unit))},
         {"output_mw", round_mw(output_mw)}});
  }
  document["unit_mw"] = round_mw(sum_outputs_mw(explanation.units_mw));
  document["has_withheld_units"] = explanation.has_withheld_units;
  document["unreachable_units"] = what_if.unreachable_units;
  return document;
}

}  // namespace ras::api
