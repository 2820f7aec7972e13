#pragma once

// The steps of import_case, in order. Each adds a note for what it changes.

#include "grid/import/case_import.hpp"
#include "grid/import/grid_case.hpp"

namespace ras {

/// Assumed for every synchronous unit without dynamic data, on its capacity.
inline constexpr double inertia_constant_s = 4;

/// Groups the buses into substations, and those into zones. The model has its branches already.
void derive_substations(ImportedGrid& grid, const GridCase& source, const ImportOptions& options);

void derive_feeders(ImportedGrid& grid, const GridCase& source, const ImportOptions& options);

/// Sets the interconnectors, the dispatch and the dynamics. Returns the index of the interconnector
/// that a stressed import adds.
std::optional<std::uint32_t> derive_generation(ImportedGrid& grid, const GridCase& source,
                                               const ImportOptions& options);
/// The part of derive_generation that balances each island and sets the participations.
void derive_dispatch(ImportedGrid& grid, const GridCase& source);

/// Replaces the assumed dynamics with those of the DYR file, at the model's dispatch.
void derive_dynamics(ImportedGrid& grid, const GridCase& source, const CaseOverrides& overrides);
/// For a note.
std::string describe_frequency_limits(const FrequencyModel& frequency);

/// Raises ratings if the options ask for that, and names the branches that stay overloaded.
void derive_ratings(ImportedGrid& grid, const GridCase& source,
                    std::optional<std::uint32_t> interconnector, const ImportOptions& options);

/// When stressed, also lowers one rating for each contingency that needs no shed.
void derive_contingencies(ImportedGrid& grid, const ImportOptions& options);

}  // namespace ras
