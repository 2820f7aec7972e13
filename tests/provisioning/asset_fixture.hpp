#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "admin/rasctl/model_request.hpp"
#include "arming/estimation/model_conversion.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/grid_file.hpp"
#include "tests/support/input_errors.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::rasctl {

/// A model and its settings, which change as they would through rasctl and a controller. Every
/// register has the header "feeder,substation,load_mw,protected,asset_key" unless a call gives one.
class AssetFixture : public testing::Test {
 protected:
  static constexpr const char* keyed_header = "feeder,substation,load_mw,protected,asset_key";

  AssetFixture() {
    const GridModel grid{.zones = {{"Zone 1"}, {"Zone 2"}},
                         .substations = {{"Plant"}, {"Town"}, {"City", 1}, {"Port", 1}},
                         .buses = {{0}, {1}, {2}, {3}},
                         .branches = {{0, 1, 0.1}, {0, 2, 0.1}, {2, 3, 0.1}},
                         .generators = {{0, 10, 100, 1, 100}}};
    save_grid(grid, directory_.get_path() / "grid.json");
  }

  ModelFiles write_register(const std::string& rows, const std::string& header) const {
    ModelFiles files;
    files.encoding = "UTF-8";
    files.feeders_file = directory_.get_path() / "feeders.csv";
    std::ofstream(files.feeders_file) << header << '\n' << rows;
    return files;
  }

  void initialize_scheme(const std::string& rows, const std::string& header = keyed_header) {
    ModelFiles files = write_register(rows, header);
    files.grid_file = directory_.get_path() / "grid.json";
    std::tie(model, settings) = load_scheme(files);
  }

  void commit_register(const std::string& rows, const std::string& header = keyed_header,
                       const std::vector<std::string>& renames = {}) {
    ModelFiles files = write_register(rows, header);
    files.renames = renames;
    const auto [successor, body] = make_model_request(model, settings, files, false);
    GridModel renamed = model;
    for (const Json& rename : body.at("renames")) {
      rename_element(renamed, rename.at("kind").get<std::string>(), rename.at("id"),
                     rename.at("name"));
    }
    // The controller merges the request again, and must assign the same IDs and keys.
    const GridModel merged = merge_model(renamed, convert_json_to_grid(body.at("grid"), "grid"));
    EXPECT_EQ(format_grid(merged), format_grid(successor));
    commit_model(merged);
    change_settings(body.at("settings"));
  }

  void commit_model(const GridModel& successor) {
    settings = convert_settings(model, successor, settings);
    model = successor;
  }

  void change_settings(const Json& patch) {
    settings = apply_settings_change(model, settings, patch);
  }

  /// "SUBSTATION/FEEDER" for each one of the list that is in service.
  std::vector<std::string> list_names(const std::vector<FeederId>& feeders) const {
    std::vector<std::string> names;
    for (const FeederId id : feeders) {
      if (!model.feeders.at(id).is_retired) {
        names.push_back(model.substations[model.get_feeder_substation(id)].name + "/" +
                        model.feeders[id].name);
      }
    }
    return names;
  }

  GridModel model;
  Settings settings;

 private:
  const TemporaryDirectory directory_;
};

}  // namespace ras::rasctl
