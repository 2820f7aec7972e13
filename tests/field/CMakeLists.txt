ras_add_test(field_test ras_detector ras_substation)
# See tests/support/allocation_counter.hpp.
target_link_options(field_test PRIVATE -Wl,--wrap=_Znwm)
