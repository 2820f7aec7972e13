find_package(rapidcheck REQUIRED)
ras_add_test(audit_test ras_report ras_arming rapidcheck)
