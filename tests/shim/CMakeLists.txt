ras_add_test(shim_test ras_shim ras_transport SQLite::SQLite3)
