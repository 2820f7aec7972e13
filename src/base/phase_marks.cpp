#include "base/phase_marks.hpp"

namespace ras {
namespace {

PhaseObserver& get_phase_observer() {
  thread_local PhaseObserver observer;
  return observer;
}

}  // namespace

void set_phase_observer(PhaseObserver observer) {
  get_phase_observer() = std::move(observer);
}

void mark_phase_end(std::string_view phase_name) {
  if (const PhaseObserver& observer = get_phase_observer()) {
    observer(phase_name);
  }
}

}  // namespace ras
