#include "sim/equipment/shared_grid.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/errors.hpp"
#include "grid/trippable_units.hpp"
#include "sim/equipment/process_control.hpp"
#include "sim/equipment/unit_commands.hpp"
#include "sim/relays/terminal.hpp"

namespace ras::sim {
namespace {

static_assert(std::atomic<TimePoint>::is_always_lock_free &&
                  std::atomic<double>::is_always_lock_free,
              "an atomic with a lock does not work across processes");

constexpr std::size_t align_size(std::size_t size) {
  constexpr std::size_t cache_line_size = 64;
  return (size + cache_line_size - 1) / cache_line_size * cache_line_size;
}

void describe_grid(const GridModel& model, SharedHeader& header) {
  header.feeder_count = model.feeders.size();
  header.generator_count = model.generators.size();
  header.branch_count = model.branches.size();
  header.substation_count = model.substations.size();
  header.contingency_count = model.contingencies.size();
  header.detector_site_count = model.detector_sites.size();
  const auto& stages_hz = model.frequency.underfrequency_stages_hz;
  header.first_stage_hz = stages_hz.empty() ? 0 : std::ranges::max(stages_hz);
}

}  // namespace

ElementCondition SharedElement::load_condition() const {
  ElementCondition condition{trips_at, mode, tested_at, false_signal_ends_at, false_signal};
  condition.run_down_time = run_down_time;
  std::ranges::copy(failures, condition.failures.begin());
  return condition;
}

void ChangeSignal::notify_change() {
  ++count_;
  syscall(SYS_futex, &count_, FUTEX_WAKE, 1);
}

void ChangeSignal::wait_for_change(std::uint32_t seen_count, TimePoint deadline) {
  const timespec time = to_timespec(deadline.time_since_epoch());
  syscall(SYS_futex, &count_, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, seen_count, &time, nullptr,
          FUTEX_BITSET_MATCH_ANY);
}

void SharedGrid::visit_arrays(const SharedHeader& header, auto visit) {
  // In the order of PointKind.
  const std::array point_counts = {header.feeder_count,     header.generator_count,
                                   header.branch_count,     header.branch_count,
                                   header.substation_count, header.contingency_count};
  for (std::size_t kind = 0; kind < points_.size(); ++kind) {
    visit(points_.at(kind), point_counts.at(kind));
  }
  visit(feeders_, header.feeder_count);
  visit(units_, header.generator_count);
  visit(elements_, header.contingency_count);
  visit(substations_, header.substation_count);
  visit(site_signals_, header.detector_site_count);
}

SharedGrid::SharedGrid(const GridModel& model)
    : descriptor_(check_system_call(memfd_create("ras-grid", MFD_CLOEXEC), "create shared memory")),
      size_(align_size(sizeof(SharedHeader))) {
  SharedHeader sizes;
  describe_grid(model, sizes);
  visit_arrays(sizes, [&]<typename T>(std::span<T>&, std::size_t count) {
    size_ += align_size(count * sizeof(T));
  });
  check_system_call(ftruncate(descriptor_.get(), static_cast<off_t>(size_)), "size shared memory");
  map_memory();
  describe_grid(model, *std::construct_at(header_));
  locate_arrays();
  visit_arrays(*header_, [](auto& array, std::size_t count) {
    std::uninitialized_value_construct_n(array.data(), count);
  });
  for (std::size_t index = 0; index < substations_.size(); ++index) {
    substations_[index].zone = model.substations[index].zone;
  }
  for (std::size_t index = 0; index < elements_.size(); ++index) {
    elements_[index].terminals = get_terminals(model, model.contingencies[index]);
  }
  for (const TrippableUnit& registered : model.trippable_units) {
    const std::uint32_t index = get_generator_index(registered.generator);
    SharedUnit& unit = units_[index];
    unit.response_time = get_unit_response_time(model, registered.generator);
    unit.contingency = find_monitoring_contingency(model, registered.generator);
    unit.detector_site =
        unit.contingency ? model.contingencies[*unit.contingency].detector_site : 0;
  }
}

SharedGrid::SharedGrid(const std::filesystem::path& path)
    : descriptor_(
          check_system_call(open(path.c_str(), O_RDWR | O_CLOEXEC), "open " + path.string())),
      size_(std::filesystem::file_size(path)) {
  map_memory();
  locate_arrays();
}

SharedGrid::~SharedGrid() {
  munmap(header_, size_);
}

std::filesystem::path SharedGrid::get_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get());
}

SharedPoint& SharedGrid::get_point(PointId point) const {
  const auto points = get_points(point.kind);
  if (point.index >= points.size()) {
    throw InputError("point index {} exceeds the grid's {} points of its kind", point.index,
                     points.size());
  }
  return points[point.index];
}

void SharedGrid::map_memory() {
  void* memory = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "map shared memory");
  header_ = static_cast<SharedHeader*>(memory);
}

void SharedGrid::locate_arrays() {
  std::byte* next = reinterpret_cast<std::byte*>(header_) + align_size(sizeof(SharedHeader));
  visit_arrays(*header_, [&]<typename T>(std::span<T>& array, std::size_t count) {
    array = {reinterpret_cast<T*>(next), count};
    next += align_size(count * sizeof(T));
  });
}

// The relays of a monitored unit see its trip as they see any other loss.
bool SharedGrid::schedule_unit_opening(std::uint32_t generator, TimePoint time) const {
  SharedUnit& unit = units_[generator];
  if (!unit.contingency) {
    TimePoint expected = no_deadline;
    return unit.opens_at.compare_exchange_strong(expected, time);
  }
  SharedElement& element = elements_[*unit.contingency];
  if (element.trips_at.load() != no_deadline) {
    return false;
  }
  ++element.trip_count;
  element.mode = TripMode::both_ends;
  element.run_down_time = Duration{};
  element.trips_at = time;
  site_signals_[unit.detector_site].notify_change();
  return true;
}

TimePoint SharedGrid::get_unit_opening_time(std::uint32_t generator) const {
  const SharedUnit& unit = units_[generator];
  return unit.contingency ? elements_[*unit.contingency].trips_at : unit.opens_at;
}

}  // namespace ras::sim
