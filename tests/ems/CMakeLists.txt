ras_add_test(ems_test ras_ems)
