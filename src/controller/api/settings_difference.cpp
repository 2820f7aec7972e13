#include "controller/api/settings_difference.hpp"

#include "arming/ac/ac_check.hpp"
#include "arming/calculation/compute_table.hpp"
#include "arming/estimation/model_conversion.hpp"
#include "arming/import_limit/import_search.hpp"
#include "arming/reporting/arming_matrix.hpp"
#include "arming/reporting/table_json.hpp"
#include "controller/alarms/armed_load.hpp"
#include "controller/alarms/protection_state.hpp"
#include "controller/api/api_parameters.hpp"
#include "controller/api/json_values.hpp"
#include "controller/tables/table_calculator.hpp"

namespace ras::api {
namespace {

/// Both are in ascending order.
std::vector<FeederId> subtract_feeders(const std::vector<FeederId>& first,
                                       const std::vector<FeederId>& second) {
  std::vector<FeederId> difference;
  std::ranges::set_difference(first, second, std::back_inserter(difference));
  return difference;
}

/// Empty if the change from old_entry to new_entry removes no protection.
std::string describe_removed_protection(const Json& old_entry, const Json& new_entry) {
  if (old_entry["state"] != "armed") {
    return "";
  }
  if (new_entry["state"] != "armed") {
    const double unit_mw = old_entry["unit_mw"];
    return fmt::format("its loss would shed nothing, instead of {:.1f} MW{}",
                       old_entry["armed_mw"].get<double>(),
                       unit_mw > 0 ? fmt::format(" and {:.1f} MW of units", unit_mw) : "");
  }
  return old_entry["insecurity"] == "none" && new_entry["insecurity"] != "none"
             ? "its entry would leave the grid insecure"
             : "";
}

Json compare_single_entries(const GridModel& grid, const ComputedTable& before,
                            const ComputedTable& after, std::span<const ContingencyId> inactive) {
  const ImportLimit& old_limit = before.details.import_limit;
  const ImportLimit& new_limit = after.details.import_limit;
  const ArmingMatrix old_matrix = compute_arming_matrix(grid, before);
  const ArmingMatrix new_matrix = compute_arming_matrix(grid, after);
  const ArmedLoad old_load = compute_armed_load(grid, before, old_matrix, inactive);
  const ArmedLoad new_load = compute_armed_load(grid, after, new_matrix, inactive);
  Json removed_protections = Json::array();
  Json contingencies = Json::array();
  for (ContingencyId contingency = 0; contingency < grid.contingencies.size(); ++contingency) {
    Json old_entry = convert_single_entry(before, contingency);
    Json new_entry = convert_single_entry(after, contingency);
    if (const std::string reason = describe_removed_protection(old_entry, new_entry);
        !reason.empty()) {
      removed_protections.push_back({{"contingency", contingency}, {"reason", reason}});
    }
    const auto apply_arming = [&](const ArmedLoad& load, const ArmingMatrix& matrix, Json& entry) {
      if (load.is_armed[contingency]) {
        return matrix.rows[contingency].feeders;
      }
      clear_armed_amounts(entry);
      if (entry["state"] == "armed") {
        entry["state"] =
            is_out_of_service(grid, before, contingency) ? "out_of_service" : "unprotected";
      }
      return std::vector<FeederId>{};
    };
    const std::vector<FeederId> old_feeders = apply_arming(old_load, old_matrix, old_entry);
    const std::vector<FeederId> new_feeders = apply_arming(new_load, new_matrix, new_entry);
    old_entry["units"] =
        old_load.is_armed[contingency] ? old_matrix.rows[contingency].units : UnitSet{};
    new_entry["units"] =
        new_load.is_armed[contingency] ? new_matrix.rows[contingency].units : UnitSet{};
    if (old_feeders != new_feeders || old_entry["units"] != new_entry["units"] ||
        old_entry["state"] != new_entry["state"] ||
        old_entry["shortfall_mw"] != new_entry["shortfall_mw"] ||
        old_entry["insecurity"] != new_entry["insecurity"]) {
      contingencies.push_back(
          {{"contingency", contingency},
           {"before", old_entry},
           {"after", new_entry},
           {"added_feeder_count", subtract_feeders(new_feeders, old_feeders).size()},
           {"removed_feeder_count", subtract_feeders(old_feeders, new_feeders).size()}});
    }
  }
  const auto make_pair = [](double old_mw, double new_mw) {
    return Json{{"before", round_mw(old_mw)}, {"after", round_mw(new_mw)}};
  };
  Json zones = Json::array();
  for (ZoneId zone = 0; zone < grid.zones.size(); ++zone) {
    zones.push_back(
        {{"zone", zone}, {"armed_mw", make_pair(old_load.zone_mw[zone], new_load.zone_mw[zone])}});
  }
  return {{"contingencies", std::move(contingencies)},
          {"removed_protections", std::move(removed_protections)},
          {"zones", std::move(zones)},
          {"safe_import_limit_mw", make_pair(old_limit.limit_mw, new_limit.limit_mw)},
          {"import_limit",
           {{"before", convert_import_limit_to_json(old_limit)},
            {"after", convert_import_limit_to_json(new_limit)}}}};
}

/// On a large grid, the result is pending, with the highest import that has passed in time.
ImportLimit preview_import_limit(const GridModel& grid, const GridSnapshot& snapshot,
                                 const Settings& settings, const StoredTable& local_default,
                                 const TablePointer& newest) {
  const Duration deadline = read_monotonic_clock() + ApiParameters::preview_search_timeout;
  const ComputedTable credited = decode_stored_table(local_default);
  ImportSearch search(grid, snapshot, settings, {.default_table = &credited},
                      newest ? decode_stored_details(*newest).import_limit.limit_mw : 0);
  while (!search.is_finished() && read_monotonic_clock() < deadline) {
    search.run_probe();
  }
  return search.get_limit();
}

/// The newest table shows only the units that the register in force has made the best, so this
/// searches for them again. It takes the limits of the AC check, but none of its corrections.
ComputedTable search_single_entries(const GridModel& grid, const GridSnapshot& snapshot,
                                    const Settings& settings, const StoredTable& local_default) {
  const ComputedTable credited = decode_stored_table(local_default);
  const AcCorrections corrections = compute_unit_search_limits(grid, snapshot);
  // A national grid then stays well within the read timeout of a client.
  constexpr std::size_t thread_count = 4;
  ComputeOptions options{.default_table = &credited,
                         .thread_count = thread_count,
                         .includes_combinations = false,
                         .ac_corrections = &corrections};
  const UnitCandidates candidates = search_unit_candidates(grid, snapshot, settings, options);
  options.unit_candidates = &candidates;
  return compute_table(grid, snapshot, settings, options);
}

}  // namespace

Json list_settings_changes(const Settings& before, const Settings& after) {
  Json old_fields = convert_settings_to_json(before);
  Json new_fields = convert_settings_to_json(after);
  old_fields["unclassified_feeders"] = before.unclassified_feeders;
  new_fields["unclassified_feeders"] = after.unclassified_feeders;
  old_fields["inhibited_units"] = before.inhibited_units;
  new_fields["inhibited_units"] = after.inhibited_units;
  Json changes = Json::array();
  for (const auto& member : new_fields.items()) {
    const std::string& field = member.key();
    const Json& old_value = old_fields[field];
    const Json& new_value = member.value();
    const auto add_change = [&](const Json& index, const Json& from, const Json& to) {
      if (from != to) {
        changes.push_back({{"field", field}, {"index", index}, {"before", from}, {"after", to}});
      }
    };
    if (field.ends_with("_feeders") || field.ends_with("_units")) {
      for (const FeederId feeder : subtract_feeders(new_value, old_value)) {
        add_change(feeder, false, true);
      }
      for (const FeederId feeder : subtract_feeders(old_value, new_value)) {
        add_change(feeder, true, false);
      }
    } else if (new_value.is_array()) {
      for (std::size_t index = 0; index < new_value.size(); ++index) {
        add_change(index, index < old_value.size() ? old_value[index] : Json(), new_value[index]);
      }
    } else {
      add_change(nullptr, old_value, new_value);
    }
  }
  return changes;
}

Json preview_entries(Context& context, const ControllerView& view,
                     const std::shared_ptr<const GridModel>& grid, const Settings& settings) {
  if (!view.grid_snapshot) {
    throw HttpError(http_status::unavailable, "this controller has no grid snapshot yet");
  }
  const History& history = *view.history;
  const BlockingSection blocking;
  const std::scoped_lock lock(context.preview_mutex);
  GridSnapshot snapshot = *view.grid_snapshot;
  TablePointer local_default = history.default_table;
  TablePointer newest = history.find_newest_table();
  const Settings& old_settings = history.settings.back()->settings;
  const bool changes_units = grid->trippable_units != context.grid.trippable_units ||
                             grid->max_generation_trip_mw != context.grid.max_generation_trip_mw ||
                             settings.inhibited_units != old_settings.inhibited_units;
  const auto compute_entries = [&](const GridModel& model, const Settings& previewed) {
    return changes_units
               ? search_single_entries(model, snapshot, previewed, *local_default)
               : compute_single_entries(model, snapshot, previewed, *local_default, newest);
  };
  // The active table is no baseline: it has an older snapshot, and keeps earlier choices.
  ComputedTable before = compute_entries(context.grid, old_settings);
  before.details.import_limit =
      preview_import_limit(context.grid, snapshot, old_settings, *local_default, newest);
  const auto inactive = list_inactive_contingencies(context.grid, before, *view.field);
  if (grid != context.model->grid) {
    extend_table(*grid, before);
    snapshot = convert_snapshot(context.grid, *grid, std::move(snapshot), true);
    local_default = bind_table_to_model(*local_default, grid);
    newest = newest ? bind_table_to_model(*newest, grid) : nullptr;
  }
  ComputedTable after = compute_entries(*grid, settings);
  after.details.import_limit =
      preview_import_limit(*grid, snapshot, settings, *local_default, newest);
  return compare_single_entries(*grid, before, after, inactive);
}

}  // namespace ras::api
