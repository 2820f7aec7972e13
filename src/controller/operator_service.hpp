#pragma once

// All that the operator API needs from a running controller. Any thread may call any function,
// and no caller can delay the controller: it only ever exchanges pointers with them.

#include "controller/controller_view.hpp"
#include "controller/feed.hpp"
#include "grid/grid_model.hpp"

namespace ras {

class OperatorService {
 public:
  virtual ~OperatorService() = default;

  virtual const GridModel& get_grid_model() const = 0;
  /// Never null, and at most about 100 ms old.
  virtual std::shared_ptr<const ControllerView> get_view() const = 0;
  virtual const Feed& get_feed() const = 0;

  /// Blocks until the request is committed and get_view shows it, or is rejected, or for about
  /// 5 s, after which the status is unavailable.
  virtual CommandResult execute_request(OperatorRequest request) = 0;

  /// The single entries that valid settings would give on the latest telemetry, computed on the
  /// calling thread. Returns nullopt until the controller has taken a grid snapshot.
  virtual std::optional<ComputedTable> preview_settings(const Settings& settings) const = 0;
};

}  // namespace ras
