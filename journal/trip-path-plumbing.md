# The trip path on a real host

## Problem

The daemons were run against mock devices that keep GOOSE's rules, on a host with real interfaces. A node exited if one
plane had no address, a 200 ms under-frequency stage took 1,021 ms behind a 50 mHz deadband, and a detector sent nothing to
the event group in 65 s. None of it showed in the test bed, whose network is always up and whose meters send 25 times a second.

## A plane that is down

| option | result |
| --- | --- |
| Open the plane's sockets later | The telemetry threads poll those sockets, so every reader would need a lock. Not built. |
| Bind with `IP_FREEBIND`, and retry the joins each second | A join takes the kernel's routing lock on the trip thread, for ever. Not built. |
| `IP_FREEBIND`, and join on a netlink address notification | Chosen. The set of sockets never changes, and a replaced interface is joined again too. |

With neither address on the host the node still exits, since that is more likely the wrong configuration.

## Path supervision

A probe must take the event's own socket, class and group, or it proves nothing about that route. Its cost is detectors times
nodes times two planes for each period: at rated size 430 x 1,635 x 2 = 1.4 million deliveries. So the period grows with the
scheme, up to 60 s, which fits three probes in PIM's 210 s. A failed path is then alarmed after 210 s at rated size, and
after 7 s in a small scheme.

I first meant to sign probes. A signature would cost each node 72 us seven times a second, and buy nothing: whoever can block
events can let signed probes through. They are five bare bytes, handled in the shell, so the deterministic simulator does not
pay for them either. Without multicast, one burst to every node would occupy a 10 Mbit/s link for about 100 ms in the event's
own class, so the substations take turns, 16 at a time.

My first test moved all of a substation's plane B groups, and got `plane_lost`, correctly: the path alarm leaves out what that one
explains. Only the event group may differ.

## Under-frequency stages

The stage was checked only when a sample came, so that one wrong sample followed by silence could not trip. A plain timer loses
that. The timer is now armed by the second message below the stage, which GOOSE sends within a few ms. The same mock gives 201 ms.

A protected feeder with a stage could be refused at provisioning, but protection is a setting and changes in service. The local
default therefore carries the flag, and the stage spares the feeder.

## VLAN filter

The socket asked for all multicast, and the tests passed, since a veth has no filter. In the kernel's `vlan_core.c` a card's filter
admits only the IDs of VLAN interfaces, and e1000e disables it in promiscuous mode alone. The socket is now promiscuous. This
comes from the source, and was not tried on a card.

## Service units

`sd_notify` can block, so a thread sends it, and only if the event loop's iteration count has moved. Port 102 is privileged.
A raw socket could receive it with `CAP_NET_RAW` alone, but the kernel would answer each datagram as unreachable; the units
get `CAP_NET_BIND_SERVICE` instead.
