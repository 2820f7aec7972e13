#include "sim/deterministic/process.hpp"

#include <utility>

#include "base/time_units.hpp"
#include "scheme/protocol/queue_time.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

/// Healthy clocks differ by less than 1 ms.
constexpr Duration max_wall_clock_bias = 400us;

constexpr Duration timer_latency = 50us;
/// The socket buffers of a paused process.
constexpr std::size_t max_deferred_message_count = 600;

}  // namespace

Process::Process(World& world, NodeId id)
    : world_(world),
      id_(id),

      monotonic_offset_(world.random.draw_duration(10s, 1000s)),
      wall_clock_bias_(world.random.draw_duration(-max_wall_clock_bias, max_wall_clock_bias)) {}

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
  is_running_ = true;
  world_.availability.record_node(id_, true, world_.get_time());
  start_program(disk);
  update_timer();
}

void Process::kill() {
  if (!is_running_) {
    return;
  }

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
  world_.availability.record_node(id_, false, world_.get_time());
  for (const auto& [name, subject] : std::exchange(active_alarms_, {})) {
    record_alarm(name, false, subject);
  }
}

void Process::apply(const action::Restart& restart) {
  kill();
  start(restart.disk);
}

void Process::apply(const action::Heal& /*heal*/) {
  sync_time_ = normal_sync_time;
  is_disk_full_ = false;
}

void Process::apply(const action::Starve& starve) {
  slowdown_ = starve.slowdown;
  starved_until_ = world_.get_time() + starve.duration;
}

Duration Process::scale_computation_time(Duration normal_time) const {
  const Duration starved_time = std::clamp(starved_until_ - world_.get_time(), Duration{},
                                           duration_cast<Duration>(normal_time * slowdown_));
  return normal_time + starved_time - duration_cast<Duration>(starved_time / slowdown_);
}

void Process::set_paused(bool is_paused) {
  if (!is_running_ || is_paused_ == is_paused) {
    return;
  }

  is_paused_ = is_paused;
  world_.availability.record_node(id_, !is_paused, world_.get_time());
  const auto run_deferred_inputs = [&] {
    std::ranges::for_each(std::exchange(deferred_local_inputs_, {}), &Action::operator());
  };
  // An event loop may find either kind of input first.
  if (world_.random.draw_chance(0.5)) {
    run_deferred_inputs();
  }
  for (const auto& [message, plane, received_at] : std::exchange(deferred_messages_, {})) {
    auto copy = std::make_shared<ReceivedMessage>(*message);
    discount_queue_time(copy->message, world_.get_time() - received_at);
    receive_message(copy, plane);
  }
  run_deferred_inputs();
}

void Process::stall_disk(Duration duration) {
  disk_idle_at_ = std::max(disk_idle_at_, world_.get_time() + duration);
}

void Process::record_alarm(std::string_view name, bool is_active, const std::string& subject,
                           const std::string& detail) {
  if (is_active) {
    active_alarms_.emplace(name, subject);
  } else {
    active_alarms_.erase({std::string(name), subject});
  }
  world_.add_record("alarms", {{"node", to_string(id_)},
                               {"alarm", name},
                               {"active", is_active},
                               {"detail", subject.empty() ? detail : subject + ": " + detail}});
}

void Process::receive_message(const SharedMessage& message, std::size_t plane) {
  if (is_paused_ && deferred_messages_.size() < max_deferred_message_count) {
    deferred_messages_.emplace_back(message, plane, world_.get_time());
  } else if (is_active()) {
    if (const auto* const notice = std::get_if<EventNotice>(&message->message);
        notice != nullptr && world_.is_verbose) {
      const EventRecord& event = notice->event;
      world_.log(
          "{} hears {} from {}: detected at {:.4f} s, version {}, hold {:.1f} ms, {} "
          "earlier events, bitmap of version {}",
          to_string(id_), to_string(event.id), to_string(message->sender),
          to_seconds(event.detected_at - world_.start_time), event.table.version,
          to_milliseconds(event.hold), notice->episode.size(), notice->targets.version);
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
  const TimePoint due_at =
      world_.get_time() + std::max(get_deadline() - read_monotonic(), 0us) + timer_latency;
  if (due_at >= timer_at_) {
    return;
  }
  timer_at_ = due_at;
  world_.scheduler.schedule_at(due_at, [this] {
    if (world_.get_time() != timer_at_) {
      return;
    }
    // A substation's daemon reads the queued datagrams before it ends a hold.
    if (is_paused_ && id_.role == Role::substation) {
      run_local_input([this] {
        timer_at_ = no_deadline;
        update_timer();
      });
    } else {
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

}  // namespace ras::sim::deterministic
