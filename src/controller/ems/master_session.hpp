#pragma once

// One connection to a server of the EMS: a pure state machine from bytes to values. It is on
// standby, with test frames only, until start_transfer. It sends no command but the interrogation.

#include <set>

#include "controller/ems/point_values.hpp"

namespace ras::ems {

class MasterSession {
 public:
  /// config must outlive this. Times are monotonic.
  MasterSession(const Config& config, Duration now);

  void start_transfer(Duration now);
  void inherit_late_times(const PointValues& earlier, Duration now) {
    values_.inherit_late_times(earlier, now);
  }
  /// wall is the host's wall clock at now.
  void receive_bytes(ByteView bytes, Duration now, TimePoint wall);
  /// Returns what is to be sent. Call it after receive_bytes, and at least every 100 ms.
  Bytes poll_output(Duration now);

  const PointValues& get_values() const { return values_; }
  /// When the server's latest frame arrived; absent if none has.
  std::optional<Duration> get_receive_time() const { return received_at_; }
  /// Since when the started transfer has had no usable point, and no answer to an interrogation
  /// that could bring one. Absent if it has a good measurement and a complete point.
  std::optional<Duration> get_failure_time() const;
  /// The common addresses whose latest interrogation was refused.
  const std::set<std::uint16_t>& get_refused_addresses() const { return refused_addresses_; }
  /// Once set, the caller must close the connection.
  std::optional<std::string_view> get_close_reason() const { return link_.get_close_reason(); }
  /// reason must have static storage.
  void close_connection(std::string_view reason) { link_.close_connection(reason); }

 private:
  struct Interrogation {
    std::uint16_t common_address = 0;
    Duration expires_at{};
  };

  void handle_asdu(const iec104::Asdu& asdu, Duration now, TimePoint wall);
  void handle_interrogation_reply(const iec104::AsduHeader& header, Duration now);
  void send_interrogation(Duration now);

  const Config* config_;
  iec104::LinkSession link_;
  PointValues values_;
  std::optional<Duration> received_at_;
  /// The start of the transfer, or the latest value in answer to an interrogation.
  Duration progressed_at_{};
  /// Of the next round, which interrogates each common address in turn.
  Duration round_due_at_{};
  /// Of a further round that replaces late values.
  std::optional<Duration> refresh_due_at_;
  std::set<std::uint16_t> queued_addresses_;
  /// A server may refuse a second one.
  std::optional<Interrogation> interrogation_;
  std::set<std::uint16_t> refused_addresses_;
};

}  // namespace ras::ems
