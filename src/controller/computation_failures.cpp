#include "controller/computation_failures.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/controller_parameters.hpp"

namespace ras {
namespace {

/// By ComputationKind, for the kinds that may fail.
constexpr std::array<std::string_view, 8> kind_names = {
    "table",        "local_default", "ac_check",    "makeup",
    "entry_review", "import_limit",  "unit_search", "triple_search"};

}  // namespace

void catch_computation_errors(Computation& computation) {
  if (static_cast<std::size_t>(computation.kind) >= kind_names.size()) {
    return;
  }
  computation.run = [kind = computation.kind,
                     run = std::move(computation.run)](std::size_t thread_count) {
    try {
      return run(thread_count);
    } catch (const std::exception& error) {
      return ComputationResult{.kind = kind, .error = error.what()};
    }
  };
}

void ComputationFailures::record_failure(std::string_view name, std::string error,
                                         Duration monotonic) {
  failures_[std::string(name)] = {std::move(error),
                                  monotonic + ControllerParameters::computation_alarm_timeout};
}

void ComputationFailures::record_result(const ComputationResult& result, Duration monotonic) {
  const auto index = static_cast<std::size_t>(result.kind);
  if (result.error) {
    record_failure(kind_names.at(index), *result.error, monotonic);
  } else if (index < kind_names.size()) {
    failures_.erase(std::string(kind_names[index]));
  }
}

void ComputationFailures::add_alarms(Duration monotonic, std::vector<Alarm>& alarms) const {
  for (const auto& [name, failure] : failures_) {
    if (monotonic < failure.expires_at) {
      add_alarm(alarms, alarm_names::computation_failed, name, failure.error);
    }
  }
}

}  // namespace ras
