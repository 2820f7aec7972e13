#pragma once

// The steps of import_matpower_case, in order. Each adds a note for what it changes.

#include "grid/matpower_case.hpp"
#include "grid/matpower_import.hpp"

namespace ras {

/// Groups the buses into substations, and those into zones. The model has its branches already.
void derive_substations(ImportedGrid& grid, const MatpowerCase& source, std::uint32_t zone_count);

void derive_feeders(ImportedGrid& grid, const MatpowerCase& source, const ImportOptions& options);

/// Balances the dispatch, and sets the dynamics and the interconnector. Returns its index.
std::optional<std::uint32_t> derive_generation(ImportedGrid& grid, const ImportOptions& options);

void derive_ratings(ImportedGrid& grid, std::optional<std::uint32_t> interconnector,
                    bool is_stressed);

/// When stressed, also lowers one rating for each contingency that needs no shed.
void derive_contingencies(ImportedGrid& grid, const ImportOptions& options);

}  // namespace ras
