#pragma once

// All that the operator API needs from a running controller. Any thread may call any function,
// and no caller can delay the controller: it only ever exchanges pointers with them.

#include "controller/types/controller_view.hpp"
#include "controller/types/feed.hpp"

namespace ras {

class OperatorService {
 public:
  virtual ~OperatorService() = default;

  /// Never null, and at most about 100 ms old.
  virtual std::shared_ptr<const ControllerView> get_view() const = 0;
  /// Blocks until get_view shows everything that was committed before the call. Returns false if
  /// no majority has confirmed that within the timeout.
  virtual bool confirm_view(Duration timeout) = 0;
  virtual const Feed& get_feed() const = 0;

  /// Blocks until the request is committed and get_view shows it, or is rejected, or for about
  /// 5 s, after which the status is unavailable.
  virtual CommandResult execute_request(OperatorRequest request) = 0;
};

}  // namespace ras
