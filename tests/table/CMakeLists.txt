find_package(rapidcheck REQUIRED)
ras_add_test(table_test ras_protocol rapidcheck)
