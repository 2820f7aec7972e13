#include <ranges>

#include "base/errors.hpp"
#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {
namespace {

using nlohmann::json;
/// By version and digest, when each controller first stored it.
using StoreTimes = std::map<std::pair<Version, std::string>, std::map<std::uint32_t, TimePoint>>;

/// ReferenceTable has validated the IDs.
FeederSet read_feeders(const json& items) {
  FeederSet feeders;
  for (const json& item : items) {
    feeders.insert(item.at("feeder").get<FeederId>());
  }
  return feeders;
}

void add_version(const json& record, StoreTimes& store_times, RunRecords& run) {
  const Version version = record.at("version");
  const std::string digest = record.at("digest");
  const std::size_t controller_count = run.faults.get_controllers().size();
  auto& stores = store_times[{version, digest}];
  if (version != default_version &&
      stores
          .emplace(read_index(record.at("controller"), "controller", controller_count),
                   read_time(record))
          .second &&
      stores.size() == controller_count / 2 + 1) {
    run.commits[version][digest] = std::ranges::max(stores | std::views::values);
  }
}

void add_default_limits(const json& record, RunRecords& run) {
  if (!record.contains("local_default")) {
    return;
  }
  const json& content = record.at("local_default");
  const auto read_mw = [](const json& value_kw) { return value_kw.get<double>() / 1000; };
  DefaultLimits& limits = run.default_limits.emplace_back();
  limits.headroom_mw = read_mw(content.at("headroom_kw"));
  for (ContingencyId id = 0; const json& rule : content.at("contingencies")) {
    if (rule.at("state") == "armed" && rule.at("loss_permille") > 0) {
      limits.supplies[id] = {rule.at("loss_permille").get<double>() / 1000,
                             read_mw(rule.at("max_loss_kw")),
                             read_mw(rule.at("max_power_kw")),
                             read_mw(rule.at("light_power_kw")),
                             read_mw(rule.at("peak_power_kw")),
                             rule.value("is_reversed", false) ? -1.0 : 1.0};
    }
    ++id;
  }
  for (const json& zone : content.at("zones")) {
    for (const json& item : zone.at("substations")) {
      DefaultLimits::Substation& substation = limits.substations[item.at("substation")];
      substation.has_share = item.at("share_kw") > 0;
      for (const json& feeder : item.at("feeders")) {
        substation.feeders.push_back(
            read_index(feeder.at("feeder"), "feeder", run.grid.feeders.size()));
      }
      for (const json& quota : item.at("quotas")) {
        double& max_mw = substation.quotas_mw[quota.at("contingency")];
        for (const json& amount_kw : quota.at("amounts_kw")) {
          max_mw = std::max(max_mw, read_mw(amount_kw));
        }
      }
    }
  }
}

void add_table(const json& record, StoreTimes& store_times, RunRecords& run) {
  const json& details = record.at("details");
  if (record.at("version") == default_version) {
    details.at("alarmed_cases").get_to(run.default_alarmed_cases);
    add_default_limits(record, run);
    return;
  }
  if (details.at("feeder_kw").size() != run.grid.feeders.size()) {
    throw InputError("details.feeder_kw must have {} elements", run.grid.feeders.size());
  }
  const TimePoint snapshot_time = read_time(record, "snapshot_time_us");
  Table table{record.at("version"),
              ReferenceTable(record),
              {snapshot_time, snapshot_time},
              read_time(record, "activation_time_us")};
  const std::string digest = record.at("digest");
  if (const auto& stores = store_times[{table.version, digest}]; !stores.empty()) {
    // A leader on a wrong clock misdates its snapshot, which precedes the first store.
    const TimePoint stored_at = std::ranges::min(stores | std::views::values);
    if (!Interval{stored_at - 500ms, stored_at}.contains(snapshot_time) &&
        run.faults.has_controller_clock_error({TimePoint::min(), stored_at})) {
      table.snapshot = {stored_at - 500ms, stored_at};
      table.is_misdated = !Interval{stored_at - run.table_life, stored_at}.contains(snapshot_time);
    }
  }
  table.snapshot.from -= run.telemetry_period + 500ms;
  if (const auto commit = run.commits.find(table.version);
      commit != run.commits.end() && commit->second.contains(digest)) {
    table.committed_at = commit->second.at(digest);
  }
  for (ContingencyId id = 0; const Contingency& contingency : run.grid.contingencies) {
    const bool is_line = contingency.kind == ContingencyKind::line;
    const json& open = details.at(is_line ? "open_branches" : "open_generators");
    if (std::count(open.begin(), open.end(), contingency.element) > 0) {
      table.lost_elements.insert(id);
    }
    ++id;
  }
  for (const json& overload : details.value("base_overloads", json::array())) {
    table.overload_limits_mw[overload.at("branch")] = overload.at("limit_mw");
  }
  table.reclosing_feeders = details.value("reclosing_feeders", FeederSet());
  table.predicts_reclose = !table.reclosing_feeders.empty();
  for (const json& contingency : details.value("contingencies", json::array())) {
    table.flows_mw.push_back(contingency.at("flow_mw"));
  }
  table.feeder_lists.emplace_back();
  for (const json& zone : record.at("zones")) {
    table.feeder_lists.front().merge(read_feeders(zone.at("balance_feeders")));
    for (const json& constraint : zone.at("constraints")) {
      table.feeder_lists.push_back(read_feeders(constraint.at("feeders")));
    }
  }
  run.tables.emplace(table.version, std::move(table));
}

}  // namespace

void read_tables(const RecordSource& source, RunRecords& run) {
  StoreTimes store_times;
  source("versions", [&](const json& record) { add_version(record, store_times, run); });
  source("tables", [&](const json& record) { add_table(record, store_times, run); });
  source("defaults", [&](const json& record) { add_default_limits(record, run); });
}

}  // namespace ras::sim::audit
