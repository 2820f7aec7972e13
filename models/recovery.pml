/*
 * The controllers' recovery rule (src/raft/consensus.hpp), for five nodes and one promise.
 *
 * Node 0 collects the promise from a majority. Read it as an acknowledgement of a log entry, or as
 * a vote in a term. Any node may restart at any time, and may then have forgotten the promise.
 *
 * Property: once node 0 has counted a majority, the nodes that have recovered without the promise
 * are never a majority. So no leader is elected without the entry, and no second one in the term.
 * Assumption: at most two nodes at a time are between a rollback and the end of their recovery.
 *
 * A status is read in one step. A delayed status is the same as one that was read early and
 * counted late. A round ends only when the real protocol is certain to end it, so the model has
 * every real behaviour and some more. Each macro below weakens the rule, and must break the
 * property:
 *   NO_RECOVERY       a restarted node takes part at once
 *   TWO_PEERS         two recovered peers end a recovery
 *   ANY_THREE_PEERS   recovering peers count as recovered ones
 *   NO_LOG_ADOPTION   a node ends its recovery without the best log
 *   NO_ROUNDS         statuses still count after a restart_count has changed
 */

#define NODE_COUNT 5
#define MAJORITY 3
#define MAX_ROLLED_BACK 2
#define COLLECTOR 0
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif

/* Sets of nodes are bit masks. */
#define ALL_NODES 31
#define BIT(node) (1 << (node))
#define CONTAINS(set, node) (((set) >> (node)) & 1)
#define COUNT(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))

byte holders = BIT(COLLECTOR);
byte recovering;
byte rolled_back;
byte restart_count;
/* Nodes 1 to 4 are interchangeable, so their first restarts come in ascending order. */
byte highest_restarted;
bool is_collecting = true;
bool is_committed;

/* For each node, since the first status that it counted in its current round: */
byte answered[NODE_COUNT];        /* the peers whose statuses it has counted */
byte recovered_count[NODE_COUNT]; /* how many of them were not recovering */
bool has_seen_promise[NODE_COUNT];
byte restarted[NODE_COUNT];       /* the peers that have restarted */
/* The nodes that have answered a peer in restarted[COLLECTOR], and so changed their count. */
byte witnesses;

hidden byte other;

#if defined(TWO_PEERS)
#define HAS_QUORUM(node) (recovered_count[node] >= 2)
#elif defined(ANY_THREE_PEERS)
#define HAS_QUORUM(node) (COUNT(answered[node]) >= 3)
#else
#define HAS_QUORUM(node) (recovered_count[node] >= 3 || COUNT(answered[node]) == NODE_COUNT - 1)
#endif

inline start_round(node) {
  answered[node] = 0;
  recovered_count[node] = 0;
  has_seen_promise[node] = false;
  restarted[node] = 0;
  witnesses = (node == COLLECTOR -> 0 : witnesses)
}

#define CAN_RESTART(node) (restart_count < MAX_RESTARTS && node <= highest_restarted + 1)

inline restart(node) {
  restart_count++;
  highest_restarted = (node > highest_restarted -> node : highest_restarted);
  is_collecting = is_collecting && node != COLLECTOR;
  start_round(node);
#ifndef NO_ROUNDS
  for (other : 0 .. NODE_COUNT - 1) {
    restarted[other] = restarted[other] | (answered[other] != 0 -> BIT(node) : 0)
  }
#endif
#ifndef NO_RECOVERY
  recovering = recovering | BIT(node);
#endif
  skip
}

/* The steps of one node with one peer. */
proctype link(byte node; byte peer) {
end:
  do
  :: d_step {
       node == COLLECTOR && is_collecting && !CONTAINS(recovering, peer);
       holders = holders | BIT(peer)
     }
  :: d_step {
       node == COLLECTOR && is_collecting && CONTAINS(holders & ~recovering, peer) &&
           !CONTAINS(restarted[node] | witnesses, peer);
       answered[node] = answered[node] | BIT(peer)
     }
  :: d_step {
       CONTAINS(recovering, node) && !CONTAINS(answered[node] | restarted[node], peer);
       answered[node] = answered[node] | BIT(peer);
       recovered_count[node] = recovered_count[node] + !CONTAINS(recovering, peer);
       has_seen_promise[node] = has_seen_promise[node] || CONTAINS(holders, peer);
       witnesses =
           witnesses | (is_collecting && CONTAINS(restarted[COLLECTOR], node) -> BIT(peer) : 0)
     }
  od
}

proctype controller(byte node) {
end:
  do
  :: d_step { CAN_RESTART(node); restart(node) }
  :: d_step {
       CAN_RESTART(node) && COUNT(rolled_back | BIT(node)) <= MAX_ROLLED_BACK;
       rolled_back = rolled_back | BIT(node);
       holders = holders & ~BIT(node);
       restart(node)
     }
  :: d_step { restarted[node] != 0; start_round(node) }
  :: d_step {
       node == COLLECTOR && is_collecting && COUNT(answered[node]) + 1 >= MAJORITY &&
           !CONTAINS(witnesses, node);
       is_committed = true;
       is_collecting = false;
       start_round(node)
     }
  :: d_step {
       /* The best log is fetched, so some disk must still hold it. */
       CONTAINS(recovering, node) && HAS_QUORUM(node) && (!has_seen_promise[node] || holders != 0);
#ifndef NO_LOG_ADOPTION
       holders = holders | (has_seen_promise[node] -> BIT(node) : 0);
#endif
       recovering = recovering & ~BIT(node);
       rolled_back = rolled_back & ~BIT(node);
       start_round(node)
     }
  od
}

init {
  byte node;
  byte peer;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      run controller(node);
      for (peer : 0 .. NODE_COUNT - 1) {
        if
        :: peer != node -> run link(node, peer)
        :: else
        fi
      }
    }
  }
}

never {
  do
  :: assert(!is_committed || COUNT(ALL_NODES & ~holders & ~recovering) < MAJORITY)
  od
}
