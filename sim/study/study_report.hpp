#pragma once

#include "sim/study/import_study.hpp"

namespace ras::study {

struct CorridorResults {
  std::string name;
  /// By state.
  std::vector<StateResult> states;
};

struct StudyResults {
  const GridModel& grid;
  const StateSeries& series;
  /// The inputs and the assumptions, in sentences.
  std::vector<std::string> notes;
  std::vector<CorridorResults> corridors;
};

/// One row for each corridor and state.
std::string format_results_csv(const StudyResults& results);
/// A page with no script and no link.
std::string format_results_html(const StudyResults& results);
/// For the terminal.
std::string format_results_summary(const StudyResults& results);

}  // namespace ras::study
