ras_add_test(goose_test ras_emulator ras_goose ras_physics)
# See tests/support/allocation_counter.hpp.
target_link_options(goose_test PRIVATE -Wl,--wrap=_Znwm)
