#include "controller/ems/master_session.hpp"

#include "controller/ems/ems_parameters.hpp"

namespace ras::ems {
namespace {

using iec104::Cause;

constexpr std::uint8_t end_of_initialization_type = 70;

/// Values are current only as far as the server is heard, so an idle link is tested often.
iec104::LinkParameters make_link_parameters(const Config& config) {
  iec104::LinkParameters parameters = config.link;
  parameters.idle_timeout = config.max_delay / 4;
  return parameters;
}

}  // namespace

MasterSession::MasterSession(const Config& config, Duration now)
    : config_(&config), link_(make_link_parameters(config), now), values_(config) {}

void MasterSession::start_transfer(Duration now) {
  link_.start_transfer(now);
  progressed_at_ = now;
}

std::optional<Duration> MasterSession::get_failure_time() const {
  return values_.has_samples() ? values_.get_failure_time() : progressed_at_;
}

void MasterSession::receive_bytes(ByteView bytes, Duration now, TimePoint wall) {
  received_at_ = now;
  for (const Bytes& content : link_.receive_bytes(bytes, now)) {
    if (const auto asdu = iec104::decode_asdu(content)) {
      handle_asdu(*asdu, now, wall);
    } else {
      link_.close_connection("ASDU shorter than its header");
    }
  }
}

void MasterSession::handle_asdu(const iec104::Asdu& asdu, Duration now, TimePoint wall) {
  if (asdu.header.is_test) {
    return;
  }
  if (asdu.header.type == iec104::interrogation_type) {
    handle_interrogation_reply(asdu.header, now);
  } else if (asdu.header.type == end_of_initialization_type) {
    round_due_at_ = now;
  } else if (const auto objects = iec104::decode_monitor_objects(asdu)) {
    for (const iec104::MonitorObject& object : *objects) {
      values_.store_object(asdu.header.common_address, object, now, wall);
    }
    if (interrogation_ && asdu.header.cause == Cause::station_interrogation) {
      interrogation_->expires_at = now + config_->link.confirmation_timeout;
      progressed_at_ = now;
    }
  } else {
    link_.close_connection("ASDU size does not match its object count");
  }
}

void MasterSession::handle_interrogation_reply(const iec104::AsduHeader& header, Duration now) {
  if (!interrogation_ || header.common_address != interrogation_->common_address) {
    return;
  }
  if (header.is_negative || header.cause >= Cause::unknown_type) {
    refused_addresses_.insert(header.common_address);
    round_due_at_ = std::min(round_due_at_, now + EmsParameters::interrogation_retry_delay);
    interrogation_.reset();
  } else {
    refused_addresses_.erase(header.common_address);
    if (header.cause == Cause::activation_termination) {
      interrogation_.reset();
    }
  }
}

void MasterSession::send_interrogation(Duration now) {
  if (!refresh_due_at_) {
    refresh_due_at_ = values_.take_refresh_time();
  }
  if ((interrogation_ && now < interrogation_->expires_at) || !link_.can_send()) {
    return;
  }
  const bool is_refresh_due = refresh_due_at_ && now >= *refresh_due_at_;
  if (queued_addresses_.empty() && (now >= round_due_at_ || is_refresh_due)) {
    for (const EmsPoint& point : config_->points) {
      queued_addresses_.insert(point.common_address);
    }
    round_due_at_ = now + config_->interrogation_period;
    if (is_refresh_due) {
      refresh_due_at_.reset();
    }
  }
  if (!queued_addresses_.empty()) {
    const std::uint16_t address = queued_addresses_.extract(queued_addresses_.begin()).value();
    interrogation_ = {address, now + config_->link.confirmation_timeout};
    // The object address is 0, and the qualifier has the value of the cause that answers it.
    link_.send_asdu(
        iec104::encode_asdu({{.type = iec104::interrogation_type,
                              .object_count = 1,
                              .cause = Cause::activation,
                              .common_address = address},
                             {0, 0, 0, static_cast<std::uint8_t>(Cause::station_interrogation)}}),
        now);
  }
}

Bytes MasterSession::poll_output(Duration now) {
  send_interrogation(now);
  link_.handle_timers(now);
  return link_.take_output();
}

}  // namespace ras::ems
