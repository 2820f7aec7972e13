# A line's detectors were not at the documented end

**Found by** a review of the inputs (a model).

**How it showed.** The manual put a line's detectors at its from end. If its to end had a site already, `rasctl` used that one.

**Fix.** It went away when lines got detectors at both ends. With the original register, `rasctl inventory` and `rasctl init` now give
`detector_site` at the from end and `remote_detector_site` at the to end, in whichever order the register names them. An inventory
can leave one end out, and `init` then says so.

**Test.** `test_a_line_is_watched_at_each_end_that_has_detectors` has the same two rows.
