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

# Second design: bound the error

## The problem

The first design treated a clock as right unless round trips refuted it, and over 80 ms paths they
refute little. Substations that restarted 25 ms slow tripped at 108 ms. A node that started 30 ms slow
kept that error after its wall clock was corrected. A leap second would have left every node 1 s off
for ever. Tables were ordered by date, so 15 s on a clock 1 h fast blocked all tables for an hour.

## What cannot be had

We wanted both "no clock error makes a trip late" and "exact clocks give one version". A substation
that is 25 ms slow, with delays of 55 ms in and 30 ms out, receives the same bytes at the same local
times as an exact one with 30 ms in and 55 ms out. The first must trip by 75 ms on its clock. The second
must wait until 80 ms for another detector's event. No rule serves both.

## When a hold ends

Each path gives two bounds on the error: a delay is at least 0, and at most the configured maximum.
The second bound matters: with every path at 80 ms the first allows 80 ms of error, and the second none.

Monte Carlo, 400,000 pairs of nodes with ten paths each, uniform in 5 to 80 ms. "Early" is the chance,
on exact clocks, that a full hold ends before a report on two paths has arrived. "Late" is the chance
of a trip after 100 ms, for a substation that is slow and a detector that is fast by these ms.

| allowance | early | late: 18, 0 | 25, 0 | 9, 9 | 25, 25 |
| --- | --- | --- | --- | --- | --- |
| none, as before | 0 | 1 | 1 | 1 | 1 |
| only for a clock that is shown to be wrong | 0 | 0.013 | 0.0012 | 0.046 | 0 |
| the sum of both nodes' bounds | 7.2e-4 | 0 | 0 | 0 | 0 |
| the larger bound | 7.5e-5 | 0 | 0 | 0.39 | 1 |
| **the larger, doubled if its clock is shown to be wrong** | 7.5e-5 | 0 | 0 | 0.019 | 0 |

The sum was built first, because it can be proved. I guessed that its cost would not show. It did
within minutes, at rated size: a hold ended at 71 ms, and one substation used a second version. With
1,200 substations a rate of 1e-3 is most contested events. The chosen rule is exact for one wrong clock.

## Whose time

| option | result |
| --- | --- |
| Every node follows its wall clock, and judges an event by its version when in doubt. | Not built. With the controllers down there is no fresh version, so a replay would trip. |
| Step together to the wall clocks once most agree. | Not built. Events in flight expire at a forward step, and every stored time is out of order after a backward one. |
| **Slew to the wall clock at 500 ppm, unless the others' wall clocks refute it.** | A corrected 30 ms is gone in 60 s, and nodes stay within 1 ms of each other through a leap second. |

The controllers' separate check of the field became a case of the one vote in `NodeClock`. That did
not make the clock code smaller, as I had expected: the slewing and the bounds cost more than it saved.

`clock_gettime(2)` says that `CLOCK_MONOTONIC` follows the frequency adjustments of NTP, and chrony's
manual that the kernel steps the wall clock back at a leap second by default. So a daemon's slew moves a
node's time unseen, and its step does not; `docs/reference/configuration.md` therefore asks for steps.

## Tables

After the time has been set back, nobody can know the age of a stored table. Ageing each by its
monotonic receipt time was the first plan, but a controller or detector would have served it again to a
node that had just started. So a controller serves only what was committed since its start, and a field
node discards its tables when its time steps back.

Ordering by version was not enough. With an event during the wrong hour, tables flowed but armed none
of its feeders, because their reclose was still due in the future, as was the event. The first table that is
dated before its predecessor now marks the stored events as past, and limits the ledger's times.
Shifting the records instead would have falsified them whenever the new time is the wrong one.

# Third design: only checked time is signed

## The problem

40 of 14,400 random runs tripped with no fresh cause, twice, or late on the default. A detector that had
no round trip after 170 ms reported anyway, and an event from the future tripped at once. On a clock 37 s
fast the loss was then shed a second time, and a third when its date came or when it was replayed.

## Options

| option | outcome |
| --- | --- |
| Keep the unchecked report, and let the receiver's time corroborate it. | Not built. A replay at the wrong date still trips. |
| Name each founding of the time by a random number. | Not built. A cold start founds many, and events between them would be refused. |
| **No node reports or acts before a round trip, and an event is live only within 400 ms of its date.** | Chosen. A site that restarts and then hears nobody is blind until it does. |

Partners that restart on one wrong clock vouched for each other within 10 ms, so a detector first asks
other sites for 800 ms.

## What a restart forgets

A restarted detector took the failed reclose of a reported loss for a new one. I first used the GOOSE
sequence number to tell an old opening from a new one. That fixed none of the four seeds, since the reclose
is a new state. A relay now starts as after a loss, and votes once it has shown 250 ms in service. A
restarted substation took its default share again from other feeders, so the default skips a loss from
before the start. Only a reclose stored the finished events, so a substation that the table had spared
shed its default share for a replay once all clocks were set back. Every substation now stores them.

## Keeping one time

| fault | change |
| --- | --- |
| A detector that started 56 ms slow kept most of that after its wall clock was corrected, and named the older table at a switch. | A field node follows a step that its round trips confirm. |
| Controllers restarted 63 ms slow. Most paths were too long to refute that, and held trips took 148 ms. | As many contradicting votes as the controllers' majority refute a wall clock. |
| A controller whose own time was an estimate hid a substation's lag of 29 ms, and a held trip took 115 ms. | Estimates give no bounds while an exact controller does. |
| With all wall clocks 1 h off, each restart added an estimate's error of up to 40 ms. | A node first tries its wall clock less the sender's lead. |

What remains is the early hold of the second design, in about 3 of 7,200 runs: every path to the
controllers takes 80 ms, and 5 ms back. Round trips to detectors would resolve it, but a detector can share
the substation's wrong clock, and the trip would then be late.
