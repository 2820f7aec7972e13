#pragma once

#include <memory>
#include <mutex>

#include "sim/emulator/access_link.hpp"
#include "sim/emulator/network_model.hpp"

namespace ras::sim {

inline LinkTime read_link_clock() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

/// The state that the threads of every traffic class share.
class SharedNetwork {
 public:
  /// One thread's reference to the current model.
  struct ModelCache {
    std::uint64_t generation = 0;
    std::shared_ptr<const NetworkModel> model;
  };

  explicit SharedNetwork(const EmulatorConfig& emulator_config)
      : config(emulator_config),
        uplinks(config.plan.get_node_count()),
        downlinks(config.plan.get_node_count()) {
    publish_model(NetworkModel(config));
  }

  void publish_model(const NetworkModel& model) {
    auto copy = std::make_shared<const NetworkModel>(model);
    const std::lock_guard lock(mutex_);
    model_.swap(copy);
    ++generation_;
  }

  /// Takes a lock only for the first call after a change.
  const std::shared_ptr<const NetworkModel>& get_model(ModelCache& cache) {
    if (cache.generation != generation_) {
      const std::lock_guard lock(mutex_);
      cache = {generation_, model_};
    }
    return cache.model;
  }

  const EmulatorConfig config;
  AccessLinks uplinks;
  AccessLinks downlinks;

 private:
  std::mutex mutex_;
  std::shared_ptr<const NetworkModel> model_;
  std::atomic<std::uint64_t> generation_ = 0;
};

}  // namespace ras::sim
