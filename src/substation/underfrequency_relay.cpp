#include "substation/underfrequency_relay.hpp"

namespace ras {
namespace {

/// No running grid is this far below a stage: such a value is a dead or failed transducer.
constexpr float min_plausible_ratio = 0.8F;

}  // namespace

UnderfrequencyRelay::UnderfrequencyRelay(std::span<const FeederConfig> feeders) {
  for (const FeederConfig& feeder : feeders) {
    if (feeder.underfrequency) {
      elements_.push_back({feeder.feeder, *feeder.underfrequency});
    }
  }
}

std::vector<FeederId> UnderfrequencyRelay::observe(const PointSample& frequency, TimePoint now) {
  std::vector<FeederId> feeders;
  for (Element& element : elements_) {
    const bool is_below = frequency.is_valid && frequency.value < element.stage.frequency_hz &&
                          frequency.value > min_plausible_ratio * element.stage.frequency_hz;
    if (!is_below) {
      element.below_since.reset();
      element.has_operated = false;
      continue;
    }
    element.below_since = std::min(element.below_since.value_or(now), now);
    if (!element.has_operated && now - *element.below_since >= element.stage.delay) {
      element.has_operated = true;
      feeders.push_back(element.feeder);
    }
  }
  return feeders;
}

}  // namespace ras
