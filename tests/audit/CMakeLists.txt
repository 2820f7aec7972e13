ras_add_test(audit_test ras_report)
