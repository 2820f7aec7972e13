#include <ranges>

#include "api/json_values.hpp"
#include "api/pagination.hpp"
#include "api/routes.hpp"
#include "arming/table_json.hpp"

namespace ras::api {
namespace {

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
  return context.tables.get_table(table);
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

Json convert_matrix(const GridModel& grid, CachedTable& table) {
  const ComputedTable& computed = table.get_computed();
  const ArmingMatrix& matrix = table.get_matrix(grid);
  Json rows = Json::array();
  for (ContingencyId contingency = 0; contingency < matrix.rows.size(); ++contingency) {
    Json row = convert_single_entry(computed, contingency);
    row["contingency"] = contingency;
    row["flow_mw"] = round_mw(computed.details.contingencies[contingency].flow_mw);
    std::ranges::transform(matrix.rows[contingency].zone_mw,
                           std::back_inserter(row["zone_mw"] = Json::array()), round_mw);
    rows.push_back(std::move(row));
  }
  return {{"table", convert_version(*table.stored)},
          {"contingencies", std::move(rows)},
          {"max_verified_size", computed.details.max_verified_size},
          {"verified_case_count", computed.details.verified_case_count},
          {"alarmed_case_count", computed.details.alarmed_cases.size()}};
}

}  // namespace

Reply list_tables(Context& /*context*/, const Request& request) {
  Paginator<StoredTable> paginator(request);
  for (const auto& [id, table] : request.get_history().tables) {
    paginator.add_item(make_sort_key(id.snapshot_time, id.version), *table);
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
  return {json_content_type, table->matrix_document.get([&] {
            return serialize_json(convert_matrix(context.grid, *table));
          })};
}

Reply get_zones(Context& context, const Request& request) {
  const GridModel& grid = context.grid;
  const auto table = get_queried_table(context, request);
  const TableDetails& details = table->get_computed().details;
  const ArmingMatrix& matrix = table->get_matrix(grid);

  std::vector<double> loads_mw(grid.zones.size());
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    loads_mw[grid.get_feeder_zone(feeder)] += details.feeder_kw.at(feeder) / 1000.0;
  }
  std::vector<std::vector<FeederId>> shed_feeders(grid.zones.size());
  for (const FeederId feeder : *request.view->shed_feeders) {
    shed_feeders[grid.get_feeder_zone(feeder)].push_back(feeder);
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
         {"sheddable_mw", round_mw(details.zone_sheddable_mw.at(zone))},
         {"armed_mw", round_mw(matrix.zone_armed_mw[zone])},
         {"shed_feeders", shed_feeders[zone]},
         {"substations", convert_counts(node_state_names, counts)}});
  }
  return Json{{"table", convert_version(*table->stored)},
              {"import_mw", round_mw(details.import_mw)},
              {"safe_import_limit_mw", round_mw(details.safe_import_limit_mw)},
              {"zones", std::move(zones)}};
}

Reply get_entry_explanation(Context& context, const Request& request) {
  const std::vector<ContingencyId> contingencies = parse_contingencies(context.grid, request);
  const auto table = get_queried_table(context, request);
  Json document = convert_explanation_to_json(
      explain_entry(context.grid, table->get_computed(), contingencies));
  document["version"] = table->stored->image.id.version;
  document["contingencies"] = contingencies;
  return document;
}

}  // namespace ras::api
