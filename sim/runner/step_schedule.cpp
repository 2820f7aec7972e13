#include "sim/runner/step_schedule.hpp"

#include <fmt/format.h>

#include "scheme/protocol/timing.hpp"

namespace ras::sim {

void StepSchedule::Entry::align_to(const TablePush& push) {
  if (due_at) {
    return;
  }
  // activation_time is on the controllers' clock, which may be wrong.
  TimePoint instant =
      std::clamp(push.activation_time, push.pushed_at, push.pushed_at + timing::table_period);
  if (step.alignment == Alignment::table_push) {
    // A push is not announced, so a step that precedes one is timed from the push before it.
    instant = push.pushed_at + (step.alignment_offset < 0s ? timing::table_period : 0s);
  }
  if (instant > earliest) {
    due_at = instant + step.alignment_offset;
  }
}

void StepSchedule::add_step(Step step, TimePoint earliest) {
  Entry& entry = entries_.emplace_back(Entry{std::move(step), earliest});
  if (entry.step.alignment == Alignment::none) {
    entry.due_at = earliest;
  } else if (last_push_) {
    entry.align_to(*last_push_);
  }
}

void StepSchedule::add_push(const TablePush& push) {
  last_push_ = push;
  for (Entry& entry : entries_) {
    entry.align_to(push);
  }
}

void StepSchedule::postpone_steps(Duration delay) {
  for (Entry& entry : entries_) {
    entry.earliest += delay;
    if (entry.due_at) {
      *entry.due_at += delay;
    }
  }
}

std::optional<Step> StepSchedule::take_step(TimePoint now, bool is_aligned) {
  const auto first = std::ranges::min_element(entries_, {}, &Entry::get_deadline);
  if (first == entries_.end() || first->get_deadline() > now ||
      first->due_at.has_value() != is_aligned) {
    return std::nullopt;
  }
  Step step = std::move(first->step);
  entries_.erase(first);
  return step;
}

std::optional<Step> StepSchedule::take_due_step(TimePoint now) {
  return take_step(now, true);
}

std::optional<Step> StepSchedule::take_expired_step(TimePoint now) {
  return take_step(now, false);
}

TimePoint StepSchedule::get_deadline() const {
  const auto first = std::ranges::min_element(entries_, {}, &Entry::get_deadline);
  return first == entries_.end() ? no_deadline : first->get_deadline();
}

const Step* StepSchedule::find_next_step() const {
  const auto first = std::ranges::min_element(entries_, {}, &Entry::get_deadline);
  return first != entries_.end() && first->due_at ? &first->step : nullptr;
}

std::vector<const Step*> StepSchedule::get_upcoming_steps() const {
  std::multimap<TimePoint, const Step*> ordered;
  for (const Entry& entry : entries_) {
    ordered.emplace(entry.due_at.value_or(entry.earliest), &entry.step);
  }
  std::vector<const Step*> steps;
  steps.reserve(ordered.size());
  for (const auto& [time, step] : ordered) {
    steps.push_back(step);
  }
  return steps;
}

std::string describe_expired_step(const Step& step) {
  return fmt::format("{}: no {} came within {} s", step.location,
                     step.keys.at("align").get<std::string>(), alignment_timeout / 1s);
}

}  // namespace ras::sim
