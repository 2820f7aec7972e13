# Lost GOOSE messages, and commands that a bay drops

## One lost message

A publisher commonly sets the time-to-live to twice its next interval. While the intervals grow, the next message but one comes later than
that. So one lost 4 ms repeat invalidated the frequency for 4 ms, and a 200 ms stage took 313 ms. Regular losses prevented the trip. The same
samples feed the over-frequency reclose, the default's make-up and the tracking of openings, so the fix is in the subscriber.

| timeout | one lost message |
| --- | --- |
| The time-to-live | Expires whenever the intervals grow. |
| That plus 500 ms, as detectors had | Expires for the intervals 512 and 2,048 ms, and for a publisher that goes from 4 ms straight to its heartbeat. |
| **The publisher's longest time-to-live, plus 500 ms** | Never expires, once a heartbeat has been seen. |

A dead publisher is noticed 500 ms later than it was in the steady state. A meter that dies after two messages below a stage now trips it, as one with a
long time-to-live always did.

## Tag sizes

Routable GOOSE defines HMAC-SHA256 tags of 80, 128 and 256 bits. We read that in a public R-GOOSE security library's constants, not in the standard's text. Commands always had 128, and
equipment with 256 dropped them while every check passed.

A setting alone would leave the default wrong. So a node also sends each size that a subscribed device uses. It keeps sending 128, since a device
may send one size and accept another.

Mirroring the session version in the same way was written and removed: the test equipment sends version 1 and parses only version 2, so a working
installation could have broken. The version is a setting.

GOOSE has no acknowledgement. The only evidence of acceptance is a bay's own subscription supervision, so `command_statuses` maps it. It is not in the
standard mapping, because that would change every bay's data set.
