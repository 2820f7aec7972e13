#pragma once

#include "benchmarks/multihost/cost_inputs.hpp"
#include "field/table_receiver.hpp"

namespace ras {

/// The one with the most substations.
ZoneId find_largest_zone(const GridModel& model);

/// What the pushes of consecutive tables cost one field node on one plane, without the kernel.
class PushMeter {
 public:
  /// Without a zone, the node is a detector.
  explicit PushMeter(std::optional<ZoneId> zone);

  /// Call for every table, since the next one needs it as its base.
  void add_table(const TableImage& image, bool is_counted);
  /// The means over the counted tables.
  void print_results(std::string_view name) const;

 private:
  std::optional<ZoneId> zone_;
  Authenticator sender_ = make_authenticator({Role::controller, 0});
  Authenticator authenticator_ = make_authenticator({Role::detector, 0});
  TableReceiver receiver_;
  double table_count_ = 0;
  double datagram_count_ = 0;
  double datagram_bytes_ = 0;
  double content_bytes_ = 0;
  Duration assembly_time_{};
  Duration decoding_time_{};
};

}  // namespace ras
