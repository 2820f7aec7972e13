ras_add_test(common_test ras_base ras_protocol)
