// The live state of the grid, and the map on which the console draws it.

#include <ranges>

#include "controller/api/grid_layout.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"
#include "grid/element_names.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras::api {
namespace {

constexpr double min_listed_loading = 0.9;
constexpr std::size_t max_listed_branch_count = 200;
/// A supply with a partial loss has returned once it delivers this share of its earlier power.
constexpr double min_returned_share = 0.9;

Json convert_measured_mw(float power_mw) {
  return std::isnan(power_mw) ? Json() : Json(round_mw(power_mw));
}

Json convert_map(const GridModel& grid) {
  const auto get_substation = [&](BusIndex bus) { return grid.buses[bus].substation; };
  Json positions = Json::array();
  for (const auto& [x, y] : compute_grid_layout(grid)) {
    positions.push_back({std::round(x * 100) / 100, std::round(y * 100) / 100});
  }
  Json branches = Json::array();
  for (const Branch& branch : grid.branches) {
    branches.push_back(branch.is_retired
                           ? Json()
                           : Json{get_substation(branch.from_bus), get_substation(branch.to_bus)});
  }
  Json generators = Json::array();
  for (const Generator& generator : grid.generators) {
    generators.push_back(get_substation(generator.bus));
  }
  Json elements = Json::array();
  std::ranges::transform(grid.contingencies, std::back_inserter(elements), &Contingency::element);
  return {{"substation_positions", std::move(positions)},
          {"branch_substations", std::move(branches)},
          {"generator_substations", std::move(generators)},
          {"contingency_elements", std::move(elements)}};
}

/// The most loaded first.
Json list_loaded_branches(const GridModel& grid, const MeasurementFrame& frame) {
  std::multimap<double, std::uint32_t, std::greater<>> loadings;
  for (std::uint32_t branch = 0; branch < std::min(grid.branches.size(), frame.branch_mw.size());
       ++branch) {
    const double rating_mw = grid.branches[branch].emergency_rating_mw;
    if (rating_mw > 0 && std::abs(frame.branch_mw[branch]) >= min_listed_loading * rating_mw) {
      loadings.emplace(std::abs(frame.branch_mw[branch]) / rating_mw, branch);
    }
  }
  Json branches = Json::array();
  for (const auto& [loading, branch] : loadings | std::views::take(max_listed_branch_count)) {
    branches.push_back({{"branch", branch},
                        {"name", get_element_name(grid, {ElementKind::branch, branch})},
                        {"flow_mw", round_mw(frame.branch_mw[branch])},
                        {"loading_percent", std::round(1000 * loading) / 10}});
  }
  return branches;
}

/// The sum of latest and the partial losses of its element that directly precede it.
std::optional<std::int64_t> sum_lost_kw(const History& history, const EventRecord& latest) {
  std::optional<std::int64_t> lost_kw = get_step_kw(latest);
  for (const EventPointer& event : history.events | std::views::reverse) {
    const EventRecord& record = event->record;
    if (record.id.contingency != latest.id.contingency || record.id.is_test || &record == &latest) {
      continue;
    }
    if (!lost_kw || get_step_kind(record) != StepKind::partial_loss) {
      break;
    }
    lost_kw = std::int64_t{record.power_kw.value_or(0)} - latest.remaining_kw.value_or(0);
  }
  return lost_kw;
}

/// The monitored elements whose latest event is a loss, and that have not returned since.
Json list_standing_losses(const GridModel& grid, const ControllerView& view,
                          const MeasurementFrame& frame) {
  std::vector<bool> is_visited(grid.contingencies.size());
  Json losses = Json::array();
  for (const EventPointer& event : view.history->events | std::views::reverse) {
    const EventRecord& record = event->record;
    const ContingencyId id = record.id.contingency;
    if (record.id.is_test || id >= std::min(is_visited.size(), view.field->element_states.size()) ||
        is_visited[id] || grid.contingencies[id].is_retired) {
      continue;
    }
    is_visited[id] = true;
    const ElementState state = view.field->element_states[id];
    const std::uint32_t element = grid.contingencies[id].element;
    const bool is_reduced =
        get_step_kind(record) == StepKind::partial_loss && element < frame.generator_mw.size() &&
        1000 * frame.generator_mw[element] < min_returned_share * record.power_kw.value_or(0);
    if (!is_surplus_step(record) && !record.commanded_by &&
        (state == ElementState::out || state == ElementState::unknown || is_reduced)) {
      const auto lost_kw = sum_lost_kw(*view.history, record);
      losses.push_back(
          {{"contingency", id},
           {"event_id", to_string(record.id)},
           {"detected_at_us", to_microseconds(record.detected_at)},
           {"lost_mw", lost_kw ? Json(static_cast<double>(*lost_kw) / 1000) : Json()}});
    }
  }
  return losses;
}

Json list_substation_sheds(const GridModel& grid, const ControllerView& view) {
  std::map<SubstationId, std::pair<std::size_t, double>> sums;
  for (const Opening& opening : *view.openings) {
    if (opening.state == OpeningState::open) {
      auto& [feeder_count, load_mw] = sums[grid.get_feeder_substation(opening.feeder)];
      ++feeder_count;
      load_mw += opening.removed.lower_mw;
    }
  }
  Json sheds = Json::array();
  for (const auto& [substation, sum] : sums) {
    sheds.push_back({{"substation", substation},
                     {"feeder_count", sum.first},
                     {"load_mw", round_mw(sum.second)}});
  }
  return sheds;
}

}  // namespace

Json convert_live_frequency(const ControllerView& view) {
  const auto& live = view.measurements;
  if (!live || live->frequencies.empty() ||
      view.status.time - live->frequencies.back().time > timing::scale_to_telemetry(3500ms)) {
    return {};
  }
  return std::round(live->frequencies.back().frequency_hz * 1000.0) / 1000;
}

Reply get_grid_map(Context& context, const Request& /*request*/) {
  return {json_content_type,
          context.map_document.get([&] { return serialize_json(convert_map(context.grid)); })};
}

Reply get_measurements(Context& context, const Request& request) {
  const ControllerView& view = *request.view;
  if (!view.measurements) {
    throw HttpError(http_status::unavailable, "this controller has no measurement yet");
  }
  const MeasurementFrame& frame = view.measurements->frame;
  Json samples = Json::array();
  for (const auto& [time, frequency_hz] : view.measurements->frequencies) {
    samples.push_back({(time - frame.time) / 1ms, std::round(frequency_hz * 1000.0) / 1000});
  }
  Json units = Json::array();
  for (const auto& [unit, trip] : view.tripped_units) {
    units.push_back({{"unit", unit}, {"output_mw", round_mw(trip.load_mw)}});
  }
  return Json{{"time_us", to_microseconds(frame.time)},
              {"frequency_hz", convert_live_frequency(view)},
              {"nominal_hz", context.grid.frequency.nominal_hz},
              {"first_stage_hz", context.grid.frequency.get_first_stage_hz()},
              {"frequency_samples", std::move(samples)},
              {"load_mw", convert_measured_mw(frame.load_mw)},
              {"import_mw", convert_measured_mw(frame.import_mw)},
              {"loaded_branches", list_loaded_branches(context.grid, frame)},
              {"losses", list_standing_losses(context.grid, view, frame)},
              {"sheds", list_substation_sheds(context.grid, view)},
              {"tripped_units", std::move(units)}};
}

}  // namespace ras::api
