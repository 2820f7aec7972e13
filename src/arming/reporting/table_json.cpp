#include "arming/reporting/table_json.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "arming/reporting/default_json.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "base/errors.hpp"
#include "scheme/protocol/table_image.hpp"

namespace ras {

using Json = nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BalanceCredit, segment, amount)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PairUnits, partner, units)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BranchOverload, branch, flow_mw, overload_mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BaseOverload, branch, flow_mw, limit_mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GeneratorChange, generator, change_mw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConstraintDetails, branches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CascadeLimits, loss_kw, response_permille, max_total_kw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExplainedFeeder, feeder, load_mw, constraint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExplainedZone, zone, load_mw, feeders)

void to_json(Json& json, const ContingencyDetails& entry) {
  json = {{"flow_mw", entry.flow_mw},
          {"required_mw", entry.required_mw},
          {"armed_mw", entry.armed_mw},
          {"unit_mw", entry.unit_mw},
          {"shortfall_mw", entry.shortfall_mw},
          {"insecurity", entry.get_insecurity_name()},
          {"blocked_relief_mw", entry.blocked_relief_mw},
          {"radial_supply_mw", entry.radial_supply_mw},
          {"feeder_count", entry.feeder_count},
          {"overloads", entry.overloads},
          {"generator_changes", entry.generator_changes}};
}

void to_json(Json& json, const ArmedUnit& unit) {
  json = {{"generator", unit.unit},
          {"substation", unit.substation},
          {"output_kw", unit.output_kw},
          {"supply", unit.supply},
          {"loss", unit.loss}};
  if (unit.contingency) {
    json["contingency"] = *unit.contingency;
  }
}

void from_json(const Json& json, ArmedUnit& unit) {
  unit = {json.at("generator"), json.at("substation"), json.at("output_kw"), json.at("supply"),
          json.at("loss")};
  if (json.contains("contingency")) {
    unit.contingency = json.at("contingency").get<ContingencyId>();
  }
}

void to_json(Json& json, const GroupDetails& group) {
  json = {{"contingencies", group.contingencies}, {"entry", group.entry}};
}

void to_json(Json& json, const ContingencySet& contingencies) {
  json = Json::array_t(contingencies.begin(), contingencies.end());
}

void from_json(const Json& json, ContingencySet& contingencies) {
  if (json.size() > ContingencySet::max_size) {
    throw InputError("table: a term has more than {} contingencies", ContingencySet::max_size);
  }
  for (const Json& contingency : json) {
    contingencies.insert(contingency);
  }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Term, contingencies, weight)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StormBudget, assured_count, budget, shared_relief, terms,
                                   overlaps)

void to_json(Json& json, const AcResult& result) {
  json = {{"verdict", ac_verdict_names.at(static_cast<std::size_t>(result.verdict))}};
  if (result.verdict != AcVerdict::unchecked && result.verdict != AcVerdict::no_solution) {
    json.update({{"branch", result.branch},
                 {"loading_percent", result.loading_percent},
                 {"bus", result.bus},
                 {"voltage_pu", result.voltage_pu},
                 {"shortfall_mw", result.shortfall_mw}});
  }
}

void to_json(Json& json, const AcFinding& finding) {
  json = finding.result;
  json.update({{"is_corrected", finding.is_corrected}, {"is_stale", finding.is_stale}});
}

namespace {

constexpr int json_format_version = 1;

Json convert_common(const CommonSection& common) {
  Json contingencies = Json::array();
  for (const ContingencyRule& rule : common.contingencies) {
    contingencies.push_back(
        {{"state", contingency_state_names.at(static_cast<std::size_t>(rule.state))},
         {"loss", rule.loss},
         {"credits", rule.credits},
         {"supply", rule.supply},
         {"response_permille", rule.response_permille},
         {"depth", rule.depth},
         {"relief", rule.relief},
         {"power_kw", rule.power_kw},
         {"min_power_kw", rule.min_power_kw}});
    if (rule.max_power_kw > 0) {
      contingencies.back().update(
          {{"max_power_kw", rule.max_power_kw}, {"max_excess", rule.max_excess}});
    }
    if (rule.radial_line) {
      contingencies.back()["radial_line"] = *rule.radial_line;
    }
    if (rule.is_on_other_island) {
      contingencies.back()["is_on_other_island"] = true;
    }
    if (!rule.units.empty()) {
      contingencies.back()["units"] = rule.units;
    }
    if (!rule.pair_units.empty()) {
      contingencies.back()["pair_units"] = rule.pair_units;
    }
    if (rule.source_count != 1) {
      contingencies.back()["source_count"] = rule.source_count;
    }
  }
  Json document = {{"feeder_count", common.feeder_count},
                   {"balance_headroom", common.balance_headroom},
                   {"segment_sizes", common.segment_sizes},
                   {"contingencies", std::move(contingencies)}};
  if (common.storm != StormBudget{}) {
    document["storm"] = common.storm;
  }
  if (common.storm.margins != SurplusMargins{}) {
    document["surplus_margins"] = {{"by_size", common.storm.margins.by_size},
                                   {"exceptions", common.storm.margins.exceptions}};
  }
  if (!common.units.empty()) {
    document["units"] = common.units;
    document["max_generation_trip_kw"] = common.max_generation_trip_kw;
  }
  if (common.uses_running_maximum) {
    document["uses_running_maximum"] = true;
    document["unit_w"] = common.unit_w;
    Json& sets = document["unassured_sets"] = Json::array();
    for (const Term& set : common.storm.unassured_sets) {
      sets.push_back(set.contingencies);
    }
  }
  return document;
}

// The zones are most of a table and hold only integers, so they are written as text: a document of
// their tens of thousands of objects takes several times as long to build and to serialize.

template <typename Item>
void write_array(std::string& text, const std::vector<Item>& items, const auto& write_item) {
  text += '[';
  for (const Item& item : items) {
    text += &item == items.data() ? "" : ",";
    write_item(item);
  }
  text += ']';
}

void write_armed_feeders(std::string& text, const ZoneSection& zone,
                         const std::vector<ArmedFeeder>& list) {
  write_array(text, list, [&](const ArmedFeeder& armed) {
    fmt::format_to(std::back_inserter(text), R"({{"feeder":{},"threshold":{}}})",
                   zone.feeders[armed.feeder_index], armed.threshold);
  });
}

void write_zone(std::string& text, const ZoneSection& zone) {
  text += fmt::format(R"({{"zone":{},"balance_feeders":)", zone.zone);
  write_armed_feeders(text, zone, zone.balance_feeders);
  text += R"(,"constraints":)";
  write_array(text, zone.constraints, [&](const Constraint& constraint) {
    text += fmt::format(R"({{"id":{},"terms":)", constraint.id);
    write_array(text, constraint.terms, [&](const Term& term) {
      fmt::format_to(std::back_inserter(text), R"({{"contingencies":[{}],"weight":{}}})",
                     fmt::join(term.contingencies, ","), term.weight);
    });
    text += R"(,"feeders":)";
    write_armed_feeders(text, zone, constraint.feeders);
    text += '}';
  });
  text += '}';
}

Json convert_details(const TableDetails& details) {
  Json alarms = Json::array();
  for (const ArmingAlarm& alarm : details.alarms) {
    alarms.push_back({{"alarm", arming_alarm_names.at(static_cast<std::size_t>(alarm.kind))},
                      {"count", alarm.count},
                      {"detail", alarm.detail}});
  }
  return {
      {"feeder_kw", details.feeder_kw},
      {"reclosing_feeders", details.reclosing_feeders},
      {"unavailable_feeders", details.unavailable_feeders},
      {"zone_sheddable_mw", details.zone_sheddable_mw},
      {"zone_costs", details.zone_costs},
      {"zone_drifts", details.zone_drifts},
      {"generator_mw", details.generator_mw},
      {"open_generators", details.open_generators},
      {"open_branches", details.open_branches},
      {"contingencies", details.contingencies},
      {"groups", details.groups},
      {"base_generator_changes", details.base_generator_changes},
      {"constraints", details.constraints},
      {"alarmed_cases", details.alarmed_cases.list_cases()},
      {"cascade_limits", details.cascade_limits},
      {"base_overloads", details.base_overloads},
      {"safe_surplus_mw", details.safe_surplus_mw},
      {"max_verified_size", details.max_verified_size},
      {"verified_case_count", details.verified_case_count},
      {"balance_headroom_mw", details.balance_headroom_mw},
      {"import_mw", details.import_mw},
      {"safe_import_limit_mw", details.safe_import_limit_mw},
      {"import_limit", convert_import_limit_to_json(details.import_limit)},
      {"verified_by", list_vouching_models(details)},
      {"ac", {{"branch_limits_mw", details.ac.branch_limits_mw}, {"singles", details.ac.singles}}},
      {"alarms", std::move(alarms)}};
}

CommonSection parse_common(const Json& common, std::uint32_t zone_count) {
  CommonSection section{common.at("feeder_count"), zone_count, common.at("balance_headroom"),
                        common.at("segment_sizes")};
  for (const Json& rule : common.at("contingencies")) {
    const auto& names = contingency_state_names;
    const auto* name = std::ranges::find(names, rule.at("state").get<std::string>());
    section.contingencies.push_back({ContingencyState(name - names.begin()), rule.at("loss"),
                                     rule.at("credits"), rule.value("supply", 0U),
                                     rule.value("depth", 0U), rule.value("relief", 0U),
                                     rule.value("response_permille", 0U),
                                     rule.value("power_kw", 0U), rule.value("min_power_kw", 0U)});
    section.contingencies.back().max_power_kw = rule.value("max_power_kw", 0U);
    section.contingencies.back().max_excess = rule.value("max_excess", 0U);
    if (rule.contains("radial_line")) {
      section.contingencies.back().radial_line = rule.at("radial_line").get<ContingencyId>();
    }
    section.contingencies.back().units = rule.value("units", std::vector<std::uint32_t>{});
    section.contingencies.back().pair_units = rule.value("pair_units", std::vector<PairUnits>{});
    section.contingencies.back().is_on_other_island = rule.value("is_on_other_island", false);
    section.contingencies.back().source_count = rule.value("source_count", 1U);
  }
  section.units = common.value("units", std::vector<ArmedUnit>{});
  section.max_generation_trip_kw = common.value("max_generation_trip_kw", 0U);
  section.storm = common.value("storm", StormBudget{});
  section.uses_running_maximum = common.value("uses_running_maximum", false);
  section.unit_w = common.value("unit_w", 0U);
  for (const Json& set : common.value("unassured_sets", Json::array())) {
    section.storm.unassured_sets.push_back({set.get<ContingencySet>()});
  }
  if (const auto margins = common.find("surplus_margins"); margins != common.end()) {
    section.storm.margins = {margins->at("by_size"), margins->at("exceptions")};
  }
  return section;
}

std::vector<ArmedFeeder> parse_armed_feeders(const Json& feeders) {
  std::vector<ArmedFeeder> list;
  for (const Json& armed : feeders) {
    list.push_back({armed.at("feeder"), armed.at("threshold")});
  }
  return list;
}

ZoneSection parse_zone(const Json& zone) {
  ZoneSection section{.zone = zone.at("zone"),
                      .balance_feeders = parse_armed_feeders(zone.at("balance_feeders"))};
  for (const Json& constraint : zone.at("constraints")) {
    section.constraints.push_back({constraint.at("id"), constraint.at("terms"),
                                   parse_armed_feeders(constraint.at("feeders"))});
  }
  index_armed_feeders(section);
  return section;
}

}  // namespace

std::string serialize_table(const ComputedTable& computed, Json members) {
  members["format_version"] = json_format_version;
  members["common"] = convert_common(computed.table.common);
  members["details"] = convert_details(computed.details);
  if (computed.local_default) {
    members["local_default"] = convert_default_to_json(*computed.local_default);
  }
  std::string text = members.dump(-1, ' ', false, Json::error_handler_t::replace);
  // The zones take the place of the closing brace.
  text.back() = ',';
  text += R"("zones":)";
  write_array(text, computed.table.zones, [&](const ZoneSection& zone) { write_zone(text, zone); });
  return std::move(text) + '}';
}

ArmingTable convert_table_from_json(const Json& document) {
  if (document.at("format_version") != json_format_version) {
    throw InputError("table: format_version is not {}", json_format_version);
  }
  ArmingTable table{parse_common(document.at("common"), document.at("zones").size())};
  std::ranges::transform(document.at("zones"), std::back_inserter(table.zones), parse_zone);
  if (table.common.uses_running_maximum) {
    assign_balance_loads(table);
  }
  if (!decode_arming_table(make_table_image(table))) {
    throw InputError("table: an ID is out of range, or a list is out of order");
  }
  return table;
}

Json convert_import_limit_to_json(const ImportLimit& limit) {
  const ImportConstraint& constraint = limit.constraint;
  const auto convert_id = [](std::optional<std::uint32_t> id) { return id ? Json(*id) : Json(); };
  const bool has_time = limit.snapshot_time != TimePoint{};
  return {
      {"is_secure", limit.is_secure},
      {"constraint", import_constraint_names.at(static_cast<std::size_t>(constraint.kind))},
      {"contingency", convert_id(constraint.contingency)},
      {"branch", convert_id(constraint.branch)},
      {"description", constraint.description},
      {"snapshot_time_us", has_time ? Json(limit.snapshot_time.time_since_epoch() / 1us) : Json()}};
}

Json convert_advice_to_json(const GridModel& model, const std::vector<BranchOverload>& overloads,
                            const std::vector<GeneratorChange>& changes) {
  return {{"overloads", overloads},
          {"generator_changes", changes},
          {"advice", describe_advice(model, overloads, changes)}};
}

Json convert_explanation_to_json(const EntryExplanation& explanation) {
  std::vector<FeederId> feeders;
  for (const ExplainedZone& zone : explanation.zones) {
    std::ranges::transform(zone.feeders, std::back_inserter(feeders), &ExplainedFeeder::feeder);
  }
  std::ranges::sort(feeders);
  return {{"feeders", feeders},
          {"load_mw", explanation.load_mw},
          {"is_alarmed", explanation.assurance == Assurance::alarmed},
          {"assurance", assurance_names.at(static_cast<std::size_t>(explanation.assurance))},
          {"verified_by", explanation.verified_by},
          {"ac", explanation.ac},
          {"is_secure", explanation.is_secure},
          {"max_loading_percent", explanation.max_loading_percent},
          {"min_frequency_hz", explanation.min_frequency_hz},
          {"max_frequency_hz", explanation.max_frequency_hz},
          {"withheld_mw", explanation.withheld_mw},
          {"zones", explanation.zones}};
}

}  // namespace ras
