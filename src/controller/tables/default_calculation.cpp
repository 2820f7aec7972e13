#include "controller/tables/default_calculation.hpp"

#include "arming/local_default/compute_default.hpp"
#include "controller/state/feeder_set.hpp"

namespace ras {
namespace {

void append_last_resort(const GridModel& model, FeederId feeder, LocalDefault& local_default) {
  const SubstationId id = model.get_feeder_substation(feeder);
  auto& substations = local_default.zones[model.get_feeder_zone(feeder)].substations;
  auto substation = std::ranges::find(substations, id, &DefaultSubstation::substation);
  if (substation == substations.end()) {
    substation = substations.insert(substation, {.substation = id});
  }
  substation->feeders.push_back(
      {feeder, std::max(1, convert_to_default_kw(model.feeders[feeder].load_mw))});
}

}  // namespace

ComputedTable compute_default_with_failures(const GridModel& model, const Settings& settings,
                                            std::vector<FeederId> failed_feeders,
                                            std::size_t thread_count, FormatLevel format_level) {
  Settings planned = settings;
  planned.inhibited_feeders = unite_feeders(settings.inhibited_feeders, failed_feeders);
  ComputedTable computed = compute_default_table(model, planned, thread_count, format_level);
  // The substations hold these as the operators' exemptions.
  for (DefaultZone& zone : computed.local_default->zones) {
    zone.inhibited_feeders = intersect_feeders(zone.inhibited_feeders, settings.inhibited_feeders);
  }
  for (const FeederId feeder : subtract_feeders(
           failed_feeders, unite_feeders(settings.protected_feeders, settings.inhibited_feeders))) {
    // The other feeders of a capped zone may have used all of its cap.
    if (model.feeders[feeder].load_mw > 0 &&
        !settings.zone_caps_mw.contains(model.get_feeder_zone(feeder))) {
      append_last_resort(model, feeder, *computed.local_default);
    }
  }
  computed.details.failed_feeders = std::move(failed_feeders);
  return computed;
}

}  // namespace ras
