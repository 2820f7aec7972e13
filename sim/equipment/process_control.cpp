#include "sim/equipment/process_control.hpp"

#include <csignal>
#include <thread>

namespace ras::sim {
namespace {

volatile std::sig_atomic_t has_received_stop_signal = 0;

}  // namespace

void install_stop_handler() {
  struct sigaction action {};
  action.sa_handler = [](int) { has_received_stop_signal = 1; };
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) {
    check_system_call(sigaction(signal, &action, nullptr), "install the stop handler");
    sigaddset(&signals, signal);
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

bool is_stop_requested() {
  return has_received_stop_signal != 0;
}

void wait_for_first_step(const SharedGrid& shared) {
  while (shared.get_header().step_count == 0 && !is_stop_requested()) {
    std::this_thread::sleep_for(50ms);
  }
}

timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = duration % 1s / 1ns};
}

}  // namespace ras::sim
