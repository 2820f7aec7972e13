// ras-bench-nadir GRID [ASSET_KEY...]: prints the nadir, in Hz, that the scheme predicts if those
// generators trip together and nothing is shed.

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/errors.hpp"
#include "grid/frequency_response.hpp"
#include "grid/grid_file.hpp"

int main(int argc, char** argv) try {
  if (argc < 2) {
    throw ras::InputError("usage: ras-bench-nadir GRID [ASSET_KEY...]");
  }
  const ras::GridModel model = ras::load_grid(argv[1]);
  ras::Topology topology(model);
  double loss_mw = 0;
  for (const std::string_view key : std::span(argv, argc).subspan(2)) {
    const auto unit = std::ranges::find(model.generators, key, &ras::Generator::asset_key);
    if (unit == model.generators.end()) {
      throw ras::InputError("no generator has the asset_key '{}'", key);
    }
    topology.generators[unit - model.generators.begin()] = false;
    loss_mw += unit->output_mw;
  }
  const std::vector<double> loads_mw = ras::get_nominal_loads(model);
  const ras::FrequencyResponse response = ras::compute_frequency_response(
      model, topology, std::reduce(loads_mw.begin(), loads_mw.end()),
      ras::get_nominal_setpoints(model));
  fmt::print("{}\n",
             model.frequency.nominal_hz - ras::predict_extremes(response, {}, loss_mw).max_drop_hz);
  return 0;
} catch (const ras::InputError& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
