#include "arming/network/network_cache.hpp"

#include "arming/network/network_analysis.hpp"

namespace ras {
namespace {

/// The present topology, and the one that a background search or a restoration returns to.
constexpr std::size_t max_analysis_count = 2;

}  // namespace

// The lock is not held during a factorization, since its holder can have a low priority.
std::shared_ptr<const NetworkAnalysis> NetworkCache::get_analysis(const GridModel& model,
                                                                  const Topology& topology,
                                                                  bool finds_radial_lines) {
  std::unique_lock lock(mutex_);
  // This copy also outlives the lock, and frees an analysis that is evicted.
  const auto candidates = analyses_;
  lock.unlock();
  const auto found = std::ranges::find_if(candidates, [&](const auto& candidate) {
    return candidate->describes_network(model, topology, finds_radial_lines);
  });
  auto analysis = found != candidates.end()
                      ? *found
                      : std::make_shared<NetworkAnalysis>(model, topology, finds_radial_lines);
  const std::scoped_lock update_lock(mutex_);
  std::erase(analyses_, analysis);
  analyses_.push_front(analysis);
  analyses_.resize(std::min(analyses_.size(), max_analysis_count));
  return analysis;
}

}  // namespace ras
