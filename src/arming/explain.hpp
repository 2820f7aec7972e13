#pragma once

#include "arming/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

struct ExplainedFeeder {
  FeederId feeder = 0;
  double load_mw = 0;
  /// What called for the feeder, such as "power balance" or "branch 17 (Alder - Birch)".
  std::string constraint;
};

struct ExplainedZone {
  ZoneId zone = 0;
  double load_mw = 0;
  std::vector<ExplainedFeeder> feeders;
};

struct EntrySecurity {
  bool splits_grid = false;
  double max_loading_percent = 0;
  /// The lost supply that neither the shed nor the balance headroom covers; 0 within rounding.
  double deficit_mw = 0;
  double min_frequency_hz = 0;
  bool reaches_underfrequency_stage = false;

  bool is_secure() const {
    return !splits_grid && max_loading_percent <= 100 && deficit_mw == 0 &&
           !reaches_underfrequency_stage;
  }
};

/// A power flow of a set of any size, with the feeders shed, on the state that details is for.
EntrySecurity assess_entry(const GridModel& model, const TableDetails& details,
                           std::span<const ContingencyId> contingencies,
                           std::span<const FeederId> feeders);

struct EntryExplanation {
  double load_mw = 0;
  /// The zones that shed, in ascending order.
  std::vector<ExplainedZone> zones;
  Assurance assurance = Assurance::unverified;
  /// From a power flow and the frequency model of this very set, of any size, on the state that the
  /// table is for.
  bool is_secure = true;
  double max_loading_percent = 0;
  double min_frequency_hz = 0;
};

/// Every contingency must be in the model. Takes a few milliseconds at rated size.
EntryExplanation explain_entry(const GridModel& model, const ComputedTable& computed,
                               std::span<const ContingencyId> contingencies);

/// A follower's check of the leader's table against its own. Returns a description of the
/// largest difference between single entries if it is beyond what telemetry skew explains.
std::optional<std::string> compare_tables(const TableDetails& leader, const TableDetails& own);

}  // namespace ras
