ras_add_library(ras_report ras_audit)
