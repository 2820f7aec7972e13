find_library(RAS_CSV_LIBRARY csv REQUIRED)
ras_add_library(ras_csv ras_base ${RAS_CSV_LIBRARY})
