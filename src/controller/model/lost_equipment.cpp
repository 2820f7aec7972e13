#include "controller/model/lost_equipment.hpp"

#include <ranges>

#include "grid/change/node_equipment.hpp"

namespace ras {

std::vector<FeederId> list_feeders_with_lost_history(const ControllerView& view,
                                                     const GridModel& successor) {
  const std::vector<NodeHealth>& nodes = view.field->substations;
  const auto get_node = [&](FeederId feeder) -> const NodeHealth& {
    return nodes[successor.get_feeder_substation(feeder)];
  };
  std::vector<FeederId> feeders;
  for (auto feeder = static_cast<FeederId>(view.history->models.back()->grid->feeders.size());
       feeder < successor.feeders.size(); ++feeder) {
    if (successor.get_feeder_substation(feeder) < nodes.size() &&
        get_node(feeder).heartbeat.provisioned_model.equipment_digest != 0) {
      feeders.push_back(feeder);
    }
  }
  for (const ModelPointer& model : view.history->models | std::views::reverse) {
    if (feeders.empty()) {
      break;
    }
    const auto digests = compute_equipment_digests(*model->grid);
    std::erase_if(feeders, [&](FeederId feeder) {
      const NodeHealth& node = get_node(feeder);
      const auto digest = digests.find(node.node);
      return digest != digests.end() &&
             digest->second == node.heartbeat.provisioned_model.equipment_digest;
    });
  }
  return feeders;
}

}  // namespace ras
