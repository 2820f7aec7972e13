#pragma once

// Bounds on the effect of a triple's shed that are sums over its singles and pairs.
//
// A triple's entry is not the union of its pairs' entries, because levels add up on the balance
// list and on the relief lists. The envelope of a pair is the prefix of each list that the pair
// reaches with any third member for which its own weight is the largest. So for every triple
//
//   entry(a, b, c)  is a subset of  the three single entries and the three envelopes
//
// The effect of any subset of such a part on a flow is between the sum of its feeders' negative
// effects and the sum of their positive effects.

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// For each row of a RowBlock, and each part: the range of the effect of any subset of the part.
struct EffectRanges {
  RowBlock lower;
  RowBlock upper;
};

/// Part c is the single entry of contingency c. The parts of the pairs follow.
class ShedEnvelope {
 public:
  /// A pair that has an envelope, as one of its members sees it.
  struct Partner {
    ContingencyId other = 0;
    std::uint32_t envelope_part = 0;
    /// A bound that has one share for each member charges the envelope to the owner alone. That is
    /// the member with the larger entry, whose share is large already.
    bool is_owner = false;

    /// The envelope without the prefixes that the pair sheds by itself.
    std::uint32_t get_extension_part() const { return envelope_part + 1; }
  };

  /// The table must have all of its pair terms, and no triple term.
  ShedEnvelope(const DraftTable& table, const std::vector<ContingencyId>& participants);

  Eigen::Index get_part_count() const { return part_count_; }
  const std::vector<Partner>& get_partners(ContingencyId contingency) const {
    return partners_[contingency];
  }
  std::optional<Partner> find_partner(ContingencyId contingency, ContingencyId other) const;
  /// The buses of all parts, with repeats.
  std::vector<BusIndex> list_buses() const;

  /// sensitivities has a column for each bus. Every load counts load_scale times.
  void compute_ranges(const RowBlock& sensitivities, float load_scale, EffectRanges& ranges) const;

 private:
  /// Adds sign times the range of the list's first depth feeders to a part.
  struct Mark {
    std::size_t depth = 0;
    std::uint32_t part = 0;
    float sign = 1;
  };

  struct BusLoad {
    BusIndex bus = 0;
    float load_mw = 0;
  };

  /// The feeders of all lists in turn. Consecutive ones at one bus are merged, except at a mark.
  struct Checkpoint {
    /// Index into loads_.
    std::size_t end = 0;
    bool starts_list = false;
    Mark mark;
  };

  void add_list(const ShedOrder& order, std::span<const Rank> ranks, std::vector<Mark> marks);
  void mark_pair(const ContingencySet& pair, std::size_t own_depth, std::size_t envelope_depth,
                 std::vector<Mark>& marks);
  void add_balance_list(const DraftTable& table, const std::vector<ContingencyId>& participants);
  /// losses are in descending order.
  void mark_reserves(const DraftTable& table, std::vector<ContingencyId> participants,
                     std::span<const ContingencyId> losses, std::vector<Mark>& marks);
  void add_constraint(const ShedOrder& order, const DraftConstraint& constraint);

  std::uint32_t part_count_;
  /// By contingency: its loss, and the size of its entry.
  std::vector<std::pair<std::uint64_t, std::size_t>> entry_sizes_;
  /// By contingency, in ascending order of the other member.
  std::vector<std::vector<Partner>> partners_;
  std::vector<BusLoad> loads_;
  std::vector<Checkpoint> checkpoints_;
};

}  // namespace ras
