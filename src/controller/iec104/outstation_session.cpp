#include "controller/iec104/outstation_session.hpp"

#include <algorithm>

namespace ras::iec104 {
namespace {

constexpr std::size_t max_queued_replies = 256;
/// An object address and a qualifier.
constexpr std::size_t interrogation_object_size = 4;
constexpr std::uint8_t station_qualifier = 20;

}  // namespace

OutstationSession::OutstationSession(const ProcessImage& image, const LinkParameters& parameters,
                                     std::uint16_t common_address, std::uint64_t first_event,
                                     Duration now)
    : image_(image),
      link_(parameters, now),
      common_address_(common_address),
      next_event_(std::max(first_event, image.get_first_event())),
      sent_revision_(image.get_revision()) {}

void OutstationSession::receive_bytes(ByteView bytes, Duration now) {
  for (const Bytes& encoded : link_.receive_bytes(bytes, now)) {
    if (auto request = decode_asdu(encoded)) {
      handle_request(std::move(*request));
    } else {
      link_.close_connection("ASDU shorter than its header");
    }
  }
  while (!sent_events_.empty() &&
         sent_events_.front().frame_index < link_.get_acknowledged_count()) {
    sent_events_.pop_front();
  }
}

void OutstationSession::handle_request(Asdu request) {
  AsduHeader& header = request.header;
  if (header.common_address == broadcast_address) {
    header.common_address = common_address_;
  }
  if (header.common_address != common_address_) {
    queue_reply(request, Cause::unknown_common_address, true);
  } else if (header.type != interrogation_type) {
    queue_reply(request, Cause::unknown_type, true);
  } else if (header.object_count != 1 || request.objects.size() != interrogation_object_size) {
    link_.close_connection("malformed interrogation command");
  } else if ((request.objects[0] | request.objects[1] | request.objects[2]) != 0) {
    queue_reply(request, Cause::unknown_object_address, true);
  } else if (header.cause == Cause::deactivation) {
    queue_reply(request, Cause::deactivation_confirmation, !interrogation_);
    interrogation_.reset();
  } else if (header.cause != Cause::activation) {
    queue_reply(request, Cause::unknown_cause, true);
  } else if (request.objects.back() != station_qualifier || interrogation_) {
    queue_reply(request, Cause::activation_confirmation, true);
  } else {
    queue_reply(request, Cause::activation_confirmation, false);
    interrogation_ = {request};
  }
}

void OutstationSession::queue_reply(Asdu request, Cause cause, bool is_negative) {
  if (replies_.size() == max_queued_replies) {
    link_.close_connection("too many requests whose replies are not acknowledged");
    return;
  }
  request.header.cause = cause;
  request.header.is_negative = is_negative;
  replies_.push_back(std::move(request));
}

Bytes OutstationSession::poll_output(Duration now) {
  // A reconnection makes the master interrogate, which repairs its picture.
  if (next_event_ < image_.get_first_event()) {
    link_.close_connection("event buffer overflow");
  }
  is_standby_ = !link_.is_started();
  while (link_.can_send()) {
    const auto asdu = take_next_asdu();
    if (!asdu) {
      break;
    }
    link_.send_asdu(encode_asdu(*asdu), now);
  }
  link_.handle_timers(now);
  return link_.take_output();
}

std::uint64_t OutstationSession::get_first_unacknowledged_event() const {
  return sent_events_.empty() ? next_event_ : sent_events_.front().first_event;
}

void OutstationSession::skip_acknowledged_events(std::uint64_t first_event) {
  if (is_standby_) {
    next_event_ = std::max(next_event_, first_event);
  }
}

std::optional<Asdu> OutstationSession::take_next_asdu() {
  if (!replies_.empty()) {
    Asdu reply = std::move(replies_.front());
    replies_.pop_front();
    return reply;
  }
  if (next_event_ < image_.get_end_event()) {
    return take_events();
  }
  return interrogation_ ? take_interrogation_data() : take_measurements();
}

Asdu OutstationSession::take_events() {
  sent_events_.push_back({link_.get_sent_count(), next_event_});
  Asdu asdu = make_spontaneous_asdu();
  while (next_event_ < image_.get_end_event() &&
         append_point(asdu, image_.get_event(next_event_))) {
    ++next_event_;
  }
  return asdu;
}

Asdu OutstationSession::take_interrogation_data() {
  auto& [request, next_index] = *interrogation_;
  const std::span<const Point> points = image_.get_points();
  if (next_index == points.size()) {
    Asdu termination = std::move(request);
    termination.header.cause = Cause::activation_termination;
    interrogation_.reset();
    return termination;
  }
  Asdu asdu{{.cause = Cause::station_interrogation,
             .originator = request.header.originator,
             .common_address = common_address_}};
  while (next_index < points.size() && append_point(asdu, points[next_index])) {
    ++next_index;
  }
  return asdu;
}

std::optional<Asdu> OutstationSession::take_measurements() {
  const std::span<const Point> points = image_.get_points();
  Asdu asdu = make_spontaneous_asdu();
  while (sent_revision_ != image_.get_revision()) {
    std::size_t& index = next_measurement_index_;
    if (index == 0) {
      pass_revision_ = image_.get_revision();
    }
    for (; index < points.size(); ++index) {
      if (image_.get_point_revision(index) > sent_revision_ && !append_point(asdu, points[index])) {
        return asdu;
      }
    }
    index = 0;
    sent_revision_ = pass_revision_;
  }
  return asdu.objects.empty() ? std::nullopt : std::optional(asdu);
}

Asdu OutstationSession::make_spontaneous_asdu() const {
  return {{.cause = Cause::spontaneous, .common_address = common_address_}};
}

}  // namespace ras::iec104
