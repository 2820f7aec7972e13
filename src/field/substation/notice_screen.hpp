#pragma once

// Whether unverified reports could open a breaker here; see field/deferred_notices.hpp.
//
// Any subset of the reports may be forged. If they and the known open events all name one table,
// that table is the version of every subset. The entry rule is monotone for so few events, so it is
// enough to evaluate them all together, provided that all reports of a loss count alike.

#include "field/substation/substation_context.hpp"
#include "scheme/protocol/episode_balance.hpp"

namespace ras {

class NoticeScreen {
 public:
  explicit NoticeScreen(const SubstationContext& context);

  void reserve_for_table(const CachedTable& table);
  /// unverified is not empty. False is certain, and true is not.
  bool may_open_breaker(std::span<const EventRecord> unverified);

 private:
  /// Adds the reports of new losses to losses_. Returns false if they are too many, or one of them
  /// could lead to another version.
  bool add_losses(std::span<const EventRecord> reports, const CachedTable& table);
  /// Evaluates losses_. Returns nullopt unless each counts exactly as the table assumes.
  std::optional<EntryExtent> evaluate_plain_losses(const CommonSection& common);
  /// Whether one of the reports would count otherwise than the one of its loss in losses_.
  bool has_deviating_report(std::span<const EventRecord> reports, const CommonSection& common);
  /// Whether the evaluated losses select a unit here, or one of them is a selected unit's own.
  bool may_depend_on_units(const CachedTable& table, const EntryExtent& extent);

  const SubstationContext& context_;
  // Reused buffers.
  std::vector<EventRecord> losses_;
  EpisodeBalance balance_;
  std::vector<FeederId> selection_;
  UnitSet unit_selection_;
};

}  // namespace ras
