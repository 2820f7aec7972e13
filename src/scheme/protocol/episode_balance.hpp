#pragma once

// From an episode's signed records to the inputs of the entry rule.
//
// The records of one element form a series, whose net loss is its first power less its present
// level. A trip cannot be undone, so the rule sheds for the greatest net loss that a series has
// had. What the element has recovered since is a surplus: it opens nothing, and uses the storm
// budget. So the members only grow, and each prefix's entry contains the one before it.

#include "scheme/protocol/messages.hpp"
#include "scheme/table/entry.hpp"

namespace ras {

/// Whether EventRecord::witness_kw can raise the entry. The two reports of a loss have different
/// witnesses, so their entries can then differ.
bool has_witnessed_excess(const CommonSection& common, const EventRecord& event);

class EpisodeBalance {
 public:
  /// Later evaluations ignore the witness of each event that was detected at or after the time.
  void set_witness_cutoff(TimePoint time) { witness_cutoff_ = time; }
  /// Lets evaluate_events run without allocating, for up to event_count events.
  void reserve_events(std::size_t event_count);
  /// Replaces the episode. events are in detection order.
  EntryExtent evaluate_events(const CommonSection& common, std::span<const EventRecord> events);
  /// Continues the episode on the same section.
  EntryExtent append_events(const CommonSection& common, std::span<const EventRecord> events);
  /// Continues the episode for sum_supply_kw alone, and leaves the extent as it is. Returns false
  /// if the rule ignores the event.
  bool add_event(const CommonSection& common, const EventRecord& event);
  /// The lost supply that the episode counts, with each radial line and what is behind it once.
  double sum_supply_kw(const CommonSection& common) const;

  /// The contingencies that have opened with about the power that the table assumed, or more.
  std::span<const ContingencyId> get_members() const { return members_; }
  /// The rest of the episode.
  PrefixBalance compute_balance(const CommonSection& common) const;

 private:
  struct Series {
    ContingencyId contingency = 0;
    std::int64_t start_kw = 0;
    /// The part of start_kw that a second source confirms.
    std::int64_t witnessed_kw = 0;
    std::int64_t level_kw = 0;
    std::int64_t min_level_kw = 0;
    /// The last opening has had no recovery.
    bool is_open = false;
    bool is_member = false;
    /// The EventRecord::lost_supply_kw of its first record, or 0.
    std::int64_t stated_kw = 0;
    /// The result of is_plain_opening.
    bool is_plain = false;
  };

  /// Whether the series adds nothing to compute_balance, whatever the other series are. Nearly all
  /// of a storm's are such, and compute_balance runs for each prefix.
  static bool is_plain_opening(const Series& series, const ContingencyRule* armed_rule);
  /// What the series adds to the balance beyond its contingency's own rule, in balance units.
  std::uint64_t count_other_supply(const CommonSection& common, const Series& series) const;
  /// What a radial line's stated loss exceeds its rule and the losses behind it by, likewise.
  std::uint64_t count_stated_excess(const CommonSection& common, const Series& line) const;

  std::vector<Series> series_;
  std::vector<ContingencyId> members_;
  /// The stated losses of supplies, in balance units.
  std::uint64_t stated_supply_ = 0;
  EntryExtent extent_;
  TimePoint witness_cutoff_ = TimePoint::max();
  std::uint32_t manual_shed_kw_ = 0;
  bool has_late_member_ = false;
};

}  // namespace ras
