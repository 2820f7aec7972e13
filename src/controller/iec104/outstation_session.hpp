#pragma once

// One master's connection: a pure state machine from bytes to bytes. It accepts no command.
//
// Replies go first, then events, then interrogation data, then measurements. Interrogation reads
// the current values, and only while no event is waiting, so an older event never follows it.

#include "controller/iec104/link_session.hpp"
#include "controller/iec104/process_image.hpp"

namespace ras::iec104 {

class OutstationSession {
 public:
  /// Sends the events from first_event on, or from the oldest that is held. The image must outlive
  /// the session. Times are monotonic.
  OutstationSession(const ProcessImage& image, const LinkParameters& parameters,
                    std::uint16_t common_address, std::uint64_t first_event, Duration now);

  void receive_bytes(ByteView bytes, Duration now);
  /// Returns what is to be sent. Call it after receive_bytes, after the image changes, and at the
  /// deadline.
  Bytes poll_output(Duration now);
  Duration get_deadline() const { return link_.get_deadline(); }

  bool is_started() const { return link_.is_started(); }
  /// Once set, the caller must close the connection.
  std::optional<std::string_view> get_close_reason() const { return link_.get_close_reason(); }
  /// Where the master's next connection must resume.
  std::uint64_t get_first_unacknowledged_event() const;
  /// Another connection of the redundancy group has had the events before first_event acknowledged.
  /// A connection that was on standby at the last poll_output will not send them.
  void skip_acknowledged_events(std::uint64_t first_event);

 private:
  struct Interrogation {
    Asdu request;
    std::size_t next_index = 0;
  };
  struct SentEvents {
    /// The link's sent count before the frame.
    std::uint64_t frame_index = 0;
    std::uint64_t first_event = 0;
  };

  void handle_request(Asdu request);
  void queue_reply(Asdu request, Cause cause, bool is_negative);
  std::optional<Asdu> take_next_asdu();
  Asdu take_events();
  Asdu take_interrogation_data();
  std::optional<Asdu> take_measurements();
  Asdu make_spontaneous_asdu() const;

  const ProcessImage& image_;
  LinkSession link_;
  std::uint16_t common_address_;
  std::deque<Asdu> replies_;
  std::optional<Interrogation> interrogation_;
  std::uint64_t next_event_;
  bool is_standby_ = true;
  /// The frames of events that are not acknowledged, oldest first.
  std::deque<SentEvents> sent_events_;
  /// A pass over the points sends those that changed after sent_revision_.
  std::uint64_t sent_revision_;
  std::uint64_t pass_revision_ = 0;
  std::size_t next_measurement_index_ = 0;
};

}  // namespace ras::iec104
