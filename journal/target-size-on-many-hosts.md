# The target size on many hosts

## Questions

One host of 32 cores is saturated by the 6,400 processes of the target size, so it cannot separate the scheme from its test bed. These need more machines:

1. With 8 cores for each controller, where does the time of a table and of a trip go, before and after the work on speed?
2. Do the repeated commands, missing records, mixed versions and stalled commits of release 0.3 remain, with the leader's power cut?
3. Does the stretch size, without multicast, keep every answer through a controller's power cut and a zone that is cut off?

The smallest cluster for the first two has 16 machines: five controllers, ten field hosts and one that forwards positions. The third needs 33.
