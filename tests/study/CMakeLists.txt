ras_add_test(study_test ras_study)
