ras_add_test(goose_test ras_goose ras_physics)
