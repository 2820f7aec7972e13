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

  double get_output_mw(UnitId unit) const { return generator_mw_.at(get_generator_index(unit)); }

 private:
  struct Unit {
    std::int64_t output_kw = 0;
    std::int64_t supply = 0;
    std::int64_t loss = 0;
    /// With the loss and the total credit of that contingency.
    std::optional<ContingencyId> contingency;
    std::int64_t own_loss = 0;
    std::int64_t own_credit = 0;

    bool is_lost(const Members& members) const {
      return contingency && own_loss > 0 && members.contains(*contingency);
    }
  };

  template <typename Function>
  std::int64_t sum_units(const Members& members, const Function& get_amount) const;

  std::map<UnitId, Unit> units_;
  /// By contingency.
  std::vector<std::set<UnitId>> tripped_units_;
  std::int64_t cap_kw_;
  std::vector<double> generator_mw_;
};

}  // namespace ras::sim
