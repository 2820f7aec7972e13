#pragma once

#include "grid/frequency_response.hpp"

namespace ras {

/// The generators at one dispatch, with their governors sorted once for many responses.
class GeneratorFleet {
 public:
  /// The arguments are as for compute_frequency_response. model must outlive this.
  GeneratorFleet(const GridModel& model, std::span<const double> generator_output_mw);

  /// is_in_service is by generator.
  FrequencyResponse compute_response(const std::vector<bool>& is_in_service, double load_mw) const;

 private:
  struct Governor {
    std::size_t generator = 0;
    GovernorCurve::Unit unit;
  };

  static GovernorCurve make_curve(std::span<const Governor> governors,
                                  const std::vector<bool>& is_in_service);

  const GridModel& model_;
  /// In ascending order of limit_hz.
  std::vector<Governor> raising_governors_;
  std::vector<Governor> lowering_governors_;
};

}  // namespace ras
