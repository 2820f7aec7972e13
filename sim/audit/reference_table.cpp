#include "sim/audit/reference_table.hpp"

#include <algorithm>

#include "common/errors.hpp"
#include "sim/audit/json_records.hpp"

namespace ras::sim {

using nlohmann::json;

ReferenceTable::ReferenceTable(const json& table)
    : balance_headroom_(table.at("common").at("balance_headroom")),
      segment_sizes_(table.at("common").at("segment_sizes").get<std::vector<std::int64_t>>()),
      feeder_kw_(table.at("details").at("feeder_kw").get<std::vector<std::int64_t>>()),
      alarmed_cases_(table.at("details").at("alarmed_cases").get<std::vector<ContingencySet>>()),
      digest_(read_optional<std::string>(table, "digest")) {
  if (table.at("format_version") != 1) {
    throw InputError("format_version is {}, but must be 1", table.at("format_version").dump());
  }
  if (const auto& details = table.at("details"); details.contains("cascade_limits")) {
    details.at("cascade_limits").at("loss_kw").get_to(cascade_losses_kw_);
    details.at("cascade_limits").at("response_permille").get_to(response_permilles_);
    details.at("cascade_limits").at("max_total_kw").get_to(max_cascade_totals_kw_);
  }
  if (table.contains("snapshot_time_us")) {
    snapshot_time_ = read_time(table, "snapshot_time_us");
  }
  for (const json& item : table.at("common").at("contingencies")) {
    Contingency contingency{item.at("state") == "armed", item.at("loss"), {}};
    for (const json& credit : item.at("credits")) {
      contingency.credits[credit.at("segment")] = credit.at("amount");
    }
    contingencies_.push_back(std::move(contingency));
  }
  const auto append_feeders = [&](FeederList& list, const json& items) {
    for (const json& item : items) {
      list.emplace_back(item.at("feeder"), item.at("threshold"));
      if (list.back().first >= feeder_kw_.size()) {
        throw InputError("feeder {} is not in details.feeder_kw", list.back().first);
      }
    }
  };
  for (const json& zone : table.at("zones")) {
    append_feeders(balance_feeders_, zone.at("balance_feeders"));
    for (const json& item : zone.at("constraints")) {
      Constraint& constraint = constraints_.emplace_back();
      append_feeders(constraint.feeders, item.at("feeders"));
      for (const json& term : item.at("terms")) {
        constraint.terms.push_back(
            {term.at("contingencies").get<ContingencySet>(), term.at("weight")});
      }
    }
  }
}

ContingencySet unite_trips(const ContingencySet& first, const ContingencySet& second) {
  ContingencySet united;
  std::ranges::set_union(first, second, std::inserter(united, united.end()));
  return united;
}

std::int64_t ReferenceTable::compute_balance_level(const ContingencySet& armed) const {
  std::int64_t remaining = -balance_headroom_;
  std::vector<std::int64_t> credits(segment_sizes_.size());
  std::vector<std::int64_t> reserves(segment_sizes_.size());
  for (const ContingencyId id : armed) {
    remaining += contingencies_[id].loss;
    for (const auto& [segment, amount] : contingencies_[id].credits) {
      credits.at(segment) = std::max(credits.at(segment), amount);
      if (contingencies_[id].loss == 0) {
        reserves[segment] = std::max(reserves[segment], amount);
      }
    }
  }
  for (std::size_t segment = 0; segment < credits.size(); ++segment) {
    remaining -= credits[segment] - reserves[segment];
  }
  std::int64_t level = 0;
  for (std::size_t segment = 0; segment < credits.size() && remaining > 0; ++segment) {
    const std::int64_t room = std::max<std::int64_t>(0, segment_sizes_[segment] - credits[segment]);
    level += remaining <= room ? credits[segment] + remaining : segment_sizes_[segment];
    remaining -= room;
  }
  return level;
}

FeederSet ReferenceTable::compute_entry(const ContingencySet& contingencies) const {
  ContingencySet armed = contingencies;
  std::erase_if(armed, [&](ContingencyId id) {
    return id >= contingencies_.size() || !contingencies_[id].is_armed;
  });
  FeederSet entry;
  const auto select = [&](const FeederList& feeders, std::int64_t level) {
    for (const auto& [feeder, threshold] : feeders) {
      if (level > threshold) {
        entry.insert(feeder);
      }
    }
  };
  select(balance_feeders_, compute_balance_level(armed));
  for (const Constraint& constraint : constraints_) {
    std::int64_t level = 0;
    for (const Term& term : constraint.terms) {
      level += std::ranges::includes(armed, term.contingencies) ? term.weight : 0;
    }
    select(constraint.feeders, level);
  }
  return entry;
}

double ReferenceTable::get_feeder_mw(FeederId feeder) const {
  return static_cast<double>(feeder_kw_.at(feeder)) / 1000;
}

bool ReferenceTable::exceeds_cascade_limit(const ContingencySet& contingencies) const {
  int loss_count = 0;
  std::int64_t total_kw = 0;
  std::int64_t total_permille = 0;
  for (const ContingencyId id : std::set(contingencies.begin(), contingencies.end())) {
    if (id < cascade_losses_kw_.size()) {
      loss_count += cascade_losses_kw_[id] + response_permilles_.at(id) > 0 ? 1 : 0;
      total_kw += cascade_losses_kw_[id];
      total_permille += response_permilles_.at(id);
    }
  }
  const std::int64_t index = total_permille / 50;
  return loss_count >= 4 &&
         (index >= std::ssize(max_cascade_totals_kw_) || total_kw > max_cascade_totals_kw_[index]);
}

bool ReferenceTable::is_alarmed(const ContingencySet& contingencies) const {
  return exceeds_cascade_limit(contingencies) ||
         std::ranges::any_of(alarmed_cases_, [&](const ContingencySet& alarmed_case) {
           return std::ranges::includes(contingencies, alarmed_case);
         });
}

}  // namespace ras::sim
