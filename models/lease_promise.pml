/*
 * A lease's promise that no further version activates before valid_until (src/scheme/protocol/lease.hpp).
 *
 * Leader 0 has committed a table. Leader 1 is elected at any time or never. Leader 0 does not learn that:
 * it still issues leases and proposes, but no majority confirms its term or commits for it. Its proposal
 * may survive the election. Either leader proposes the next version at any time, as early as its rules
 * allow. The model follows one lease, from either leader, and any one later lease. Each arrives at any
 * time, repeatedly or never, and so does the acknowledgement. The detector can restart. Leader 1's clock
 * can be a tick behind leader 0's, and the detector's a tick behind or ahead.
 *
 * Property: the detector never relies on the lease for an event that is dated at or after the activation
 * of the next version. Another detector could name that version for an earlier event.
 *
 * Each of these macros removes one rule, and must break the property:
 *   NO_CONFIRMATION       a leader extends its promise from the present, not from its term's confirmation
 *   NO_CLOCK_MARGIN       it does not allow for its successor's clock
 *   NO_PROPOSAL_LIMIT     it promises beyond the activation of a version that it has proposed
 *   NO_ACTIVATION_LEAD    a version can activate at its proposal
 *   NO_INHERITED_PROMISE  a new leader honours only its own leases
 *   NO_ACKNOWLEDGEMENT    a lease counts as revoked once a later one has been sent
 *   NO_EXCLUSION          the detector relies on a lease that excludes it
 *   NO_LEASE_ORDER        it returns to an earlier lease
 *   NO_START_CHECK        it accepts a lease that was confirmed before its start
 */

#define LAST_TIME 4
#define SUCCESSOR_TIME 6
#define ACTIVATION_LEAD 3
/* A restart takes longer than the largest difference between two clocks. */
#define RESTART_TIME 2
#define NONE 0
#define FOLLOWED 1
#define LATER 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte now;
/* Each clock reads now + 1 + its offset, so that no time is 0. */
byte leader_offset[2];
byte detector_offset;
#define LEADER_TIME(leader) (now + 1 + leader_offset[leader])
#define DETECTOR_TIME (now + 1 + detector_offset)

bit elected_leader;
byte confirmed_at[2];
byte inherited_until;
/* The activation of each leader's proposal, and of the one that has committed. */
byte proposed_at[2];
byte activation_time;

/* The lease that is followed. */
bit issuer;
bool is_granted;
byte lease_confirmed_at;
byte valid_until;
/* A bit for each leader: it has issued a later lease, and the detector has acknowledged that. */
byte later_issuers;
byte acknowledged_issuers;

byte held_lease;
byte started_at;
byte relied_at;

#ifdef NO_CLOCK_MARGIN
#define CLOCK_MARGIN 0
#else
#define CLOCK_MARGIN 1
#endif
#ifdef NO_CONFIRMATION
#define EXTENDED_FROM(leader) LEADER_TIME(leader)
#else
#define EXTENDED_FROM(leader) confirmed_at[leader]
#endif
#ifdef NO_ACKNOWLEDGEMENT
#define HAS_REVOKED(leader) ((later_issuers >> leader) & 1)
#else
#define HAS_REVOKED(leader) ((acknowledged_issuers >> leader) & 1)
#endif

inline check_property() {
  assert(activation_time == 0 || relied_at < activation_time)
}

proctype leader(bit self) {
end:
  do
  :: d_step {
       elected_leader == self && valid_until == 0;
       confirmed_at[self] = LEADER_TIME(self)
     }
  :: atomic {
       /* Once the next version is committed, the leader lists it. A deposed one may not know of it. */
       valid_until == 0 && confirmed_at[self] > 0 && (activation_time == 0 || elected_leader != self) &&
       ((later_issuers >> self) & 1) == 0;
       issuer = self;
       lease_confirmed_at = confirmed_at[self];
       valid_until = MAX(SUCCESSOR_TIME, EXTENDED_FROM(self) + ACTIVATION_LEAD - CLOCK_MARGIN);
#ifndef NO_PROPOSAL_LIMIT
       valid_until = (proposed_at[self] > 0 -> MIN(valid_until, proposed_at[self]) : valid_until);
#endif
       confirmed_at[0] = 0;
       confirmed_at[1] = 0;
       if
       :: is_granted = true
       :: skip
       fi
     }
  :: d_step {
       /* Any lease of leader 1 is later than leader 0's, even one that it has sent first. */
       self <= elected_leader && (valid_until > 0 -> self >= issuer : self == 1);
       later_issuers = later_issuers | (1 << self)
     }
  :: d_step {
       self <= elected_leader && proposed_at[self] == 0 && activation_time == 0;
#ifdef NO_ACTIVATION_LEAD
       proposed_at[self] = LEADER_TIME(self);
#else
       proposed_at[self] = LEADER_TIME(self) + ACTIVATION_LEAD;
#endif
#ifndef NO_INHERITED_PROMISE
       if
       :: self == 1 && !HAS_REVOKED(self) -> proposed_at[self] = MAX(proposed_at[self], inherited_until)
       :: else
       fi;
#endif
       if
       :: issuer == self && is_granted && !HAS_REVOKED(self) ->
          proposed_at[self] = MAX(proposed_at[self], valid_until)
       :: else
       fi
     }
  :: d_step {
       elected_leader == self && proposed_at[self] > 0 && activation_time == 0;
       activation_time = proposed_at[self];
       check_property()
     }
  od
}

#ifdef NO_LEASE_ORDER
#define IS_IN_ORDER true
#else
#define IS_IN_ORDER (held_lease == NONE)
#endif
#ifdef NO_START_CHECK
#define IS_AFTER_START true
#else
#define IS_AFTER_START (lease_confirmed_at > started_at)
#endif
#ifdef NO_EXCLUSION
#define MAY_RELY true
#else
#define MAY_RELY is_granted
#endif

inline receive_later_lease(sender) {
  (later_issuers >> sender) & 1;
  held_lease = LATER;
  acknowledged_issuers = acknowledged_issuers | (1 << sender)
}

proctype detector() {
end:
  do
  :: d_step { valid_until > 0 && IS_IN_ORDER && IS_AFTER_START; held_lease = FOLLOWED }
  :: d_step { receive_later_lease(0) }
  :: d_step { receive_later_lease(1) }
  :: d_step {
       held_lease == FOLLOWED && MAY_RELY && DETECTOR_TIME < valid_until;
       relied_at = DETECTOR_TIME;
       check_property()
     }
  :: d_step { started_at == 0; started_at = DETECTOR_TIME + RESTART_TIME; held_lease = NONE }
  od
}

init {
  atomic {
    leader_offset[0] = 1;
    if
    :: leader_offset[1] = 0
    :: leader_offset[1] = 1
    fi;
    select(detector_offset : 0 .. 2);
    run leader(0); run leader(1); run detector()
  }
end:
  do
  :: d_step { now < LAST_TIME; now++ }
  :: atomic {
       elected_leader == 0;
       elected_leader = 1;
       inherited_until = MAX(SUCCESSOR_TIME, LEADER_TIME(1) + ACTIVATION_LEAD);
       if
       :: activation_time == 0 && proposed_at[0] > 0 -> activation_time = proposed_at[0]; check_property()
       :: skip
       fi
     }
  od
}
