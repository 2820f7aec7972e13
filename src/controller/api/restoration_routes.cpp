// The reserve and the feeders that an operator sees before a restoration.

#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"
#include "controller/commands/restoration_preview.hpp"
#include "grid/element_names.hpp"

namespace ras::api {
namespace {

constexpr double unlimited_mw = std::numeric_limits<double>::infinity();

Json convert_reserve(const RestorationPreview& preview, const ControllerView& view) {
  const auto& reserve = preview.get_reserve();
  double shed_mw = 0;
  for (const ShedFeeder& shed : preview.get_feeders()) {
    shed_mw += shed.load_mw;
  }
  return {{"shed_revision", view.shed_revision},
          {"shed_mw", round_mw(shed_mw)},
          {"reserve_mw", reserve ? Json(round_mw(reserve->reserve_mw)) : Json()},
          {"step_mw", reserve ? Json(round_mw(reserve->step_mw)) : Json()}};
}

std::string_view describe_obstacle(CloseObstacle obstacle) {
  switch (obstacle) {
    case CloseObstacle::inhibited:
      return "is inhibited";
    case CloseObstacle::ordered:
      return "is already in a restoration";
    case CloseObstacle::needs_confirmation:
      return "closes only on a confirmation: a crew may have opened it";
    default:
      return "closes only if it is forced: its pickup exceeds a step";
  }
}

std::vector<const ShedFeeder*> find_named_feeders(const GridModel& grid,
                                                  const RestorationPreview& preview,
                                                  std::span<const FeederId> feeders) {
  std::vector<const ShedFeeder*> by_feeder(grid.feeders.size());
  for (const ShedFeeder& shed : preview.get_feeders()) {
    by_feeder[shed.opening.feeder] = &shed;
  }
  std::vector<const ShedFeeder*> selected;
  for (const FeederId feeder : feeders) {
    const ShedFeeder* const shed = selected.emplace_back(by_feeder[feeder]);
    if (shed == nullptr || shed->obstacle != CloseObstacle::none) {
      throw HttpError(http_status::conflict, "{} {}",
                      get_element_name(grid, {ElementKind::feeder, feeder}),
                      shed == nullptr ? "is not shed" : describe_obstacle(shed->obstacle));
    }
  }
  return selected;
}

}  // namespace

Reply list_shed_feeders(Context& context, const Request& request) {
  request.get_history();
  const RestorationPreview preview(context.grid, *request.view);
  Json document = convert_reserve(preview, *request.view);
  Json& feeders = document["feeders"] = Json::array();
  for (const auto& [opening, load_mw, obstacle] : preview.get_feeders()) {
    feeders.push_back({{"feeder", opening.feeder},
                       {"load_mw", round_mw(load_mw)},
                       {"cause", opening.cause ? to_string(*opening.cause) : unknown_cause_name},
                       {"opened_at_us", to_microseconds(opening.opened_at)},
                       {"obstacle", close_obstacle_names.at(static_cast<std::size_t>(obstacle))}});
  }
  return document;
}

Reply preview_restoration(Context& context, const Request& request) {
  request.check_members({"load_mw", "zone", "feeders"});
  const std::optional<ZoneId> zone = find_zone_member(context, request);
  const double max_mw = request.body.contains("load_mw") ? get_load_member(request) : unlimited_mw;
  const std::vector<FeederId> named_feeders =
      read_feeder_set(context, request, "feeders", context.grid.feeders.size());
  if (!named_feeders.empty() && (zone || request.has_member("load_mw"))) {
    throw InputError("feeders cannot be combined with zone or load_mw");
  }
  request.get_history();
  const RestorationPreview preview(context.grid, *request.view);
  const std::vector<const ShedFeeder*> selected =
      named_feeders.empty() ? preview.select_feeders(zone, max_mw)
                            : find_named_feeders(context.grid, preview, named_feeders);
  if (selected.empty() && request.has_member("load_mw")) {
    const auto available = preview.select_feeders(zone, unlimited_mw);
    throw available.empty()
        ? HttpError(http_status::conflict, "no shed feeder{} can be restored by MW",
                    zone ? " in this zone" : "")
        : HttpError(http_status::conflict,
                    "load_mw is {}, but the smallest shed feeder has {:.3f} MW", max_mw,
                    std::ranges::min(available, {}, &ShedFeeder::load_mw)->load_mw);
  }
  std::vector<FeederId> feeders;
  Json loads_mw = Json::array();
  double load_mw = 0;
  for (const ShedFeeder* const shed : selected) {
    feeders.push_back(shed->opening.feeder);
    loads_mw.push_back(round_mw(shed->load_mw));
    load_mw += shed->load_mw;
  }
  Json document = convert_reserve(preview, *request.view);
  document.update({{"feeders", feeders},
                   {"feeder_loads_mw", std::move(loads_mw)},
                   {"load_mw", round_mw(load_mw)}});
  std::ranges::sort(feeders);
  document["hold"] = preview.get_reserve() ? convert_optional(preview.find_hold(feeders)) : Json();
  return document;
}

}  // namespace ras::api
