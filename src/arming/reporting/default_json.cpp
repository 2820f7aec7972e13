#include "arming/reporting/default_json.hpp"

#include <nlohmann/json.hpp>

namespace ras {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefaultContingency, loss_permille, max_loss_kw, min_power_kw,
                                   max_power_kw, light_power_kw, peak_power_kw, relief_kw,
                                   allowance_kw, is_reversed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefaultCommon, headroom_kw, stack_kw, light_load_permille,
                                   peak_load_permille, nominal_millihertz, stiffness_kw_per_hz,
                                   relief_decay_ms, contingencies, reclose_window_ms,
                                   reclose_lead_ms, inertia_kw_s_per_hz, min_nadir_millihertz,
                                   first_stage_millihertz, secure_deficit_kw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefaultFeeder, feeder, nominal_kw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefaultQuota, contingency, amounts_kw)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefaultSubstation, substation, start_kw, share_kw,
                                   rounding_permille, feeders, quotas)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefaultZone, zone, substations, protected_feeders,
                                   inhibited_feeders)

nlohmann::json convert_default_to_json(const LocalDefault& local_default) {
  nlohmann::json document = local_default.common;
  for (std::size_t id = 0; id < local_default.common.contingencies.size(); ++id) {
    document["contingencies"][id]["state"] = contingency_state_names.at(
        static_cast<std::size_t>(local_default.common.contingencies[id].state));
    if (const auto line = local_default.common.contingencies[id].radial_line) {
      document["contingencies"][id]["radial_line"] = *line;
    }
  }
  document["zones"] = local_default.zones;
  return document;
}

}  // namespace ras
