#include "grid/change/feeder_matching.hpp"

#include <algorithm>
#include <set>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "grid/asset_keys.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// An index is into the feeders of proposed, and an ID into those of current.
class FeederMatcher {
 public:
  FeederMatcher(const GridModel& current, const GridModel& proposed, const IdMap& substation_ids)
      : current_(current),
        proposed_(proposed),
        assets_(current),
        matches_(proposed.feeders.size()),
        is_matched_(current.feeders.size()) {
    for (FeederId id = 0; id < current.feeders.size(); ++id) {
      bays_[get_current_location(id)].ids.push_back(id);
    }
    for (FeederId index = 0; index < proposed.feeders.size(); ++index) {
      const Feeder& feeder = proposed.feeders[index];
      Bay& bay =
          bays_[{substation_ids[proposed.get_feeder_substation(index)], fold_name(feeder.name)}];
      bay.indices.push_back(index);
      stated_assets_.push_back(feeder.asset_key.empty() ? nullptr
                                                        : assets_.find_asset(feeder.asset_key));
      if (stated_assets_.back() != nullptr && is_feeder_active(proposed, index)) {
        listed_assets_.insert(stated_assets_.back());
      }
    }
  }

  IdMap assign_ids() {
    for (const auto& [location, bay] : bays_) {
      match_by_key(bay);
      match_by_name(bay);
    }
    unmatch_second_feeders();
    for (const auto& [location, bay] : bays_) {
      match_renamed_asset(location.first, bay);
    }
    for (const auto& [location, bay] : bays_) {
      refuse_changed_key(bay);
    }
    auto next_id = static_cast<FeederId>(current_.feeders.size());
    IdMap ids;
    for (const std::optional<FeederId>& match : matches_) {
      ids.push_back(match ? *match : next_id++);
    }
    return ids;
  }

 private:
  /// A substation's ID in the successor, and a folded name.
  using Location = std::pair<SubstationId, std::string>;
  /// The feeders of both models that have one location.
  struct Bay {
    std::vector<FeederId> ids;
    std::vector<FeederId> indices;
  };

  Location get_current_location(FeederId id) const {
    return {current_.get_feeder_substation(id), fold_name(current_.feeders[id].name)};
  }

  static bool has_active_feeder(const GridModel& model, const std::vector<FeederId>& feeders) {
    return std::ranges::any_of(feeders, [&](FeederId id) { return is_feeder_active(model, id); });
  }

  void record_match(FeederId index, FeederId id) {
    matches_[index] = id;
    is_matched_[id] = true;
  }

  /// Matches by position. If there are fewer indices, the retired IDs are those that are omitted.
  void match_in_order(const std::vector<FeederId>& indices, std::vector<FeederId> ids) {
    for (std::size_t position = ids.size(); position-- > 0 && ids.size() > indices.size();) {
      if (!is_feeder_active(current_, ids[position])) {
        ids.erase(ids.begin() + static_cast<std::ptrdiff_t>(position));
      }
    }
    if (!indices.empty() && ids.size() > indices.size()) {
      throw InputError(
          "there are {} feeders named '{}', but the new model lists {}, so it is unclear which is "
          "retired; list all of them in their order, and set is_retired",
          ids.size(), get_element_name(current_, {ElementKind::feeder, ids.front()}),
          indices.size());
    }
    for (std::size_t position = 0; position < std::min(ids.size(), indices.size()); ++position) {
      record_match(indices[position], ids[position]);
    }
  }

  void match_by_key(const Bay& bay) {
    std::map<const Asset*, Bay> groups;
    for (const FeederId index : bay.indices) {
      groups[stated_assets_[index]].indices.push_back(index);
    }
    for (const FeederId id : bay.ids) {
      groups[&assets_.get_asset(id)].ids.push_back(id);
    }
    for (const auto& [asset, group] : groups) {
      match_in_order(group.indices, group.ids);
    }
  }

  void match_by_name(const Bay& bay) {
    std::vector<FeederId> ids;
    std::ranges::copy_if(bay.ids, std::back_inserter(ids),
                         [&](FeederId id) { return !is_matched_[id]; });
    std::vector<FeederId> indices;
    std::ranges::copy_if(bay.indices, std::back_inserter(indices),
                         [&](FeederId index) { return stated_assets_[index] == nullptr; });
    match_in_order(indices, ids);
    for (const FeederId index : indices) {
      const std::string& key = proposed_.feeders[index].asset_key;
      if (const auto id = matches_[index]; id && !key.empty()) {
        const Asset& asset = assets_.get_asset(*id);
        if (is_generated_key(key) || !is_generated_key(asset.key) ||
            listed_assets_.contains(&asset)) {
          remove_match(index);
        }
      }
    }
  }

  void remove_match(FeederId index) {
    is_matched_[matches_[index].value()] = false;
    matches_[index].reset();
  }

  /// An asset is in service at one ID. A stated key decides which, and otherwise the present ID.
  void unmatch_second_feeders() {
    for (const bool is_current_active : {true, false}) {
      for (FeederId index = 0; index < matches_.size(); ++index) {
        const auto id = matches_[index];
        if (id && stated_assets_[index] == nullptr && is_feeder_active(proposed_, index) &&
            is_feeder_active(current_, *id) == is_current_active &&
            !listed_assets_.insert(&assets_.get_asset(*id)).second) {
          remove_match(index);
        }
      }
    }
  }

  void match_renamed_asset(SubstationId substation, const Bay& bay) {
    for (const FeederId index : bay.indices) {
      const Asset* const asset = stated_assets_[index];
      if (matches_[index] || asset == nullptr || !asset->active_feeder) {
        continue;
      }
      const FeederId id = *asset->active_feeder;
      if (!is_matched_[id] && current_.get_feeder_substation(id) == substation &&
          !has_active_feeder(current_, bay.ids) &&
          !has_active_feeder(proposed_, bays_.at(get_current_location(id)).indices)) {
        record_match(index, id);
      }
    }
  }

  /// A mistyped key would retire the asset, and add one without its exemptions at its breaker.
  void refuse_changed_key(const Bay& bay) const {
    const auto omitted = std::ranges::find_if(bay.ids, [&](FeederId id) {
      return is_feeder_active(current_, id) && !is_matched_[id] &&
             !listed_assets_.contains(&assets_.get_asset(id));
    });
    const auto listed = std::ranges::find_if(
        bay.indices, [&](FeederId index) { return is_feeder_active(proposed_, index); });
    if (omitted != bay.ids.end() && listed != bay.indices.end()) {
      throw InputError(
          "feeder '{0}' has the asset_key '{1}' in service, but '{2}' in the new model; correct "
          "it, or give --rename \"asset:{1}={2}\", or first retire the feeder if another asset "
          "replaces it",
          get_element_name(current_, {ElementKind::feeder, *omitted}),
          assets_.get_asset(*omitted).key, proposed_.feeders[*listed].asset_key);
    }
  }

  const GridModel& current_;
  const GridModel& proposed_;
  const AssetIndex assets_;
  std::map<Location, Bay> bays_;
  /// By index. Null unless the feeder states a key that current has.
  std::vector<const Asset*> stated_assets_;
  /// The assets of current that are known to be in service in proposed.
  std::set<const Asset*> listed_assets_;
  /// By index.
  std::vector<std::optional<FeederId>> matches_;
  /// By ID.
  std::vector<bool> is_matched_;
};

}  // namespace

IdMap match_feeders(const GridModel& current, const GridModel& proposed,
                    const IdMap& substation_ids) {
  return FeederMatcher(current, proposed, substation_ids).assign_ids();
}

void merge_asset_keys(const GridModel& current, const IdMap& ids, GridModel& successor) {
  const AssetIndex assets(current);
  std::map<const Asset*, std::string> replaced_keys;
  for (const FeederId id : ids) {
    std::string& key = successor.feeders[id].asset_key;
    const Asset* const known = key.empty() ? nullptr : assets.find_asset(key);
    if (id >= current.feeders.size()) {
      key = known != nullptr ? known->key : key == generate_asset_key(id) ? "" : key;
    } else if (!key.empty() && known == nullptr) {
      if (is_feeder_active(successor, id) || !replaced_keys.contains(&assets.get_asset(id))) {
        replaced_keys[&assets.get_asset(id)] = key;
      }
    } else {
      key = current.feeders[id].asset_key;
    }
  }
  for (const auto& [asset, key] : replaced_keys) {
    for (const FeederId id : asset->feeders) {
      successor.feeders[id].asset_key = key;
    }
  }
  complete_asset_keys(successor, current.feeders.size());
}

void identify_moved_feeders(const GridModel& current,
                            const std::vector<std::optional<FeederId>>& stated_ids,
                            GridModel& proposed) {
  const AssetIndex assets(current);
  const IdMap ids = match_models(current, proposed).feeders;
  std::set<const Asset*> listed_assets;
  for (FeederId index = 0; index < ids.size(); ++index) {
    if (is_feeder_active(proposed, index)) {
      listed_assets.insert(ids[index] < current.feeders.size()
                               ? &assets.get_asset(ids[index])
                               : assets.find_asset(proposed.feeders[index].asset_key));
    }
  }
  for (FeederId index = 0; index < ids.size(); ++index) {
    Feeder& feeder = proposed.feeders[index];
    const std::optional<FeederId> id = stated_ids.at(index);
    if (feeder.asset_key.empty() && ids[index] >= current.feeders.size() && id &&
        *id < current.feeders.size() &&
        fold_name(current.feeders[*id].name) == fold_name(feeder.name) &&
        listed_assets.insert(&assets.get_asset(*id)).second) {
      feeder.asset_key = assets.get_asset(*id).key;
    }
  }
}

void identify_moved_feeders(const GridModel& current, GridModel& proposed) {
  std::vector<std::optional<FeederId>> stated_ids(proposed.feeders.size());
  for (FeederId index = 0; index < stated_ids.size(); ++index) {
    stated_ids[index] = index;
  }
  identify_moved_feeders(current, stated_ids, proposed);
}

}  // namespace ras
