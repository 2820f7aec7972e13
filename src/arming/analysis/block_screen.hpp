#pragma once

// Checks one set's entry without most of its power flow. The flows and their margins are at most a
// weighted sum of stored vectors: the effects of the single entries, and the columns of the
// outages, the units, and the buses at which the entry differs from the sum of its singles. For
// each block of rows, a vector's norm is its largest share of a row's spare capacity. A block in
// which the weighted norms add up to less than 1 is secure, and only the others are evaluated. The
// same test on groups of blocks comes first.

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// Thread-safe. A norm is computed on first use.
class BlockNorms {
 public:
  static constexpr Eigen::Index block_size = 16;

  struct Operand {
    /// A flow vector.
    const float* values = nullptr;
    /// By block, and from get_group_offset on by group. Both parts are padded with 0.
    const float* norms = nullptr;
  };

  /// The table must outlive this, and its single entries must not change.
  explicit BlockNorms(const DraftTable& table);

  /// 0 if the rows do not fill one block.
  Eigen::Index get_block_count() const { return block_count_; }
  /// The last block ends at the last row, so it can overlap the one before.
  Eigen::Index get_first_row(Eigen::Index block) const {
    return std::min(block * block_size, max_margins_.size() - block_size);
  }
  Eigen::Index get_group_offset() const { return group_offset_; }
  /// Arranged as norms: 1 where a row has no spare capacity, and otherwise 0.
  const Eigen::ArrayXf& get_tight_blocks() const { return tight_blocks_; }
  /// By monitored row: its margin with no outage, for any shed.
  const Eigen::ArrayXf& get_max_margins() const { return max_margins_; }

  /// The feeders of a single entry.
  std::size_t get_member_count(ContingencyId id) const { return member_counts_[id]; }

  Operand get_single_effect(ContingencyId id) const;
  Operand get_outage_column(ContingencyId id) const;
  Operand get_unit_column(std::uint32_t unit) const;
  Operand get_bus_column(BusIndex bus) const;
  /// Requires a CapacityEffect.
  Operand get_capacity_slopes() const;

 private:
  using CachedNorms = LazyValue<Eigen::ArrayXf>;

  /// compute_norm takes the first row of a block.
  Eigen::ArrayXf arrange_norms(const auto& compute_norm) const;
  Operand make_operand(const float* values, const CachedNorms& cached) const;

  const DraftTable& table_;
  std::vector<std::size_t> member_counts_;
  Eigen::Index block_count_ = 0;
  Eigen::Index group_offset_ = 0;
  Eigen::ArrayXf max_margins_;
  /// By row: the inverse of its spare capacity.
  Eigen::ArrayXf scales_;
  Eigen::ArrayXf tight_blocks_;
  std::vector<CachedNorms> singles_;
  std::vector<CachedNorms> outages_;
  std::vector<CachedNorms> units_;
  std::vector<CachedNorms> buses_;
  CachedNorms slopes_;
};

/// Holds scratch space, so each thread needs its own.
class BlockScreen {
 public:
  /// Both arguments must outlive this.
  BlockScreen(const DraftTable& table, const BlockNorms& norms) : table_(table), norms_(norms) {}

  /// Returns false if a whole power flow would be faster, or must decide a close case. members must
  /// contain the single entries of the contingencies, which are those of outage, and must not split
  /// the grid.
  bool screen_entry(const Outage& outage, const ContingencySet& contingencies,
                    const RankSet& members);
  /// After screen_entry has returned true: as OverloadSearch::find_overload.
  const std::optional<Loading>& get_overload() const { return overload_; }
  /// After screen_entry has returned true: as Outage::compute_max_overload_mw.
  double compute_max_overload_mw() const;

 private:
  /// It adds flow_weight times its values to the flows, and margin_weight times their magnitudes to
  /// the bound on the margins.
  struct WeightedOperand {
    BlockNorms::Operand operand;
    float flow_weight = 0;
    float margin_weight = 0;
  };

  struct SuspectRow {
    std::uint32_t row = 0;
    float flow = 0;
    /// Its magnitude plus the bound on its margin.
    float max_fraction = 0;
  };

  /// Returns false if there are too many.
  bool list_shed_operands(const ContingencySet& contingencies, const RankSet& members);
  void add_outage_operands(const Outage& outage, const ContingencySet& contingencies);
  void list_open_blocks();
  void list_suspect_rows();

  const DraftTable& table_;
  const BlockNorms& norms_;
  std::vector<BusInjection> corrections_;
  std::vector<WeightedOperand> operands_;
  /// The blocks that the norms do not clear.
  std::vector<Eigen::Index> open_blocks_;
  /// The rows that the bound on the margins does not clear.
  std::vector<SuspectRow> suspect_rows_;
  std::vector<ShedLoad> shed_loads_;
  std::optional<Loading> overload_;
};

}  // namespace ras
