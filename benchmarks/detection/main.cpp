#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "tests/support/relay_campaign.hpp"

int main(int argument_count, char** arguments) try {
  CLI::App app("Simulates losses and non-events, each with one relay failed.");
  std::size_t trial_count = 100'000;
  std::uint64_t seed = 1;
  app.add_option("--count", trial_count, "Losses, and as many non-events")->capture_default_str();
  app.add_option("--seed", seed)->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);

  const auto result = ras::sim::run_relay_campaign(trial_count, seed);
  fmt::print("{} losses, {} non-events: {} missed, {} double, {} false\n", result.loss_count,
             result.non_event_count, result.missed_count, result.double_count, result.false_count);
  fmt::print("slowest report {} us; largest power error {:.2f} x (pickup + 1%)\n",
             result.max_delay.count(), result.max_power_error);
  return result.missed_count + result.double_count + result.false_count == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "relay-campaign: %s\n", error.what());
  return 2;
}
