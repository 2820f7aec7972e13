#pragma once

#include "base/time.hpp"

namespace ras::api {

/// The fixed durations of the API server. Each group is named for the file that uses it.
struct ApiParameters {
  // access_control

  /// Of a login.
  static constexpr Duration session_life = 12h;
  /// Of the ticket that carries a session to another controller.
  static constexpr Duration ticket_life = 5min;
  /// Failed logins are counted over this time.
  static constexpr Duration login_window = 60s;

  // action_routes

  /// From the arrival of a manual shed or a cancellation until its reply, if it is still in
  /// progress.
  static constexpr Duration outcome_timeout = 9s;
  static constexpr Duration outcome_poll_interval = 50ms;

  // api_server

  /// How often a stream's thread checks whether the server is stopping.
  static constexpr Duration stream_poll_period = 200ms;
  /// A read is refused once it has waited this long among more than so many others. A refusal
  /// without that wait would let a client that retries at once keep the connections' quota busy.
  static constexpr Duration max_read_wait = 250ms;

  // event_stream

  /// A client that comes from another stream may have been away during an event, whose reports are
  /// sent only once.
  static constexpr Duration replay_duration = 10s;
  /// Between two statuses on a stream.
  static constexpr Duration status_period = 1s;

  // read_consistency

  /// Long enough for an election.
  static constexpr Duration read_timeout = 2s;
  /// For a read that is answered in any case: a round trip, and repeats of lost datagrams.
  static constexpr Duration stale_read_timeout = 700ms;
  static constexpr Duration field_poll_interval = 50ms;

  // settings_difference

  /// Bounds the search of a preview.
  static constexpr Duration preview_search_timeout = 2s;

  // tls_connection

  /// For a client to send a whole request.
  static constexpr Duration request_timeout = 10s;
  /// For a client to accept more of a response.
  static constexpr Duration write_timeout = 3s;

  static_assert(stale_read_timeout < read_timeout);
  static_assert(outcome_poll_interval < outcome_timeout);
  static_assert(ticket_life < session_life);
  static_assert(stream_poll_period < status_period);
};

}  // namespace ras::api
