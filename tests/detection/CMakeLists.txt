ras_add_test(detection_test ras_detector ras_physics ras_relays)
# See tests/support/allocation_counter.hpp.
target_link_options(detection_test PRIVATE -Wl,--wrap=_Znwm)
