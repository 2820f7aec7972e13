#pragma once

// The units of the entry rule, for ReferenceTable, from docs/reference/table-format.md alone.

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "base/ids.hpp"
#include "base/unit_id.hpp"

namespace ras::sim {

/// Every argument lists armed contingencies.
class ReferenceUnits {
 public:
  using Members = std::multiset<ContingencyId>;

  explicit ReferenceUnits(const nlohmann::json& table);

  bool empty() const { return units_.empty(); }
  std::set<UnitId> select_units(const Members& members) const;
  bool has_shared_unit(const Members& members) const;
  bool exceeds_cap(const Members& members) const;
  /// The members without the commanded units' own reports, and how many of those are relieved.
  std::pair<std::vector<ContingencyId>, std::ptrdiff_t> drop_commanded_losses(
      const std::vector<ContingencyId>& members, std::ptrdiff_t relieved_count) const;
  /// The same if every member is relieved.
  Members drop_commanded_losses(const std::vector<ContingencyId>& members) const {
    const auto kept = drop_commanded_losses(members, std::ssize(members)).first;
    return {kept.begin(), kept.end()};
  }

  /// In balance units.
  std::int64_t sum_own_losses(ContingencyId line) const;
  std::int64_t sum_added_losses(const Members& members) const;
  std::int64_t sum_max_credits(const Members& members) const;
  std::int64_t sum_assured_supply(const Members& members) const;
  /// Of the members' units that have the own contingency.
  std::int64_t sum_own_supply(const Members& members, ContingencyId own) const;

  double get_output_mw(UnitId unit) const { return generator_mw_.at(get_generator_index(unit)); }

 private:
  struct Unit {
    std::int64_t output_kw = 0;
    std::int64_t supply = 0;
    std::int64_t loss = 0;
    /// Nearest first, and only those with a loss.
    std::vector<ContingencyId> own_contingencies;

    /// The member by which it is lost.
    std::optional<ContingencyId> find_loss(const Members& members) const;
  };
  struct Rule {
    std::set<UnitId> units;
    std::int64_t loss = 0;
    std::int64_t credit = 0;
    std::int64_t source_count = 1;
    /// By partner.
    std::map<ContingencyId, std::set<UnitId>> pair_units;
  };

  /// With a unit once for each member and pair that trips it.
  std::multiset<UnitId> list_unit_uses(const Members& members) const;
  /// The loss of the members' units, less what each member loses of that, up to its limit.
  std::int64_t sum_losses_beyond(const Members& members, std::int64_t Rule::*limit) const;

  template <typename Function>
  std::int64_t sum_units(const Members& members, const Function& get_amount) const;

  std::map<UnitId, Unit> units_;
  /// By contingency.
  std::vector<Rule> rules_;
  std::int64_t cap_kw_;
  std::vector<double> generator_mw_;
};

}  // namespace ras::sim
