#include "sim/deterministic/process.hpp"

#include <utility>

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

/// Healthy clocks differ by less than 1 ms.
constexpr Duration max_wall_clock_bias = 400us;
constexpr Duration max_estimate_error = 85ms;
constexpr Duration timer_latency = 50us;
/// The socket buffers of a paused process.
constexpr std::size_t max_deferred_message_count = 600;

}  // namespace

Process::Process(World& world, NodeId id)
    : world_(world),
      id_(id),
      trace_(world.trace.nodes[world.trace.numbering.get_index(id)]),
      monotonic_offset_(world.random.draw_duration(10s, 1000s)),
      wall_clock_bias_(world.random.draw_duration(-max_wall_clock_bias, max_wall_clock_bias)) {
  trace_.role = id.role;
}

Duration Process::read_monotonic() const {
  return world_.get_time() - simulation_start + monotonic_offset_;
}

ClockReading Process::read_clocks() const {
  return {read_monotonic(), world_.get_time() + wall_clock_bias_ + wall_clock_error_};
}

void Process::start(DiskContent disk) {
  if (is_running_) {
    return;
  }
  world_.log("{} starts, disk {}, clock error {} ms", to_string(id_),
             std::array{"intact", "old", "empty"}[static_cast<std::size_t>(disk)],
             wall_clock_error_ / 1ms);
  const TimePoint now = world_.get_time();
  is_running_ = true;
  start_clock_error_ = wall_clock_error_;
  trace_.is_active.set_value(now, true);
  trace_.started_at.set_value(now, now);
  trace_.has_degraded_alarm.set_value(now, false);
  trace_.alarms.set_value(now, {});
  if (disk != DiskContent::intact) {
    trace_.disk_lost_at.set_value(now, now);
  }
  start_program(disk);
  update_timer();
}

void Process::kill() {
  if (!is_running_) {
    return;
  }
  world_.log("{} is killed", to_string(id_));
  for (const Action& apply_write : std::exchange(pending_writes_, {})) {
    if (world_.random.draw_chance(0.5)) {
      apply_write();
    }
  }
  stop_program();
  is_running_ = is_paused_ = false;
  ++start_count_;
  deferred_local_inputs_.clear();
  deferred_messages_.clear();
  timer_at_ = no_deadline;
  disk_idle_at_ = {};
  trace_.is_active.set_value(world_.get_time(), false);
}

void Process::set_paused(bool is_paused) {
  if (!is_running_ || is_paused_ == is_paused) {
    return;
  }
  world_.log("{} {}", to_string(id_), is_paused ? "pauses" : "resumes");
  is_paused_ = is_paused;
  trace_.is_active.set_value(world_.get_time(), !is_paused);
  const auto run_deferred_inputs = [&] {
    std::ranges::for_each(std::exchange(deferred_local_inputs_, {}), &Action::operator());
  };
  // An event loop may find either kind of input first.
  if (world_.random.draw_chance(0.5)) {
    run_deferred_inputs();
  }
  for (const auto& [message, plane] : std::exchange(deferred_messages_, {})) {
    receive_message(message, plane);
  }
  run_deferred_inputs();
}

void Process::set_wall_clock_error(Duration error) {
  world_.log("{} has a wall clock error of {} ms", to_string(id_), error / 1ms);
  wall_clock_error_ = error;
}

void Process::stall_disk(Duration duration) {
  disk_idle_at_ = std::max(disk_idle_at_, world_.get_time() + duration);
}

void Process::receive_message(const SharedMessage& message, std::size_t plane) {
  if (is_paused_ && deferred_messages_.size() < max_deferred_message_count) {
    deferred_messages_.emplace_back(message, plane);
  } else if (is_active()) {
    if (const auto* const notice = std::get_if<EventNotice>(&message->message)) {
      if (world_.is_verbose) {
        world_.log("{} hears {} from {}: {} earlier events, bitmap of {} bytes, version {}",
                   to_string(id_), to_string(notice->event.id), to_string(message->sender),
                   notice->episode.size(), notice->targets.bits.size(), notice->targets.version);
      }
      record_copies(*notice, message->sender, world_.get_time(), trace_.received_copies);
    }
    handle_message(*message, plane);
  }
}

void Process::run_local_input(Action input) {
  if (is_paused_) {
    deferred_local_inputs_.push_back(std::move(input));
  } else if (is_running_) {
    input();
  }
}

void Process::schedule_local_input(Duration delay, Action input) {
  world_.scheduler.schedule_after(delay, [this, start = start_count_, input = std::move(input)] {
    if (start == start_count_) {
      run_local_input(input);
    }
  });
}

void Process::start_write(Action apply_write, std::function<void(bool)> handle_result) {
  pending_writes_.push_back(std::move(apply_write));
  disk_idle_at_ = std::max(disk_idle_at_, world_.get_time()) +
                  world_.random.draw_duration(sync_time_ / 2, sync_time_);
  const auto finish_write = [this, start = start_count_, handle_result = std::move(handle_result)] {
    if (start != start_count_) {
      return;
    }
    // A write whose sync fails may still have reached the disk.
    if (!is_disk_full_ || world_.random.draw_chance(0.1)) {
      pending_writes_.front()();
    }
    pending_writes_.erase(pending_writes_.begin());
    run_local_input([handle_result, is_durable = !is_disk_full_] { handle_result(is_durable); });
  };
  world_.scheduler.schedule_at(disk_idle_at_, finish_write);
}

void Process::update_timer() {
  record_clock_quality();
  const TimePoint due_at =
      world_.get_time() + std::max(get_deadline() - read_monotonic(), 0us) + timer_latency;
  if (due_at >= timer_at_) {
    return;
  }
  timer_at_ = due_at;
  world_.scheduler.schedule_at(due_at, [this] {
    if (world_.get_time() == timer_at_) {
      run_local_input([this] { run_timer(); });
    }
  });
}

void Process::run_timer() {
  timer_at_ = no_deadline;
  if (get_deadline() <= read_monotonic()) {
    handle_timer();
  } else {
    update_timer();
  }
}

void Process::record_clock_quality() {
  // A node that started on a right clock gets no allowance, so following a step is a violation.
  ClockQuality quality = ClockQuality::exact;
  if (start_clock_error_ != 0us) {
    const Duration error = get_program_time() - world_.get_time() - wall_clock_bias_;
    if (error == 0us && wall_clock_error_ == 0us) {
      start_clock_error_ = 0us;
    } else {
      // Round trips cannot expose a small error, so a node may keep one without knowing it.
      const bool is_corrected = error != start_clock_error_;
      quality = is_corrected && std::chrono::abs(error) <= max_estimate_error
                    ? ClockQuality::estimated
                    : ClockQuality::wrong;
    }
  }
  if (std::exchange(clock_quality_, quality) != quality) {
    world_.log("{} has a time error of {} us", to_string(id_),
               (get_program_time() - world_.get_time()).count());
    trace_.clock_quality.set_value(world_.get_time(), quality);
  }
}

}  // namespace ras::sim::deterministic
