ras_add_test(csv_test ras_csv)
