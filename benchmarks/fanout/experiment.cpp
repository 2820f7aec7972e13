#include "benchmarks/fanout/experiment.hpp"

#include <sys/mman.h>

#include <cmath>

namespace ras::fanout {
namespace {

/// Zeroed memory that forked processes share; it lasts until they exit.
template <typename Value>
Value* map_shared(std::size_t count) {
  void* const memory = mmap(nullptr, count * sizeof(Value), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "map shared memory");
  return static_cast<Value*>(memory);
}

}  // namespace

Duration from_milliseconds(double milliseconds) {
  return Duration(std::llround(milliseconds * 1000));
}

Experiment::Experiment(const Options& run_options)
    : options(run_options),
      emulator{{ports.get_base_port(), options.controller_count, 2 * options.detector_site_count,
                std::vector<ZoneId>(options.receiver_count)},
               options.network,
               options.seed},
      progress(*map_shared<Progress>(1)),
      arrival_times_(
          map_shared<std::atomic<Duration>>(options.get_event_count() * options.receiver_count)) {}

Duration Experiment::get_detection_time(std::size_t event) const {
  const std::size_t episode = event / options.event_offsets_ms.size();
  return progress.start_time.load() +
         from_milliseconds(static_cast<double>(episode) * options.episode_interval_ms +
                           options.event_offsets_ms[event % options.event_offsets_ms.size()]);
}

Duration Experiment::get_end_time() const {
  return get_detection_time(options.get_event_count() - 1) + 500ms;
}

std::uint32_t Experiment::get_detector_site(std::size_t event) const {
  return event % options.detector_site_count;
}

std::atomic<Duration>& Experiment::get_arrival_time(std::size_t event,
                                                    std::uint32_t receiver) const {
  return arrival_times_[receiver * options.get_event_count() + event];
}

}  // namespace ras::fanout
