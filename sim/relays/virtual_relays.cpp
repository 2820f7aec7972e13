#include "sim/relays/virtual_relays.hpp"

#include "grid/detector_sites.hpp"
#include "net/goose/standard_mapping.hpp"

namespace ras::sim {

StationLanConfig make_virtual_lan_config(const GridModel& model, std::uint32_t site) {
  return make_detector_lan_config(model, site, {}, max_relay_count, site % 2 == 1);
}

VirtualRelays::VirtualRelays(const GridModel& model, ContingencyId contingency, std::uint64_t seed,
                             TimePoint now) {
  const ElementTerminals terminals = get_terminals(model, model.contingencies[contingency]);
  for (const std::uint32_t site_index : list_contingency_sites(model.contingencies[contingency])) {
    const StationLanConfig config = make_virtual_lan_config(model, site_index);
    const auto settings =
        std::ranges::find(config.elements, contingency, &ElementSettings::contingency);
    Site& site =
        sites_.emplace_back(site_index, RelayPanel(terminals, site_index, config, *settings, seed));
    for (std::size_t index = 0; index < config.subscriptions.size(); ++index) {
      if (config.subscriptions[index].relays.at(0).contingency == contingency) {
        site.subscribers.try_emplace(index, config.subscriptions[index], now);
      }
    }
  }
}

TimePoint VirtualRelays::run_cycle(const ElementCondition& condition, double flow_mw, TimePoint now,
                                   const Receiver& receive) {
  TimePoint deadline = no_deadline;
  for (Site& site : sites_) {
    const auto send = [&](std::size_t index, const goose::Pdu& pdu) {
      receive(site.index,
              site.subscribers.at(index).handle_message(pdu, now, members_).relay_message);
    };
    deadline = std::min(deadline, site.panel.run_cycle(condition, flow_mw, now, std::cref(send)));
    if (now >= condition.trips_at) {
      record_progress(site.panel.get_progress(), condition.trips_at, now);
    }
  }
  return deadline;
}

void VirtualRelays::record_progress(RelayPanel::Progress progress, TimePoint tripped_at,
                                    TimePoint now) {
  if (last_trip_.tripped_at != tripped_at) {
    last_trip_ = {tripped_at};
  }
  if (progress != RelayPanel::Progress::none && !last_trip_.detected_at) {
    last_trip_.detected_at = now;
  }
  if (progress == RelayPanel::Progress::voted && !last_trip_.voted_at) {
    last_trip_.voted_at = now;
  }
}

}  // namespace ras::sim
