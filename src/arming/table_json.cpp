#include "arming/table_json.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/errors.hpp"
#include "table/table_codec.hpp"

namespace ras {

using Json = nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BalanceCredit, segment, amount)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ContingencyDetails, flow_mw, required_mw, armed_mw, shortfall_mw,
                                   feeder_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConstraintDetails, branches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CascadeLimits, loss_kw, response_permille, max_total_kw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExplainedFeeder, feeder, load_mw, constraint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExplainedZone, zone, load_mw, feeders)

void to_json(Json& json, const ContingencySet& contingencies) {
  json = Json::array_t(contingencies.begin(), contingencies.end());
}

namespace {

constexpr int json_format_version = 1;

Json convert_common(const CommonSection& common) {
  Json contingencies = Json::array();
  for (const ContingencyRule& rule : common.contingencies) {
    contingencies.push_back(
        {{"state", contingency_state_names.at(static_cast<std::size_t>(rule.state))},
         {"loss", rule.loss},
         {"credits", rule.credits}});
  }
  return {{"feeder_count", common.feeder_count},
          {"balance_headroom", common.balance_headroom},
          {"segment_sizes", common.segment_sizes},
          {"contingencies", std::move(contingencies)}};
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
  return {{"feeder_kw", details.feeder_kw},
          {"reclosing_feeders", details.reclosing_feeders},
          {"unavailable_feeders", details.unavailable_feeders},
          {"zone_sheddable_mw", details.zone_sheddable_mw},
          {"zone_costs", details.zone_costs},
          {"zone_drifts", details.zone_drifts},
          {"generator_mw", details.generator_mw},
          {"open_generators", details.open_generators},
          {"open_branches", details.open_branches},
          {"contingencies", details.contingencies},
          {"constraints", details.constraints},
          {"alarmed_cases", details.alarmed_cases.list_cases()},
          {"cascade_limits", details.cascade_limits},
          {"max_verified_size", details.max_verified_size},
          {"verified_case_count", details.verified_case_count},
          {"balance_headroom_mw", details.balance_headroom_mw},
          {"import_mw", details.import_mw},
          {"safe_import_limit_mw", details.safe_import_limit_mw},
          {"alarms", std::move(alarms)}};
}

CommonSection parse_common(const Json& common, std::uint32_t zone_count) {
  CommonSection section{common.at("feeder_count"), zone_count, common.at("balance_headroom"),
                        common.at("segment_sizes")};
  for (const Json& rule : common.at("contingencies")) {
    const auto& names = contingency_state_names;
    const auto* name = std::ranges::find(names, rule.at("state").get<std::string>());
    section.contingencies.push_back(
        {ContingencyState(name - names.begin()), rule.at("loss"), rule.at("credits")});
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

Term parse_term(const Json& term) {
  Term parsed{.weight = term.at("weight")};
  for (const Json& contingency : term.at("contingencies")) {
    if (parsed.contingencies.size() == ContingencySet::max_size) {
      throw InputError("table: a term has more than {} contingencies", ContingencySet::max_size);
    }
    parsed.contingencies.insert(contingency);
  }
  return parsed;
}

ZoneSection parse_zone(const Json& zone) {
  ZoneSection section{.zone = zone.at("zone"),
                      .balance_feeders = parse_armed_feeders(zone.at("balance_feeders"))};
  for (const Json& constraint : zone.at("constraints")) {
    section.constraints.push_back(
        {constraint.at("id"), {}, parse_armed_feeders(constraint.at("feeders"))});
    std::ranges::transform(constraint.at("terms"),
                           std::back_inserter(section.constraints.back().terms), parse_term);
  }
  index_armed_feeders(section);
  return section;
}

}  // namespace

std::string serialize_table(const ComputedTable& computed, Json members) {
  members["format_version"] = json_format_version;
  members["common"] = convert_common(computed.table.common);
  members["details"] = convert_details(computed.details);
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
  if (!decode_arming_table(make_table_image(table))) {
    throw InputError("table: an ID is out of range, or a list is out of order");
  }
  return table;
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
          {"is_secure", explanation.is_secure},
          {"max_loading_percent", explanation.max_loading_percent},
          {"min_frequency_hz", explanation.min_frequency_hz},
          {"zones", explanation.zones}};
}

}  // namespace ras
