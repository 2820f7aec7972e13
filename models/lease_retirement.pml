/*
 * The retirement of a version (src/scheme/protocol/lease.hpp), and so the oldest candidate of a report.
 *
 * The old table is active. The new one is committed at any time, and activates on schedule or earlier. A
 * remote detector gets it at any time or never, can restart and fetch only the old one, and can be listed
 * as unheard in the old one. A leader hears its acknowledgement at any time or never, and a deposed one
 * may not know of the commit. Their leases arrive at any time, repeatedly or never. A second detector
 * reports an event on any of those leases. The clock of either detector can be a tick ahead.
 *
 * Property: once a report omits the old version from its candidates, no report that names that version is
 * in flight or sent later. So the version that wins is a candidate.
 *
 * Each of these macros removes one rule, and must break the property:
 *   NO_GUARD           a version stops being a candidate at its retirement
 *   NO_CLOCK_MARGIN    that guard is only the longest delay
 *   NO_ACTIVATION      it is retired once its successor is held, before that is active
 *   RETIRE_ON_SILENCE  the leader passes over a silent site
 *   NO_SUCCESSOR_WAIT  it passes over an unheard detector before the old table's successor is due
 *   NO_UNHEARD_RULE    that detector names the old table afterwards too
 *   NO_RESTART_RULE    a restarted detector names whatever it holds
 *   NO_START_CHECK     it trusts a lease that was confirmed before its start
 */

#define LAST_TIME 10
#define MAX_DELAY 2
#define SUCCESSOR_TIME 5
#define LIFE_END 7
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

#if defined(NO_GUARD)
#define GUARD 0
#elif defined(NO_CLOCK_MARGIN)
#define GUARD MAX_DELAY
#else
#define GUARD (MAX_DELAY + 1)
#endif

byte now = 1;
bit remote_offset;
bit local_offset;
#define REMOTE_TIME (now + remote_offset)

byte activation_time;
bool is_committed;
/* The last time at which a leader's term was confirmed with only the old table committed. */
byte old_confirmed_at;
/* LeasedVersion::retired_at of the old version, in the lease that the second detector holds. */
byte retired_at = LIFE_END;

bool is_listed_unheard;
bool has_new_table;
byte received_at;
byte started_at;
/* Whether the lease that the restarted detector holds lists each version. */
bool lists_old;
bool lists_new;
/* When its last report on the old table has arrived everywhere. */
byte arrives_at;
bool is_old_omitted;

#ifdef NO_ACTIVATION
#define RETIRE(time) retired_at = MIN(LIFE_END, time)
#else
#define RETIRE(time) retired_at = MIN(LIFE_END, MAX(activation_time, time))
#endif
#ifdef RETIRE_ON_SILENCE
#define MAY_PASS_OVER true
#else
#define MAY_PASS_OVER is_listed_unheard
#endif
#ifdef NO_SUCCESSOR_WAIT
#define PASSED_OVER_AT now
#else
#define PASSED_OVER_AT MAX(now, SUCCESSOR_TIME)
#endif

/* Retirement uses no state of a term, so one process stands for every leader, deposed or not. */
proctype leader() {
end:
  do
  :: d_step { !is_committed; old_confirmed_at = now }
  :: d_step { !is_committed; is_committed = true }
  :: d_step { received_at > 0 && retired_at == LIFE_END; RETIRE(received_at) }
  :: d_step { is_committed && MAY_PASS_OVER && retired_at == LIFE_END; RETIRE(PASSED_OVER_AT) }
  od
}

#define IS_NEW_ACTIVE (REMOTE_TIME >= activation_time)
#ifdef NO_UNHEARD_RULE
#define IS_PASSED_OVER false
#else
#define IS_PASSED_OVER (is_listed_unheard && REMOTE_TIME >= SUCCESSOR_TIME)
#endif
#ifdef NO_RESTART_RULE
#define MAY_HAVE_FORGOTTEN false
#else
#define MAY_HAVE_FORGOTTEN (started_at > 0 && !(lists_old && !(lists_new && IS_NEW_ACTIVE)))
#endif
#ifdef NO_START_CHECK
#define IS_AFTER_START(time) true
#else
#define IS_AFTER_START(time) (time > started_at)
#endif

proctype remote_detector() {
end:
  do
  :: d_step {
       is_committed && !has_new_table;
       has_new_table = true;
       received_at = (received_at > 0 -> received_at : REMOTE_TIME)
     }
  :: d_step { started_at == 0; started_at = REMOTE_TIME; has_new_table = false }
  :: d_step { started_at > 0 && old_confirmed_at > 0 && IS_AFTER_START(old_confirmed_at); lists_old = true; lists_new = false }
  :: d_step { started_at > 0 && is_committed && IS_AFTER_START(now); lists_old = true; lists_new = true }
  :: d_step {
       !(has_new_table && IS_NEW_ACTIVE) && REMOTE_TIME <= LIFE_END && !IS_PASSED_OVER && !MAY_HAVE_FORGOTTEN;
       arrives_at = now + MAX_DELAY;
       assert(!is_old_omitted)
     }
  od
}

proctype local_detector() {
end:
  d_step {
    now + local_offset >= retired_at + GUARD;
    is_old_omitted = true;
    assert(now >= arrives_at)
  }
}

init {
  atomic {
    select(remote_offset : 0 .. 1);
    select(local_offset : 0 .. 1);
    select(is_listed_unheard : 0 .. 1);
    select(activation_time : 2 .. SUCCESSOR_TIME);
    run leader(); run remote_detector(); run local_detector()
  }
end:
  do
  :: d_step { now < LAST_TIME; now++ }
  od
}
