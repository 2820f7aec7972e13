/*
 * The choice of an episode's version (src/detector/event_stamper.hpp), across one table switch.
 *
 * Two events of one episode are detected at any times, each by its own detectors A and B, of which
 * B may be dead. Each detector gets the new table at any time or never, and so with its
 * settlement. The first event's detectors may dispute the table, or restart and lose it. Each copy of
 * an event reaches the substation within MAX_DELAY, in any order.
 *
 * Properties: the substation acts on the final version, which is the newer pin of the earliest
 * event, so all substations agree; and it acts within MAX_DELAY of each detection.
 * Assumptions: exact clocks, no partition, and the substation holds both tables.
 *
 * Each of these macros removes one mechanism, and must break the first property:
 *   NO_PIN           the substation uses the version that is active when it acts
 *   NO_EARLIEST_PIN  each event uses its own pin
 *   NO_NEWER_PIN     the first copy of an event to arrive wins
 *   NO_GUARD         a settled pin is not held just after its activation
 *   NO_HOLD          a pin that is not settled is not held
 *   NO_DISPUTE       a detector that keeps the previous episode open acknowledges the table
 *   NO_RESTART_RULE  a restarted detector pins the older table
 */

#define MAX_DELAY 2
#define ACTIVATION_TIME 1
#define LAST_DETECTION_TIME 5
#define EVENT_COUNT 2
/* Detectors 2n and 2n + 1 report event n. Event 0 is the earlier one. */
#define DETECTOR_COUNT 4
#define OLD_VERSION 1
#define NEW_VERSION 2
/* The pins of a copy, in ascending order of precedence. */
#define NO_COPY 0
/* Version 0, which the substation replaces with the new table. */
#define INFERRED_PIN 1
#define OLD_PIN 2
/* The new table, with an open_since that joins an episode of the old one. */
#define REOPENING_PIN 3
#define NEW_PIN 4
#define GET_VERSION(pin) ((pin) == OLD_PIN || (pin) == REOPENING_PIN -> OLD_VERSION : NEW_VERSION)
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Record {
  byte pin;
  byte release_at
}

byte now;
byte table_holders;
byte acknowledgers;
byte disputers;
byte restarted;
byte settled_at;
byte detected_count;
byte detected_at[EVENT_COUNT];
byte final_pin;
Record in_flight[DETECTOR_COUNT];
Record known[EVENT_COUNT];
bool has_acted[EVENT_COUNT];

#define IS_SETTLED (acknowledgers == (1 << DETECTOR_COUNT) - 1)

inline stamp(detector) {
  if
  :: now >= ACTIVATION_TIME && HAS_BIT(table_holders, detector) ->
     in_flight[detector].pin = (HAS_BIT(disputers, detector) -> REOPENING_PIN : NEW_PIN)
#ifndef NO_RESTART_RULE
  :: now >= ACTIVATION_TIME && HAS_BIT(restarted & ~table_holders, detector) ->
     in_flight[detector].pin = INFERRED_PIN
#endif
  :: else -> in_flight[detector].pin = OLD_PIN
  fi;
  if
  :: now < ACTIVATION_TIME ->
     /* The old version was settled long ago, and its successor is not due. */
     in_flight[detector].release_at = now
  :: now >= ACTIVATION_TIME && IS_SETTLED && in_flight[detector].pin == NEW_PIN ->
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
  final_pin = (detected_count == 0 -> MAX(final_pin, in_flight[detector].pin) : final_pin)
}

#ifdef NO_NEWER_PIN
#define REPLACES(copy, record) (record.pin == NO_COPY)
#else
#define REPLACES(copy, record) (copy.pin > record.pin)
#endif

inline acknowledge(detector) {
  settled_at = (HAS_BIT(acknowledgers, detector) -> settled_at : now);
  acknowledgers = acknowledgers | (1 << (detector))
}

proctype detector(byte self) {
  byte event = self / 2;
end:
  do
  :: d_step {
       !HAS_BIT(table_holders, self);
       table_holders = table_holders | (1 << self);
       acknowledge(self)
     }
  :: d_step {
       /* A restarted detector disputes no table that it may have acknowledged. */
       event == 0 && detected_count == 0 && !HAS_BIT(table_holders | restarted, self);
       table_holders = table_holders | (1 << self);
       disputers = disputers | (1 << self);
#ifdef NO_DISPUTE
       acknowledge(self)
#endif
     }
  :: d_step {
       event == 0 && detected_count == 0 && !HAS_BIT(restarted, self);
       restarted = restarted | (1 << self);
       table_holders = table_holders & ~(1 << self);
       disputers = disputers & ~(1 << self)
     }
  :: d_step {
       in_flight[self].pin != NO_COPY;
       if
       :: REPLACES(in_flight[self], known[event]) ->
          known[event].pin = in_flight[self].pin;
          known[event].release_at = in_flight[self].release_at
       :: in_flight[self].pin == known[event].pin ->
          known[event].release_at = MIN(known[event].release_at, in_flight[self].release_at)
       :: else
       fi;
       in_flight[self].pin = NO_COPY;
       in_flight[self].release_at = 0
     }
  od
}

#define IS_DUE(event) (detected_count > (event) && now >= detected_at[event] + MAX_DELAY)
#define IS_IN_FLIGHT(event) (in_flight[2 * (event)].pin + in_flight[2 * (event) + 1].pin > 0)
/* MAX_DELAY includes a margin, so a copy that is due arrives before a hold ends. */
#define HAS_DUE_COPY ((IS_DUE(0) && IS_IN_FLIGHT(0)) || (IS_DUE(1) && IS_IN_FLIGHT(1)))
#define CAN_ACT(event)                                                    \
  (known[event].pin != NO_COPY && !has_acted[event] && !HAS_DUE_COPY && \
   now >= MAX(known[0].release_at, known[event].release_at))

#if defined(NO_PIN)
#define SELECT_VERSION(event) (now >= ACTIVATION_TIME -> NEW_VERSION : OLD_VERSION)
#elif defined(NO_EARLIEST_PIN)
#define SELECT_VERSION(event) GET_VERSION(known[event].pin)
#else
#define SELECT_VERSION(event) GET_VERSION((known[0].pin != NO_COPY -> known[0].pin : known[event].pin))
#endif

proctype substation(byte event) {
end:
  atomic {
    CAN_ACT(event);
    has_acted[event] = true;
    assert(SELECT_VERSION(event) == GET_VERSION(final_pin));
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
