#include "grid/asset_keys.hpp"

#include <algorithm>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"

namespace ras {
namespace {

constexpr std::string_view generated_key_prefix = "feeder-";

}  // namespace

std::string generate_asset_key(FeederId feeder) {
  return fmt::format("{}{}", generated_key_prefix, feeder);
}

bool is_generated_key(std::string_view key) {
  const std::string folded = fold_name(key);
  return folded.starts_with(generated_key_prefix) &&
         folded.find_first_not_of("0123456789-", generated_key_prefix.size()) == std::string::npos;
}

std::string get_asset_key(const GridModel& model, FeederId feeder) {
  const std::string& key = model.feeders.at(feeder).asset_key;
  return key.empty() ? generate_asset_key(feeder) : key;
}

bool is_feeder_active(const GridModel& model, FeederId feeder) {
  return !model.feeders[feeder].is_retired &&
         !model.substations[model.get_feeder_substation(feeder)].is_retired;
}

void complete_asset_keys(GridModel& model, FeederId first_id) {
  const AssetIndex index(model);
  for (FeederId id = first_id; id < model.feeders.size(); ++id) {
    // A feeder that has moved states the generated key of its first ID.
    const auto is_other_asset = [&](FeederId other) {
      return other < first_id ||
             (other != id && is_feeder_active(model, other) && is_feeder_active(model, id));
    };
    std::string& key = model.feeders[id].asset_key;
    if (key.empty() && std::ranges::any_of(index.get_asset(id).feeders, is_other_asset)) {
      for (int suffix = 2; key.empty() || index.find_asset(key) != nullptr; ++suffix) {
        key = fmt::format("{}-{}", generate_asset_key(id), suffix);
      }
    }
  }
}

GridModel fill_asset_keys(GridModel model) {
  for (FeederId id = 0; id < model.feeders.size(); ++id) {
    model.feeders[id].asset_key = get_asset_key(model, id);
  }
  return model;
}

void validate_asset_keys(const GridModel& model) {
  std::map<std::string, FeederId> active_feeders;
  for (FeederId id = 0; id < model.feeders.size(); ++id) {
    const std::string& key = model.feeders[id].asset_key;
    if (key.empty()) {
      continue;
    }
    const std::string folded = fold_name(key);
    if (folded.empty() || key.size() > max_asset_key_size) {
      throw InputError("feeders[{}]: asset_key is blank, or has more than {} bytes", id,
                       max_asset_key_size);
    }
    if (is_feeder_active(model, id) && !active_feeders.emplace(folded, id).second) {
      throw InputError("feeders[{}]: asset_key is '{}', as for feeders[{}]; both are in service",
                       id, key, active_feeders.at(folded));
    }
  }
}

AssetIndex::AssetIndex(const GridModel& model) {
  for (FeederId id = 0; id < model.feeders.size(); ++id) {
    const std::string key = get_asset_key(model, id);
    const auto [entry, is_new] = key_indices_.emplace(
        model.feeders[id].asset_key.empty() ? key : fold_name(key), assets_.size());
    if (is_new) {
      assets_.push_back({key});
    }
    Asset& asset = assets_[entry->second];
    asset.feeders.push_back(id);
    if (is_feeder_active(model, id)) {
      asset.active_feeder = id;
    }
    feeder_indices_.push_back(entry->second);
  }
}

const Asset* AssetIndex::find_asset(std::string_view key) const {
  const auto entry = key_indices_.find(fold_name(key));
  return entry == key_indices_.end() ? nullptr : &assets_[entry->second];
}

std::string AssetIndex::describe_retirement(FeederId feeder) const {
  const Asset& asset = get_asset(feeder);
  return asset.active_feeder
             ? fmt::format("feeder {} is retired; its asset '{}' is now feeder {}", feeder,
                           asset.key, *asset.active_feeder)
             : fmt::format("feeder {} is retired; only its asset key, '{}', can name it", feeder,
                           asset.key);
}

}  // namespace ras
