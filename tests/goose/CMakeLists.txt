ras_add_test(goose_test ras_emulator ras_goose ras_physics)
# Counts calls of operator new without replacing it, which the sanitizers need to do.
target_link_options(goose_test PRIVATE -Wl,--wrap=_Znwm)
