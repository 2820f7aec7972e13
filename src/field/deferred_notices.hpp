#pragma once

// A substation checks the signature of a notice at once if the notice could open one of its
// feeders, and otherwise a little later. Substations that share a processor then leave it to those
// that have a deadline. journal/signatures.md has the gain.
//
// A deferred notice is in no state of the node, so a forged one changes nothing but when genuine
// ones that open no feeder are handled. The shell must handle the deferred notices before any other
// WAN input: every decision is then made from the same events as without deferral.

#include <utility>

#include "field/field_node.hpp"

namespace ras {

/// The records that unverified notices claim, and when those notices must be handled.
class DeferralState {
 public:
  DeferralState();

  /// Returns whether the notice may wait. If so, it is remembered until clear is called.
  bool try_add(FieldNode& node, const EventNotice& notice, Duration monotonic);
  /// Duration::max() if nothing is deferred.
  Duration get_deadline() const { return deadline_; }
  void clear();

 private:
  std::vector<EventRecord> records_;
  std::size_t notice_count_ = 0;
  Duration deadline_ = Duration::max();
};

/// Input is the form in which the shell received a notice.
template <typename Input>
class DeferredNotices {
 public:
  /// Returns whether the notice may wait. If so, an Input is made from the arguments and kept.
  template <typename... Arguments>
  bool try_add(FieldNode& node, const EventNotice& notice, Duration monotonic,
               const Arguments&... arguments) {
    if (!state_.try_add(node, notice, monotonic)) {
      return false;
    }
    inputs_.emplace_back(arguments...);
    return true;
  }

  Duration get_deadline() const { return state_.get_deadline(); }

  /// In order of arrival.
  std::vector<Input> take_inputs() {
    state_.clear();
    return std::exchange(inputs_, {});
  }

 private:
  DeferralState state_;
  std::vector<Input> inputs_;
};

}  // namespace ras
