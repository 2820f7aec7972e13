#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "field/detector/loss_detector.hpp"

namespace ras {

/// A site that watches contingency 0, in virtual time. Each input is a message of its own, which
/// is repeated every second.
class SiteFixture : public testing::Test {
 protected:
  using enum RelayInput;
  using Inputs = std::vector<std::pair<RelayInput, std::optional<double>>>;

  static constexpr Duration time_to_live = 2500ms;
  /// In service at 150 MW, with the inputs of a released mapping file and of the standard one.
  static inline const Inputs basic_inputs = {{value, 150}, {position, 1}, {operation_count, 41}};
  static inline const Inputs all_inputs = {
      {value, 150}, {position, 1}, {operation_count, 41}, {power_element, 1}, {loss_signal, 0}};
  static inline const Inputs opening = {{position, 0}, {power_element, 0}};

  void start_site(std::uint8_t relay_count, const Inputs& inputs, ElementSettings settings = {}) {
    MonitoredElement element{settings};
    readings_.clear();
    events.clear();
    for (std::uint8_t relay = 0; relay < relay_count; ++relay) {
      for (const auto& [input, reading] : inputs) {
        element.relays.at(relay)[input] = true;
        readings_[{relay, input}] = reading;
      }
    }
    site = LossDetector({&element, 1}, 2, now);
    site.get_numbering().mark_complete();
    run_for(12s);
  }

  void publish(std::uint8_t relay, const Inputs& inputs, Duration max_change_age = {}) {
    for (const auto& [input, reading] : inputs) {
      readings_[{relay, input}] = reading;
      const RelayReading message{0, relay, input, reading};
      add_events(site.handle_message({{&message, 1}, time_to_live, max_change_age}, get_instant()));
    }
  }

  void silence_relay(std::uint8_t relay) {
    std::erase_if(readings_, [&](const auto& entry) { return entry.first.first == relay; });
  }

  void run_for(Duration duration) {
    for (const Duration end = now + duration; now < end;) {
      now = std::min({end, std::max(now, site.get_deadline()), now - now % 1s + 1s});
      if (now % 1s == 0s) {
        for (const auto& [key, reading] : readings_) {
          publish(key.first, {{key.second, reading}});
        }
      }
      add_events(site.handle_timer(get_instant()));
    }
  }

  Instant get_instant() const { return {now, TimePoint(now)}; }
  const ElementStatus& get_status() const { return *site.find_status(0); }

  Duration now = 1'800'000'000s;
  LossDetector site{{}, 0, now};
  std::vector<Detection> events;

 private:
  void add_events(std::span<const Detection> detections) {
    events.insert(events.end(), detections.begin(), detections.end());
  }

  std::map<std::pair<std::uint8_t, RelayInput>, std::optional<double>> readings_;
};

}  // namespace ras
