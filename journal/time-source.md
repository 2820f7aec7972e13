# Whose time the scheme keeps

## The problem

Each node follows the majority of the controllers when round trips contradict its own time. A majority
that restarts on one wrong clock, as after a fault of a shared time source, confirmed itself. Field
nodes ask every 8 s, each at its own phase, so for that long detectors and substations were 37 s apart
and every event seemed expired. The simulator never showed it, because it skewed only a minority.

## Options

| option | why not |
| --- | --- |
| A confirmed field node never leaves its own wall clock. | A node whose clock drifts would stay wrong, where today it is corrected. The controllers would also go on publishing tables dated 37 s ahead, which look fresh for 47 s. |
| Compare with the `sent_at` of the heartbeats. It needs no new traffic. | One-way messages bound the time on one side only. A controller that was paused, or gets a replay, sees a field that is seconds behind. |
| Ask only the detectors, with the signed request that exists. | They can all have restarted while the substations still know the time. A signed multicast to every substation costs 72 us at each of 1,200. |
| Trust the controllers' majority after a timeout. | A partition outlasts any timeout, and the field follows as soon as it heals. |
| **A controller that has just started tells nobody its time until running peers or the field vouch for it.** | Chosen. |

Only the last was built. The others were rejected on paper.

Silence is what makes it small: the field's rule is unchanged, since it never hears a wrong majority.
A single restart is confirmed by its peers in one round trip, as before.

A controller that takes its time from round trips is up to 40 ms off. Five of those would contradict a
substation 5 ms away, which would then drop its exact time and skip holds. So a reply carries its
sender's error.

## What the simulator said

It now skews any number of controllers. The first 1,043,362 episodes had one failure from this: all
controllers and the only running field node restarted on the same clock, 37 s slow, and that one vote
passed. Two are now needed. More would keep a scheme of one detector and one substation from arming.

## Cost

After a start of all controllers, no table is computed until 300 ms after a field node has answered. In
`faults/controllers_restart_on_wrong_clock` the first version was committed 1.65 s after the restart,
and no slot was missed. Moving the whole scheme to another time now takes a restart of the field too.
