#pragma once

// The inputs of the entry rule; see docs/reference/table-format.md. Every quantity is an
// integer, so that all nodes compute the same entry.

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/unit_id.hpp"

namespace ras {

class EntryCache;
class PackedConstraints;
class PackedStormTerms;

/// A copy of a table can be changed, so it gets no cache. A comparison ignores it.
class EntryCacheHandle {
 public:
  EntryCacheHandle() = default;
  EntryCacheHandle(const EntryCacheHandle& /*other*/) noexcept {}
  // NOLINTNEXTLINE(cert-oop54-cpp,bugprone-unhandled-self-assignment): it only drops the cache.
  EntryCacheHandle& operator=(const EntryCacheHandle& /*other*/) noexcept {
    cache_.reset();
    return *this;
  }
  ~EntryCacheHandle() = default;

  /// Null unless set_cache was called.
  EntryCache* get_cache() const { return cache_.get(); }
  void set_cache(std::shared_ptr<EntryCache> cache) { cache_ = std::move(cache); }
  bool operator==(const EntryCacheHandle& /*other*/) const { return true; }

 private:
  std::shared_ptr<EntryCache> cache_;
};

enum class ContingencyState : std::uint8_t { armed, disarmed, test, out_of_service };
inline constexpr std::array<std::string_view, 4> contingency_state_names = {
    "armed", "disarmed", "test", "out_of_service"};

/// One to three contingencies, in ascending order.
class ContingencySet {
 public:
  static constexpr std::size_t max_size = 3;

  ContingencySet() = default;
  ContingencySet(std::initializer_list<ContingencyId> contingencies) {
    for (const ContingencyId contingency : contingencies) {
      insert(contingency);
    }
  }

  /// Requires size() < max_size.
  void insert(ContingencyId contingency) {
    std::size_t index = size_++;
    for (; index > 0 && members_.at(index - 1) > contingency; --index) {
      members_.at(index) = members_.at(index - 1);
    }
    members_.at(index) = contingency;
  }

  const ContingencyId* begin() const { return members_.data(); }
  const ContingencyId* end() const { return members_.data() + size_; }
  std::size_t size() const { return size_; }
  ContingencyId operator[](std::size_t index) const { return members_[index]; }
  bool is_subset_of(std::span<const ContingencyId> contingencies) const {
    return std::all_of(begin(), end(), [&](ContingencyId member) {
      return std::ranges::find(contingencies, member) != contingencies.end();
    });
  }

  /// Orders by size first.
  auto operator<=>(const ContingencySet&) const = default;

 private:
  std::uint32_t size_ = 0;
  std::array<ContingencyId, max_size> members_{};
};

/// Load that a contingency's own entry sheds within one segment of the balance list.
struct BalanceCredit {
  std::uint32_t segment = 0;
  std::uint32_t amount = 0;

  bool operator==(const BalanceCredit&) const = default;
};

/// A unit that the entry of some line trips.
struct ArmedUnit {
  UnitId unit{};
  SubstationId substation = 0;
  /// What it counts towards CommonSection::max_generation_trip_kw.
  std::uint32_t output_kw = 0;
  /// In balance units: its output, and that plus the headroom that its inertia and governor gave.
  std::uint32_t supply = 0;
  std::uint32_t loss = 0;
  /// The nearest contingency whose loss includes it: the one that monitors it, or else a radial
  /// line. The radial lines that this one is behind are its own contingencies too.
  std::optional<ContingencyId> contingency;

  bool operator==(const ArmedUnit&) const = default;
};

/// The further units that a line trips if its partner is lost too, in either order.
struct PairUnits {
  /// A line with a higher ID, and a loss of 0.
  ContingencyId partner = 0;
  /// Indices into CommonSection::units, in ascending order.
  std::vector<std::uint32_t> units;

  bool operator==(const PairUnits&) const = default;
};

struct ContingencyRule {
  ContingencyState state = ContingencyState::armed;
  /// Supply that the contingency removes, times its gain, in balance units.
  std::uint32_t loss = 0;
  /// In ascending order of segment. The amounts add up to at most loss. With a loss of 0 they have
  /// no bound, and are reserves: load that the balance passes over, and does not count as shed.
  std::vector<BalanceCredit> credits;
  /// The loss with no gain above 1. It is at most loss.
  std::uint32_t supply = 0;
  /// The contingency's own entry is within this level of the balance list, plus relief. relief also
  /// has the part of the budget that goes with a lost unit. Both are in balance units.
  std::uint32_t depth = 0;
  std::uint32_t relief = 0;
  /// Its share of the grid's response to a surplus: inertia, governors or damping. At most 1,000.
  std::uint32_t response_permille = 0;
  /// The supply that the rule is sized for. An event that has lost less than min_power_kw counts
  /// only as its share of supply. Both are 0 for a line.
  std::uint32_t power_kw = 0;
  std::uint32_t min_power_kw = 0;
  /// The nearest radial line whose loss takes this supply from the main island too.
  std::optional<ContingencyId> radial_line;
  /// If a second source confirms a loss above max_power_kw, what it exceeds power_kw by is shed
  /// too, up to max_excess balance units.
  std::uint32_t max_power_kw = 0;
  std::uint32_t max_excess = 0;
  /// The units that it trips: indices into CommonSection::units, in ascending order. Only a line
  /// with a loss of 0 has any. Its first credits, up to the loss of these units, are no reserves.
  std::vector<std::uint32_t> units;
  /// The number of generators that its loss includes. 1 unless it is a radial line in a table that
  /// arms units.
  std::uint32_t source_count = 1;
  /// In ascending order of partner. Only a line with a loss of 0 has any.
  std::vector<PairUnits> pair_units;
  /// From format level 2. Its constraints are all of its entry, and no storm budget applies to it.
  bool is_on_other_island = false;

  bool operator==(const ContingencyRule&) const = default;
};

/// Adds weight to a sum when all of the contingencies have occurred.
struct Term {
  ContingencySet contingencies;
  std::uint32_t weight = 0;

  auto operator<=>(const Term&) const = default;
};

/// The known surplus that the entry of an assured set of distinct contingencies leaves room for, in
/// balance units. Empty below format level 2.
struct SurplusMargins {
  /// For sets of one, two and three, in descending order.
  std::array<std::uint32_t, ContingencySet::max_size> by_size{};
  /// In ascending order. The margin of a set that contains one is at most its weight.
  std::vector<Term> exceptions;

  bool operator==(const SurplusMargins&) const = default;
};

/// Bounds the load that any number of events shed beyond their lost supply, in balance units.
struct StormBudget {
  /// Up to this many events are within the budget by construction. The default applies no budget.
  std::uint32_t assured_count = UINT32_MAX;
  std::uint32_t budget = 0;
  /// Counts once, whatever the events.
  std::uint32_t shared_relief = 0;
  /// Bounds on what the terms of pairs and triples shed in all zones, in ascending order.
  std::vector<Term> terms;
  /// Pairs, in ascending order, with a lower bound on the relief that both members count.
  std::vector<Term> overlaps;
  /// The sets with an export whose whole entry exceeds the budget, in ascending order and with no
  /// weight. No prefix of two or more events that contains one is assured.
  std::vector<Term> unassured_sets;
  /// On a field node, it can stand in place of terms and overlaps, which are then empty.
  std::shared_ptr<const PackedStormTerms> packed_terms;
  SurplusMargins margins;

  bool operator==(const StormBudget&) const = default;
};

/// What every node needs: the state of each contingency, and the power balance constraint.
struct CommonSection {
  static constexpr std::size_t max_segment_count = 1024;

  std::uint32_t feeder_count = 0;
  std::uint32_t zone_count = 0;
  /// The deficit that needs no shed, in balance units.
  std::uint32_t balance_headroom = 0;
  /// The load of each consecutive run of the balance list, in balance units.
  std::vector<std::uint32_t> segment_sizes;
  std::vector<ContingencyRule> contingencies;
  StormBudget storm;
  /// Whether the balance level is the maximum over the prefixes of an episode. False in the tables
  /// of format level 0, whose entry can lose a feeder.
  bool uses_running_maximum = false;
  /// One balance unit, in W. 0 in the tables of format level 0.
  std::uint32_t unit_w = 0;
  /// In ascending order of unit. Empty unless uses_running_maximum.
  std::vector<ArmedUnit> units;
  /// Bounds the output of all the units that an episode trips. 0 if units is empty.
  std::uint32_t max_generation_trip_kw = 0;
  /// For the whole table that has this section.
  EntryCacheHandle entries;

  bool operator==(const CommonSection&) const = default;
};

/// A feeder that is shed when the level of its constraint exceeds the threshold.
struct ArmedFeeder {
  /// Index into ZoneSection::feeders.
  std::uint32_t feeder_index = 0;
  std::uint32_t threshold = 0;

  bool operator==(const ArmedFeeder&) const = default;
};

/// One zone's part of a branch constraint or of an explicit entry.
struct Constraint {
  /// The same in every zone; TableDetails::constraints says what it protects.
  std::uint32_t id = 0;
  /// In ascending order.
  std::vector<Term> terms;
  /// In ascending order of threshold.
  std::vector<ArmedFeeder> feeders;

  bool operator==(const Constraint&) const = default;
};

struct ZoneSection {
  ZoneId zone = 0;
  /// Every feeder that the section arms, in ascending order.
  std::vector<FeederId> feeders;
  /// The zone's part of the balance list, in ascending order of threshold.
  std::vector<ArmedFeeder> balance_feeders;
  /// In ascending order of id.
  std::vector<Constraint> constraints;
  /// Parallel to balance_feeders, in balance units. Empty in the tables of format level 0.
  std::vector<std::uint32_t> balance_loads;
  /// On a field node, it can stand in place of constraints, which is then empty.
  std::shared_ptr<const PackedConstraints> packed_constraints;

  bool operator==(const ZoneSection&) const = default;
};

/// Completes a section that has a FeederId in each ArmedFeeder::feeder_index: fills
/// ZoneSection::feeders, and replaces each ID with its index.
void index_armed_feeders(ZoneSection& zone);

struct ArmingTable {
  CommonSection common;
  /// Indexed by ZoneId.
  std::vector<ZoneSection> zones;

  bool operator==(const ArmingTable&) const = default;
};

/// By zone: the values for ZoneSection::balance_loads, from the thresholds of all zones.
std::vector<std::vector<std::uint32_t>> compute_balance_loads(const ArmingTable& table);
void assign_balance_loads(ArmingTable& table);

}  // namespace ras
