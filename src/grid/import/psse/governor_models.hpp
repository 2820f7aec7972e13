#pragma once

// PSS/E's turbine-governor models, as difference equations in the deviations from a dispatch.

#include <functional>

#include "grid/import/psse/psse_record.hpp"

namespace ras {

inline constexpr double governor_step_s = 0.01;

/// The values of a DYR record after its bus, model and ID, numbered from 1.
class DyrParameters {
 public:
  /// Throws InputError unless the record has count of them. A record without its slash has more.
  DyrParameters(const PsseRecord& record, std::size_t count);

  double get_number(std::string_view name, std::size_t position) const;
  double get_positive(std::string_view name, std::size_t position) const;
  double get_non_negative(std::string_view name, std::size_t position) const;

 private:
  const PsseRecord& record_;
};

struct GovernedUnit {
  double base_mva = 0;
  double output_mw = 0;
  double capacity_mw = 0;
};

struct GovernorInput {
  /// Nominal speed minus speed, per unit.
  double drop_pu = 0;
  /// What the rotor supplies as it slows.
  double inertial_mw = 0;
};

struct Governor {
  /// In the steady state, for a drop of 1 pu.
  double gain_mw = 0;
  double min_mw = 0;
  double max_mw = 0;
  /// Advances by governor_step_s, and returns the rise of the mechanical power in MW. A copy has
  /// its own state.
  std::function<double(const GovernorInput&)> advance;
};

/// Whether make_governor has the record's model, with the options that the record selects.
bool is_supported_governor(const PsseRecord& record);

/// Throws InputError for an invalid parameter.
Governor make_governor(const PsseRecord& record, const GovernedUnit& unit);

}  // namespace ras
