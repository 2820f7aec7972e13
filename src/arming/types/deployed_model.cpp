#include "arming/types/deployed_model.hpp"

#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "grid/grid_file.hpp"

namespace ras {

std::string format_deployed_model(const DeployedModel& model) {
  const nlohmann::json document = {{"revision", model.revision},
                                   {"time_us", model.committed_at.time_since_epoch().count()},
                                   {"grid", convert_grid_to_json(model.grid)},
                                   {"settings", convert_settings_to_json(model.settings)}};
  return document.dump() + "\n";
}

DeployedModel load_deployed_model(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  try {
    const auto document = nlohmann::json::parse(text);
    const GridModel grid = convert_json_to_grid(document.at("grid"), "grid");
    return {document.at("revision"),
            TimePoint(Duration(document.at("time_us").get<std::int64_t>())), grid,
            apply_settings_patch(grid, make_default_settings(grid), document.at("settings"))};
  } catch (const std::exception& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

Settings load_settings_file(const GridModel& model, const Settings& settings,
                            const std::filesystem::path& path) {
  const std::string text = read_file(path);
  try {
    const auto document = nlohmann::json::parse(text);
    return apply_settings_patch(model, settings,
                                document.contains("settings") ? document["settings"] : document);
  } catch (const std::exception& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

}  // namespace ras
