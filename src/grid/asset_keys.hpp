#pragma once

// A FeederId is a breaker at one substation. An asset is the load behind it, and has a permanent
// key. An asset that moves gets another ID, so one key can have several IDs, of which at most one
// is in service. Keys are compared like names (fold_name).

#include <algorithm>
#include <map>

#include "grid/grid_model.hpp"

namespace ras {

inline constexpr std::size_t max_asset_key_size = 128;

/// "feeder-ID": the key of a feeder whose asset_key is empty. It is not stored, so a model without
/// keys has them with no change of its content.
std::string generate_asset_key(FeederId feeder);
/// Whether the key has the form of generate_asset_key or complete_asset_keys. A supplied key may
/// replace such a key.
bool is_generated_key(std::string_view key);
std::string get_asset_key(const GridModel& model, FeederId feeder);

/// Also false for a feeder whose substation is retired, before apply_retirements has marked it.
bool is_feeder_active(const GridModel& model, FeederId feeder);

/// Gives a key to each feeder from first_id on that has none, and whose generated key belongs to
/// another asset.
void complete_asset_keys(GridModel& model, FeederId first_id = 0);
/// Sets every asset_key, for a file whose rows may be reordered.
GridModel fill_asset_keys(GridModel model);
/// Throws InputError for a blank or overlong key, or for one that two feeders in service state.
void validate_asset_keys(const GridModel& model);

/// For buses, branches or generators, whose keys are optional.
template <typename Element>
bool has_asset_keys(const std::vector<Element>& elements) {
  return std::ranges::any_of(elements, [](const Element& item) { return !item.asset_key.empty(); });
}

struct Asset {
  std::string key;
  /// In ascending order; not empty.
  std::vector<FeederId> feeders;
  /// Absent if the asset is retired.
  std::optional<FeederId> active_feeder;

  FeederId get_feeder() const { return active_feeder.value_or(feeders.back()); }
};

class AssetIndex {
 public:
  explicit AssetIndex(const GridModel& model);

  const std::vector<Asset>& get_assets() const { return assets_; }
  const Asset& get_asset(FeederId feeder) const { return assets_[feeder_indices_.at(feeder)]; }
  /// Null if no feeder has the key.
  const Asset* find_asset(std::string_view key) const;
  /// Why a command may not name the retired feeder, and what to name instead.
  std::string describe_retirement(FeederId feeder) const;

 private:
  std::vector<Asset> assets_;
  // Indices into assets_.
  std::vector<std::size_t> feeder_indices_;
  std::map<std::string, std::size_t> key_indices_;
};

}  // namespace ras
