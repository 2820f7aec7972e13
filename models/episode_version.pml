/*
 * The choice of an episode's version (src/detector/event_stamper.hpp), across one table switch.
 *
 * Two events of one episode are detected at any times, each by its own detectors A and B, of which
 * B may be dead. Each detector gets the new table at any time or never, and so with its
 * settlement. Each copy of an event reaches the substation within MAX_DELAY, in any order.
 *
 * Properties: the substation acts on the final version, which is the newer pin of the earliest
 * event, so all substations agree; and it acts within MAX_DELAY of each detection.
 * Assumptions: exact clocks, and no partition.
 *
 * Each of these macros removes one mechanism, and must break the first property:
 *   NO_PIN           the substation uses the version that is active when it acts
 *   NO_EARLIEST_PIN  each event uses its own pin
 *   NO_NEWER_PIN     the first copy of an event to arrive wins
 *   NO_GUARD         a settled pin is not held just after its activation
 *   NO_HOLD          a pin that is not settled is not held
 */

#define MAX_DELAY 2
#define ACTIVATION_TIME 1
#define LAST_DETECTION_TIME 5
#define EVENT_COUNT 2
/* Detectors 2n and 2n + 1 report event n. Event 0 is the earlier one. */
#define DETECTOR_COUNT 4
#define NO_VERSION 0
#define OLD_VERSION 1
#define NEW_VERSION 2
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Record {
  byte pin;
  byte release_at
}

byte now;
byte table_holders;
byte settled_at;
byte detected_count;
byte detected_at[EVENT_COUNT];
byte final_version;
Record in_flight[DETECTOR_COUNT];
Record known[EVENT_COUNT];
bool has_acted[EVENT_COUNT];

#define IS_SETTLED (table_holders == (1 << DETECTOR_COUNT) - 1)

inline stamp(detector) {
  in_flight[detector].pin =
      (now >= ACTIVATION_TIME && (table_holders >> (detector)) & 1 -> NEW_VERSION : OLD_VERSION);
  if
  :: now < ACTIVATION_TIME ->
     /* The old version was settled long ago, and its successor is not due. */
     in_flight[detector].release_at = now
  :: now >= ACTIVATION_TIME && IS_SETTLED ->
#ifdef NO_GUARD
     in_flight[detector].release_at = now
#else
     in_flight[detector].release_at = MAX(now, MAX(ACTIVATION_TIME, settled_at) + MAX_DELAY)
#endif
  :: now >= ACTIVATION_TIME ->
     /* The pin is not settled, its settlement was lost, or its successor is overdue. */
#ifdef NO_HOLD
     in_flight[detector].release_at = MAX(now, ACTIVATION_TIME + MAX_DELAY)
#else
     in_flight[detector].release_at = now + MAX_DELAY
#endif
  fi;
  final_version =
      (detected_count == 0 -> MAX(final_version, in_flight[detector].pin) : final_version)
}

#ifdef NO_NEWER_PIN
#define REPLACES(copy, record) (record.pin == NO_VERSION)
#else
#define REPLACES(copy, record) (copy.pin > record.pin)
#endif

proctype detector(byte self) {
  byte event = self / 2;
end:
  do
  :: d_step {
       !((table_holders >> self) & 1);
       table_holders = table_holders | (1 << self);
       settled_at = now
     }
  :: d_step {
       in_flight[self].pin != NO_VERSION;
       if
       :: REPLACES(in_flight[self], known[event]) ->
          known[event].pin = in_flight[self].pin;
          known[event].release_at = in_flight[self].release_at
       :: in_flight[self].pin == known[event].pin ->
          known[event].release_at = MIN(known[event].release_at, in_flight[self].release_at)
       :: else
       fi;
       in_flight[self].pin = NO_VERSION;
       in_flight[self].release_at = 0
     }
  od
}

#define IS_DUE(event) (detected_count > (event) && now >= detected_at[event] + MAX_DELAY)
#define IS_IN_FLIGHT(event) (in_flight[2 * (event)].pin + in_flight[2 * (event) + 1].pin > 0)
/* MAX_DELAY includes a margin, so a copy that is due arrives before a hold ends. */
#define HAS_DUE_COPY ((IS_DUE(0) && IS_IN_FLIGHT(0)) || (IS_DUE(1) && IS_IN_FLIGHT(1)))
#define CAN_ACT(event)                                                    \
  (known[event].pin != NO_VERSION && !has_acted[event] && !HAS_DUE_COPY && \
   now >= MAX(known[0].release_at, known[event].release_at))

#if defined(NO_PIN)
#define SELECT_VERSION(event) (now >= ACTIVATION_TIME -> NEW_VERSION : OLD_VERSION)
#elif defined(NO_EARLIEST_PIN)
#define SELECT_VERSION(event) known[event].pin
#else
#define SELECT_VERSION(event) (known[0].pin != NO_VERSION -> known[0].pin : known[event].pin)
#endif

proctype substation(byte event) {
end:
  atomic {
    CAN_ACT(event);
    has_acted[event] = true;
    assert(SELECT_VERSION(event) == final_version);
    assert(now <= detected_at[event] + MAX_DELAY)
  }
}

init {
  atomic {
    run detector(0); run detector(1); run detector(2); run detector(3);
    run substation(0); run substation(1)
  }
end:
  do
  :: atomic {
       detected_count < EVENT_COUNT && now <= LAST_DETECTION_TIME;
       detected_at[detected_count] = now;
       stamp(2 * detected_count);
       if
       :: stamp(2 * detected_count + 1)
       :: skip
       fi;
       detected_count++
     }
  :: d_step {
       now <= LAST_DETECTION_TIME + MAX_DELAY && !HAS_DUE_COPY && !CAN_ACT(0) && !CAN_ACT(1);
       now++
     }
  od
}
