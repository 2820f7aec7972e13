ras_add_test(iec104_test ras_iec104)
