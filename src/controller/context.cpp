#include "controller/context.hpp"

#include "controller/estimation/state_estimator.hpp"

namespace ras {

bool ControllerContext::is_shown_open(FeederId feeder, TimePoint since) const {
  return estimator.breakers.is_shown_open(feeder, since);
}

bool ControllerContext::is_shown_closed(FeederId feeder, TimePoint since) const {
  return estimator.breakers.is_shown_closed(feeder, since);
}

bool ControllerContext::was_closed_since(FeederId feeder, TimePoint since) const {
  return estimator.breakers.was_closed_since(feeder, since);
}

bool ControllerContext::is_silent(SubstationId substation, TimePoint now) const {
  return estimator.nodes.is_silent(substation, now);
}

TimePoint ControllerContext::get_resumption_time(SubstationId substation) const {
  return estimator.nodes.get_resumption_time(substation);
}

bool ControllerContext::is_unmeasured(SubstationId substation, TimePoint now) const {
  return !estimator.nodes.is_live(substation, now);
}

}  // namespace ras
