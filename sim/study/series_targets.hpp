#pragma once

// What the header of a series' column names: the load of some feeders, or the output of a unit.

#include <map>
#include <optional>

#include "base/csv/csv_table.hpp"
#include "grid/grid_model.hpp"

namespace ras::study {

struct SeriesTarget {
  /// Such as "zone North", which is also a header that names only this.
  std::string label;
  /// Absent for a load.
  std::optional<std::uint32_t> generator;
  /// In ascending order.
  std::vector<FeederId> feeders;
};

/// By name: whether each bus is in the area.
using Areas = std::map<std::string, std::vector<bool>>;

/// A register with the columns area, and bus, substation or zone. Throws InputError.
Areas load_areas(const std::filesystem::path& path, const std::string& encoding,
                 const GridModel& grid);
/// Whether each bus is in the area, or else in the zone, of that name. Throws InputError.
std::vector<bool> find_area_buses(const GridModel& grid, const Areas& areas, std::string_view name);

class TargetIndex {
 public:
  /// grid must outlive this.
  TargetIndex(const GridModel& grid, const Areas& areas);

  /// A register with the columns name, and asset_key or else bus and capacity_mw. A row that
  /// matches no unit is an error only if a header has its name. Throws InputError.
  void load_unit_names(const std::filesystem::path& path, const std::string& encoding);

  /// Throws InputError, starting with location, unless the header names exactly one target.
  const SeriesTarget& resolve_header(std::string_view header, std::string_view location) const;

 private:
  /// It is found by its name, with or without the kind before it.
  void add_target(std::string_view kind, std::string_view name, SeriesTarget target);
  void add_name(std::string_view kind, std::string_view name, std::size_t target);

  const GridModel& grid_;
  /// Starts with the generators, in their order.
  std::vector<SeriesTarget> targets_;
  /// Indices into targets_, by fold_name.
  std::multimap<std::string, std::size_t> indices_;
  /// By fold_name: the rows of load_unit_names that match no unit.
  std::map<std::string, std::string> unmatched_names_;
};

}  // namespace ras::study
